#include "guest/replica/core_export.h"

#include <algorithm>
#include <map>

#include "common/base/codec.h"
#include "common/base/format_rules.h"

namespace tercet::replica {
namespace {

// The last of each span that these batches dismiss, by its first.
std::map<InputId, InputId> dismissed_in(const std::vector<Inbox::Batch>& batches) {
  std::map<InputId, InputId> spans;
  for (Inbox inbox({.batches = batches}); !inbox.empty();) {
    const std::optional<Inbox::Taken> taken = inbox.take();
    const auto* dismissal = taken ? std::get_if<Dismissal>(&taken->input) : nullptr;
    if (dismissal) spans.insert(span_of(*dismissal, taken->id));
  }
  return spans;
}

std::vector<Format3Streams::Interrupted> export_interrupted(const ExportSource& source,
                                                            const Format3Streams& streams) {
  const auto& heritage = streams.state().heritage;
  std::vector<Format3Streams::Interrupted> all;
  const auto& calls = source.plain.calls.outputs();
  for (const Format3Streams::OpenCall& open : streams.state().calls) {
    const auto found = std::ranges::find(calls, open.number, &Output::id);
    // One that came with a backup has no payload, and is in the heritage.
    const auto call = found == calls.end() ? std::nullopt : decode<Call>(found->payload.view());
    if (const auto likeness =
            call ? likeness_of(call->request, source.keys.hasher()) : std::nullopt)
      all.push_back({open, likeness});
  }
  if (heritage) all.insert(all.end(), heritage->interrupted.rbegin(), heritage->interrupted.rend());
  all.resize(std::min(all.size(), kMaxInterrupted));
  return all;
}

// A restored guest carries out what waits, however old its key is by then. So a request that this
// guest is going to refuse for its key's age is left out: it may have been carried out before.
// So is one whose dismissal waits, and a kept one whose first try has been given to the guest.
void export_inbox(ExportSource& source, std::optional<Format3Streams> streams, ExportedCore& core) {
  Inbox::State& waiting = source.untaken;
  const auto dismissed =
      source.plain.halt ? dismissed_in(waiting.batches) : std::map<InputId, InputId>();
  const auto is_dismissed = [&](InputId id) {
    const auto after = dismissed.upper_bound(id);
    return after != dismissed.begin() && id <= std::prev(after)->second;
  };

  Bytes requests;
  size_t count = 0;
  for (const KeptRequests::Kept& request : source.kept.state().requests) {
    if (is_dismissed(request.id) && !source.kept.is_promised(request.key)) continue;
    if (request.key && source.kept.was_tried(*request.key)) continue;
    if (streams) core.streams.waiting.push_back(streams->seed_of(request.stream));
    requests += request.encoded.view();
    if (++count % kMaxBatchInputs == 0) core.batches.emplace_back(std::exchange(requests, {}));
  }
  if (!requests.empty()) core.batches.emplace_back(std::move(requests));

  waiting.batches.insert(waiting.batches.begin(), waiting.aside.begin(), waiting.aside.end());
  // A long pause parks more batches than a backup may have, so those are joined.
  size_t unparked = waiting.batches.size() - source.parked_batches;
  Bytes kept;
  count = 0;
  const auto end_batch = [&] {
    if (std::exchange(count, 0) > 0) core.batches.emplace_back(std::exchange(kept, {}));
  };
  Format3Callers format3 = source.keys.format3();
  for (const Inbox::Batch& batch : waiting.batches) {
    const VirtualTime now = std::max(source.supervisor.process().now(), batch.time);
    for (Inbox inbox({.batches = {batch}}); inbox.peek() != nullptr;) {
      const Inbox::Taken taken = *inbox.take();
      const auto* token = std::get_if<CheckedToken>(&taken.input);
      const bool keeps_token = token && format_rules::identifies_callers(source.format);
      if (token && !keeps_token) format3.renew(token->hash);
      if (!is_for_the_guest(taken.input) && !keeps_token) continue;
      if (const auto* request = std::get_if<ClientInput>(&taken.input)) {
        const Seed seed = streams ? streams->seed_of(streams->next_request()) : Seed{};
        if (is_dismissed(taken.id)) continue;
        if (batch_of(taken.id) != kImportedBatch && !request->key.empty() &&
            source.keys.table().judge_age(source.keys.key_of(*request), now) !=
                KeyTable::Finding::kNew) {
          continue;
        }
        if (streams) core.streams.waiting.push_back(seed);
      }
      kept += taken.encoded.view();
      if (++count == kMaxBatchInputs) end_batch();
    }
    if (unparked == 0) continue;
    --unparked;
    end_batch();
  }
  end_batch();
  core.checked_tokens = format3.take_tokens();
}

}  // namespace

ExportedCore core_for_backup(ExportSource source, std::optional<TimerWork::Forecast> forecast) {
  KeyTable::State keys = source.keys.table().state();
  ExportedCore core{.process = source.supervisor.process().export_state(),
                    .was_ready = source.supervisor.was_ready(),
                    .key_seed = keys.inherited_seed.empty()
                                    ? first_key_seed(source.supervisor.spec())
                                    : keys.inherited_seed,
                    .forgotten = std::move(keys.forgotten),
                    .requests = source.requests.state(),
                    .crashed = source.plain.crashed,
                    .has_orphans = source.plain.has_orphans,
                    .last_call = source.plain.calls.last_number(),
                    .orphaned_calls = source.plain.orphaned_calls};
  core.webhooks = source.plain.agenda.value.outbox.in_flight();
  if (source.plain.halt) core.halt_reason = source.plain.halt->payload.view();
  core.requests.forget_clients();
  std::optional<Format3Streams> streams;
  if (source.format3) {
    streams.emplace(*source.format3);
    core.streams = streams->export_begun_work(source.supervisor.process().now());
    core.interrupted = export_interrupted(source, *streams);
    if (source.format3->keys_timers()) core.timers = streams->export_timers(std::move(forecast));
  } else {
    for (const Output& call : source.plain.calls.outputs())
      core.streams.open_calls.push_back({call.id});
  }
  export_inbox(source, std::move(streams), core);
  return core;
}

Bytes import_core(ExportedCore exported, KeyTable::State keys, Format format) {
  const std::vector<uint64_t> open_calls = exported.streams.call_numbers();
  EngineState core{.format = format,
                   .supervisor = {.plain = {.was_ready = exported.was_ready},
                                  .process = std::move(exported.process)},
                   .requests = std::move(exported.requests),
                   .keys = std::move(keys),
                   .plain = {.calls = OpenCalls(exported.last_call, open_calls),
                             .crashed = exported.crashed,
                             .has_orphans = exported.has_orphans,
                             .orphaned_calls = exported.orphaned_calls}};
  core.checked_tokens = std::move(exported.checked_tokens);
  if (exported.lifecycle) {
    std::move(exported.lifecycle->handover).add_to(core.supervisor);
    core.withheld = std::move(exported.lifecycle->withheld);
  }
  if (format_rules::restores_without_seeds(format)) {
    core.draws = {0};
  } else {
    core.streams = Format3Streams::import_state(
        std::move(exported.streams), std::move(exported.interrupted), std::move(exported.timers));
  }
  std::erase_if(exported.webhooks, [&](const OutboxSender::InFlight& attempt) {
    return !format_rules::has_agenda(format) || !core.plain.calls.is_open(attempt.call);
  });
  core.plain.agenda.value.outbox = OutboxSender(std::move(exported.webhooks));
  for (const ExportedCall& call : exported.whole_calls)
    core.plain.calls.restore({OutputKind::kCall, call.number, {}, call.encoded});
  if (exported.halt_reason) {
    core.plain.halt = {.kind = OutputKind::kHalt, .payload = SharedBytes(*exported.halt_reason)};
  }
  core.requests.forget_clients();
  // These come last, so a real result that was waiting is the one that counts.
  Bytes results;
  std::ranges::sort(exported.whole_calls, {}, &ExportedCall::number);
  for (const uint64_t call : open_calls) {
    if (!std::ranges::binary_search(exported.whole_calls, call, {}, &ExportedCall::number))
      encode_to(results, Input(CallResult{call, kUnknownAfterRestore}));
  }
  exported.batches.emplace_back(std::move(results));
  for (const SharedBytes& batch : exported.batches) {
    core.inbox.batches.push_back({.next = input_id(kImportedBatch, 0), .rest = batch});
  }
  return encode(core);
}

}  // namespace tercet::replica
