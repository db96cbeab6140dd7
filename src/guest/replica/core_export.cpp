#include "guest/replica/core_export.h"

#include <algorithm>
#include <map>

#include "common/base/codec.h"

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

// A restored guest carries out what waits, however old its key is by then. So a request that this
// guest is going to refuse for its key's age is left out: it may have been carried out before.
// So is one whose dismissal waits, and a kept one whose first try has been given to the guest.
void export_inbox(ExportSource& source, ExportedCore& core) {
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
  for (const Inbox::Batch& batch : waiting.batches) {
    const VirtualTime now = std::max(source.supervisor.process().now(), batch.time);
    for (Inbox inbox({.batches = {batch}}); inbox.peek() != nullptr;) {
      const Inbox::Taken taken = *inbox.take();
      if (!is_for_the_guest(taken.input) && !std::holds_alternative<CheckedToken>(taken.input))
        continue;
      if (const auto* request = std::get_if<ClientInput>(&taken.input)) {
        if (is_dismissed(taken.id)) continue;
        if (batch_of(taken.id) != kImportedBatch && !request->key.empty() &&
            source.keys.table().judge_age(source.keys.key_of(*request), now) !=
                KeyTable::Finding::kNew) {
          continue;
        }
      }
      kept += taken.encoded.view();
      if (++count == kMaxBatchInputs) end_batch();
    }
    if (unparked == 0) continue;
    --unparked;
    end_batch();
  }
  end_batch();
}

}  // namespace

ExportedCore core_for_backup(ExportSource source) {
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
  core.keys_since = source.keys.keys_since();
  core.webhooks = source.plain.agenda.value.outbox.in_flight();
  if (source.plain.halt) core.halt_reason = source.plain.halt->payload.view();
  core.requests.forget_clients();
  for (const Output& call : source.plain.calls.outputs()) {
    if (call.id != source.plain.agenda.value.feed_call.value)
      core.streams.open_calls.push_back({call.id});
  }
  export_inbox(source, core);
  return core;
}

Bytes import_core(ExportedCore exported, KeyTable::State keys, Format format) {
  const std::vector<uint64_t> open_calls = exported.streams.call_numbers();
  EngineState core{.format = format,
                   .supervisor = {.plain = {.was_ready = exported.was_ready},
                                  .process = std::move(exported.process)},
                   .requests = std::move(exported.requests),
                   .keys = std::move(keys),
                   .draws = {0},
                   .plain = {.calls = OpenCalls(exported.last_call, open_calls),
                             .crashed = exported.crashed,
                             .has_orphans = exported.has_orphans,
                             .orphaned_calls = exported.orphaned_calls}};
  core.checked_tokens = std::move(exported.checked_tokens);
  if (exported.lifecycle) {
    std::move(exported.lifecycle->handover).add_to(core.supervisor);
    core.withheld = std::move(exported.lifecycle->withheld);
  }
  std::erase_if(exported.webhooks, [&](const OutboxSender::InFlight& attempt) {
    return !core.plain.calls.is_open(attempt.call);
  });
  core.plain.agenda.value.outbox = OutboxSender(std::move(exported.webhooks));
  core.plain.agenda.value.stored_calls = {
      StoredCallSender(std::move(exported.stored.sent), std::move(exported.stored.ended))};
  core.awaiting = {std::move(exported.stored.awaiting)};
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
