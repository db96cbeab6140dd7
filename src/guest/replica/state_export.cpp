#include "guest/replica/state_export.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <functional>

#include "common/base/codec.h"
#include "common/base/compression.h"
#include "common/exchange/large_body.h"
#include "common/exchange/siblings.h"
#include "common/model/format3_checked_key.h"
#include "common/spec/replica_memory.h"
#include "guest/process/message_rules.h"
#include "guest/replica/core_export.h"

namespace tercet::replica {
namespace {

constexpr size_t kPartSize = 1 << 20;
constexpr size_t kMaxPartSize = ReplicaMemory::kLargestExportedCore;
// An archiver's export has all that waits, which only its host's memory bounds.
constexpr size_t kMaxArchivedPartSize = size_t{64} << 30;
// A list ends with the item that takes it past kPartSize. Decoded, it may take ten times its bytes.
constexpr size_t kMaxListSize = 3 * kPartSize;
// A host holds four copies of the core while it starts a replica, and up to seven while it supplies
// another. So the core may weigh a seventh of what the replica counts for, or else twice the
// backlog at which a gateway refuses requests.
constexpr size_t kCopiesOfTheCore = 7;
constexpr size_t kLeastRoomForTheCore = 32 << 20;
// A replica is counted for more if its core needs that, up to what the longest pause can leave.
constexpr size_t kMostRoomForTheCore = 256 << 20;
// What a waiting input or a batch takes in memory, beside its bytes.
constexpr size_t kWeightOfAnItem = 64;
constexpr Duration kMaxAge = 24h * 36'500;
constexpr Stamp kLatestOrigin = WallTime::max().time_since_epoch() / 1ms;
// Every snapshot lists the runs. A guest has a few hundred, or more for a while after upgrades.
constexpr size_t kMaxRuns = 4096;
constexpr uint64_t kMaxCount = uint64_t{1} << 62;

// Those that are left out are zeros.
struct ExportedPages {
  bool of_files = false;
  std::vector<uint32_t> numbers;  // Ascending, from part to part too.
  Bytes data;

  TERCET_FIELDS(of_files, numbers, data)
};

struct ExportedColdPages {
  ExportedPages pages;

  TERCET_FIELDS(pages)
};

// Of the memories that go with an ExportedLifecycle.
struct ExportedSidePages {
  bool of_old_program = false;  // Or else of the undo log.
  ExportedPages pages;

  TERCET_FIELDS(of_old_program, pages)
};

struct ExportedKey {
  Key key;
  Duration age{};
  Bytes response;

  TERCET_FIELDS(key, age, response)
};

// Of keys whose replies are gone. Its times are counted from the backup, and so are not above zero.
struct ExportedRun {
  KeyHistory::Run run;
  Bytes fingerprints;

  TERCET_FIELDS(run, fingerprints)
};

// A run that is known to hold no ordinary key.
struct ExportedUuids {
  ExportedRun keys;

  TERCET_FIELDS(keys)
};

// One from the history that UUIDv7s have to themselves.
struct ExportedUuidsApart {
  ExportedRun keys;

  TERCET_FIELDS(keys)
};

// The core comes last, so a state that is cut off has none. Runs and then keys come oldest first.
// The Format comes first. A backup of format 2 lacks that part, and is read as one of format 3.
// A root of cold pages comes second.
using ExportedPart =
    std::variant<ExportedPages, std::vector<ExportedKey>, ExportedCore, ExportedRun,
                 std::vector<format3::InterruptedCall>, std::vector<Bytes>, format3::TimerWork,
                 Format, std::vector<ExportedCall>, ExportedUuids,
                 std::vector<OutboxSender::InFlight>, ExportedColdPages, cold::PageHash,
                 ColdKeys::State, ExportedSidePages, ExportedLifecycle, ExportedUuidsApart,
                 ExportedStoredWork, ExportedKeysSince>;
using RunKind = KeyTable::RunKind;

class ExportWriter {
 public:
  ExportWriter(bool consuming, std::optional<size_t> limit)
      : consuming_(consuming), limit_(limit) {}

  void add(const ExportedPart& part) {
    if (!limit_) return encode_to(state_, compress(encode(part)));
    if (!fits_) return;
    // Only address space. A buffer that grew by doubling would be there twice for a while.
    if (state_.size() > 4 * kPartSize) state_.reserve(*limit_ + kMaxListSize);
    const Bytes encoded = encode(part);
    const Bytes frame = compress(encoded);
    fits_ = encoded.size() <= kMaxPartSize && state_.size() + frame.size() <= *limit_;
    if (fits_) encode_to(state_, frame);
    fits_ = fits_ && state_.size() <= *limit_;
  }

  void add_pages(memory::PagedMemory& memory, bool of_files,
                 const std::function<bool(size_t)>& counts,
                 const std::function<ExportedPart(ExportedPages)>& wrap = std::identity()) {
    // The files' tables, which say what counts, are among the first pages to be consumed.
    std::vector<bool> counted(memory.size() / kPageSize);
    for (size_t page = 0; page < counted.size(); ++page) counted[page] = counts(page);
    if (consuming_) memory.set_watcher(nullptr);

    ExportedPages pages{of_files};
    for (size_t page = 0; page < counted.size(); ++page) {
      if (!counted[page]) continue;
      const ByteView content = memory.read(page * kPageSize, kPageSize);
      if (is_zero_page(content.data())) continue;
      pages.numbers.push_back(page);
      pages.data += content;
      if (pages.data.size() < kPartSize) continue;
      if (consuming_) memory.discard(pages.numbers.front() * kPageSize, (page + 1) * kPageSize);
      add(wrap(std::exchange(pages, {of_files})));
    }
    if (!pages.numbers.empty()) add(wrap(std::move(pages)));
  }

  void add_lifecycle(const ExportedLifecycle& lifecycle, const Memories& memories) {
    const size_t copies = lifecycle.handover.savepoint.undo.copied.size();
    add_pages(
        *memories.undo, false, [&](size_t page) { return page < copies; },
        [](ExportedPages pages) {
          return ExportedSidePages{false, std::move(pages)};
        });
    add_pages(
        *memories.draining, false, [](size_t) { return true; },
        [](ExportedPages pages) {
          return ExportedSidePages{true, std::move(pages)};
        });
    add(lifecycle);
  }

  // They are counted first, so that too many are refused at once. The caller finds any fault.
  void add_cold_pages(memory::PagedMemory& memory) {
    files::Volume volume(memory);
    const files::ColdBlocks blocks(volume);
    std::vector<uint32_t> numbers = memory.cold().list_pages();
    std::erase_if(numbers, [&](uint32_t page) { return !blocks.is_in_use(page); });
    fits_ = fits_ && numbers.size() * kPageSize <= ReplicaMemory::kMostExportedColdPages;
    for (std::span<const uint32_t> rest = numbers; fits_ && !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), kPartSize / kPageSize));
      rest = rest.subspan(some.size());
      ExportedPages pages{true, {some.begin(), some.end()}};
      for (const uint32_t page : some) memory.cold().prefetch(page);
      for (const uint32_t page : some) pages.data += memory.cold().read(page);
      memory.cold().trim();
      add(ExportedColdPages{std::move(pages)});
    }
  }

  void add_keys(const KeyTable& table, VirtualTime now) {
    if (auto cold = table.export_cold(now)) add(std::move(*cold));
    table.for_each_run(now, [&](KeyHistory::Run run, Bytes fingerprints, RunKind kind) {
      run.last_answered = std::clamp(run.last_answered, -kMaxAge, 0ns);
      run.first_answered = std::clamp(run.first_answered, -kMaxAge, run.last_answered);
      ExportedRun part{std::move(run), std::move(fingerprints)};
      if (kind == RunKind::kUuids) return add(ExportedUuidsApart{std::move(part)});
      kind == RunKind::kAnyKeys ? add(std::move(part)) : add(ExportedUuids{std::move(part)});
    });
    std::vector<ExportedKey> keys;
    size_t size = 0;
    table.for_each(now, consuming_, [&](const Key& key, Duration age, Bytes response) {
      size += sizeof key + response.size();
      keys.push_back({key, std::clamp(age, 0ns, kMaxAge), std::move(response)});
      if (size < kPartSize) return;
      add(std::exchange(keys, {}));
      size = 0;
    });
    if (!keys.empty()) add(std::move(keys));
  }

  std::optional<Bytes> finish() && {
    return fits_ ? std::optional(std::move(state_)) : std::nullopt;
  }

 private:
  const bool consuming_;
  const std::optional<size_t> limit_;
  Bytes state_;
  bool fits_ = true;
};

Result<> check_sizes(const ExportedPages& pages) {
  if (!pages.numbers.empty() && pages.data.size() == pages.numbers.size() * kPageSize) return {};
  return fail("its pages are malformed");
}

bool is_valid(const Key& key) { return key.stamp >= kNoStamp && key.stamp <= kMaxStamp; }

// A remembered reply goes to a client as it is, on a connection that others may share.
bool is_valid(const ExportedKey& key) {
  if (!is_valid(key.key) || key.age < 0ns || key.age > kMaxAge) return false;
  if (KeyTable::is_token(key.key, key.response)) return true;
  const auto response = decode<Response>(key.response);
  return response && guest::check_reply(response->status, response->headers, response->body,
                                        /*may_be_replayed=*/true,
                                        kMaxLargeBody) == guest::MessageVerdict::kAccepted;
}

bool is_valid(const ExportedRun& part) {
  const KeyHistory::Run& run = part.run;
  return run.count > 0 && part.fingerprints.size() == run.count * KeyHistory::kFingerprintSize &&
         -kMaxAge <= run.first_answered && run.first_answered <= run.last_answered &&
         run.last_answered <= 0ns && run.stamps.is_valid();
}

bool is_valid(const OpenRequests::State& state) {
  uint64_t last = 0;
  for (const OpenRequests::Open& request : state.requests) {
    if (request.number <= std::exchange(last, request.number)) return false;
    if ((request.key && !is_valid(*request.key)) || !request.repeats.empty()) return false;
  }
  return last <= state.last_number && state.last_number < kMaxCount;
}

// Requires: its open calls and requests are valid.
bool has_valid_stored_work(const ExportedCore& core, const std::vector<uint64_t>& calls) {
  const auto& [sent, ended, awaiting] = core.stored;
  const auto is_webhook = [&](const StoredCallSender::Sent& each) {
    return std::ranges::binary_search(core.webhooks, each.call, {}, &OutboxSender::InFlight::call);
  };
  return StoredCallSender::are_valid(sent, ended) && AwaitingRequests::is_valid(awaiting) &&
         std::ranges::includes(calls, sent, {}, {}, &StoredCallSender::Sent::call) &&
         std::ranges::none_of(sent, is_webhook) &&
         std::ranges::includes(core.requests.requests, awaiting, {}, &OpenRequests::Open::number,
                               &AwaitingRequests::Waiter::request);
}

// A longer one would have the ids of the first batch of the log.
bool is_valid_batch(const SharedBytes& batch) {
  Decoder decoder(batch.view());
  for (size_t count = 0; !decoder.at_end(); ++count) {
    const size_t before = decoder.rest().size();
    const auto input = decoder.take<Input>();
    if (!is_for_the_guest(input) && !std::holds_alternative<CheckedToken>(input)) return false;
    if (count == kMaxBatchInputs || before - decoder.rest().size() > kMaxLargeMessage) return false;
  }
  return decoder.ok() && !batch.empty();
}

// Requires: its batches are valid.
size_t count_waiting_requests(const ExportedCore& core) {
  size_t waiting = 0;
  for (const SharedBytes& batch : core.batches) {
    for (Decoder decoder(batch.view()); !decoder.at_end();) {
      waiting += std::holds_alternative<ClientInput>(decoder.take<Input>()) ? 1 : 0;
    }
  }
  return waiting;
}

// `size` is that of its part. Requires: its batches are valid.
size_t weight_of(const ExportedCore& core, size_t size) {
  return size + kWeightOfAnItem * (count_waiting_requests(core) + core.batches.size());
}

size_t room_for_the_core(const GuestSpec& spec) {
  return std::max(kLeastRoomForTheCore,
                  (size_t{ReplicaMemory(spec).total_mib()} << 20) / kCopiesOfTheCore);
}

// Otherwise they end as unknown. A fork's are held for review, unless it may make no calls.
bool takes_over_calls(const GuestSpec& spec) {
  const ArchiveSettings& settings = spec.archive.value;
  return settings.knows_its_past() ||
         (settings.restored_as == RestoredAs::kFork && !spec.allowed_calls.empty());
}

// The time between an export and its restore is a pause like any other. See HeldClock.
bool has_held_clock(const ExportedCore& core) {
  const auto is_programs = [&](uint64_t call) {
    return !std::ranges::binary_search(core.webhooks, call, {}, &OutboxSender::InFlight::call) &&
           !std::ranges::binary_search(core.stored.sent, call, {}, &StoredCallSender::Sent::call);
  };
  return std::ranges::any_of(core.streams.call_numbers(), is_programs);
}

std::optional<ExportedCore> core_of_export(ByteView state, size_t largest = kMaxPartSize) {
  ByteView last;
  for (Decoder frames(state); frames.ok() && !frames.at_end();) last = frames.take<ByteView>();
  const Result<Bytes> encoded = decompress(last, largest);
  std::optional<ExportedPart> part = encoded ? decode<ExportedPart>(*encoded) : std::nullopt;
  auto* core = part ? std::get_if<ExportedCore>(&*part) : nullptr;
  return core ? std::optional(std::move(*core)) : std::nullopt;
}

Result<> check(const ExportedCore& core) {
  constexpr size_t kMaxReasonSize = 1000;
  const std::vector<uint64_t> calls = core.streams.call_numbers();
  if (calls.size() > OpenCalls::kMaxCalls || core.last_call >= kMaxCount ||
      core.orphaned_calls > core.last_call ||
      std::ranges::adjacent_find(calls, std::greater_equal()) != calls.end() ||
      (!calls.empty() && calls.back() > core.last_call)) {
    return fail("its open calls are malformed");
  }
  if (!std::ranges::all_of(core.batches, is_valid_batch)) {
    return fail("its waiting inputs are malformed");
  }
  // A server may halt as its crash is undone.
  const bool serves_on_after_a_crash = core.crashed != 0 && !core.halt_reason;
  if (!is_valid(core.requests)) return fail("its open requests are malformed");
  if (!has_valid_stored_work(core, calls)) return fail("its stored calls are malformed");
  const size_t programs_requests = core.requests.requests.size() - core.stored.awaiting.size();
  if (programs_requests > OpenCalls::kMaxRequests + 1 ||
      (core.has_orphans && (programs_requests == 0 || serves_on_after_a_crash))) {
    return fail("its open requests are malformed");
  }
  if (core.key_seed.size() != sizeof(Secret) || !core.forgotten.is_valid()) {
    return fail("its keys are malformed");
  }
  const Bytes reason = core.halt_reason.value_or("");
  if (reason.size() > kMaxReasonSize ||
      std::ranges::any_of(reason, [](char c) { return c < ' ' || c > '~'; })) {
    return fail("the reason for its halt is malformed");
  }
  return {};
}

// It writes through the memories as a guest would, so the first snapshot has every page.
class ExportReader {
 public:
  ExportReader(const GuestSpec& spec, Memories& memories)
      : spec_(spec), memories_(memories), keys_(spec, spec.format, memories, {}) {}

  Result<> add(const ExportedPages& pages) {
    TERCET_TRY(check_sizes(pages));
    TERCET_TRY(pages.of_files ? make_room_for_files(pages) : check_room_in_memory(pages));
    return write(pages, pages.of_files ? *memories_.files : *memories_.guest);
  }

  Result<> add(const ExportedSidePages& part) {
    TERCET_TRY(check_may_have_lifecycle());
    TERCET_TRY(check_sizes(part.pages));
    memory::PagedMemory& memory = part.of_old_program ? *memories_.draining : *memories_.undo;
    const size_t end = (size_t{part.pages.numbers.back()} + 1) * kPageSize;
    if (end > memory.capacity()) TERCET_TRY(memory.set_capacity(std::bit_ceil(end)));
    return write(part.pages, memory);
  }

  Result<> add(ExportedLifecycle lifecycle) {
    lifecycle_ = std::move(lifecycle);
    return check_may_have_lifecycle();
  }

  static Result<> write(const ExportedPages& pages, memory::PagedMemory& memory) {
    ByteView data = pages.data;
    for (const size_t page : pages.numbers) {
      if (page * kPageSize < memory.size() || page > pages.numbers.back())
        return fail("its pages are out of order");
      memory.grow_to((page + 1) * kPageSize);
      memory.write(page * kPageSize, data.substr(0, kPageSize));
      data.remove_prefix(kPageSize);
    }
    return {};
  }

  Result<> add(const ExportedColdPages& part) {
    const auto& [of_files, numbers, data] = part.pages;
    TERCET_TRY(check_sizes(part.pages));
    if (numbers.front() < files::ColdBlocks::kEndPage && !keeps_data_on_disk(spec_.data_mib))
      return fail("its files are kept on disk, so --data-mib must be above {}",
                  kMaxDataMibInMemory);
    if (numbers.back() >= files::ColdBlocks::kEndPage) TERCET_TRY(check_keys_are_on_disk());
    cold_pages_ += numbers.size();
    if (cold_pages_ >
        ReplicaMemory::at_most(spec_).cold_pages / kPageSize + cold::ColdPages::kPinnedPages)
      return fail("its files are larger than their quota of {} MiB", spec_.data_mib);
    cold::ColdPages& pages = memories_.files->cold();
    for (size_t at = 0; at < numbers.size(); ++at) {
      if (numbers[at] >= cold::kMaxPages ||
          numbers[at] < std::exchange(next_cold_page_, numbers[at] + 1))
        return fail("its pages are out of order");
      data.copy(pages.write(numbers[at]), kPageSize, at * kPageSize);
    }
    pages.trim();
    return {};
  }

  Result<> add(ColdKeys::State state) {
    TERCET_TRY(check_keys_are_on_disk());
    const auto is_near = [](Duration time) { return -kMaxAge <= time && time <= kMaxAge; };
    const auto is_possible = [&](const ColdKeys::Run& run) {
      return is_near(run.first_answered) && is_near(run.last_answered);
    };
    if (has_keys_ || runs_ > 0 || state.runs.size() > kMaxRuns || !is_near(state.clock_lead) ||
        !std::ranges::all_of(state.runs, is_possible)) {
      return fail("its history of keys is malformed");
    }
    keys_.inherit_cold(std::move(state));
    return {};
  }

  Result<> add(const ExportedRun& run, RunKind kind) {
    if (!is_valid(run) || has_keys_ || ++runs_ > kMaxRuns) {
      return fail("its history of keys is malformed");
    }
    keys_.inherit_run(run.run, run.fingerprints, kind);
    return {};
  }

  // As in a guest whose limits were lowered, the oldest make room.
  Result<> add(const std::vector<ExportedKey>& keys) {
    has_keys_ = true;
    for (const ExportedKey& key : keys) {
      if (!is_valid(key)) return fail("a remembered reply is malformed");
      keys_.remember(key.key, VirtualTime(-key.age), key.response);
    }
    return {};
  }

  Result<> add(std::vector<Bytes> tokens) {
    if (tokens.size() > kMaxCheckedTokens || !std::ranges::all_of(tokens, CheckedKey::is_token)) {
      return fail("its callers' tokens are malformed");
    }
    checked_tokens_ = std::move(tokens);
    return {};
  }

  // A gateway sends these as they are, so each must be one that a guest could have made.
  Result<> add(std::vector<ExportedCall> calls) {
    OpenCalls made;
    for (const ExportedCall& each : calls) {
      const auto call = decode<Call>(each.encoded.view());
      if (!call || guest::check_call(*call, kMaxLargeBody) != guest::MessageVerdict::kAccepted)
        return fail("its open calls are malformed");
      // Its limits may have been lowered since it made them.
      if (made.reaches(OpenCalls::kHighestLimit)) return fail("its open calls are malformed");
      made.open({}, Bytes(each.encoded.view()));
    }
    if (std::ranges::adjacent_find(calls, std::greater_equal(), &ExportedCall::number) !=
        calls.end())
      return fail("its open calls are malformed");
    if (takes_over_calls(spec_)) whole_calls_ = std::move(calls);
    return {};
  }

  Result<> add(std::vector<OutboxSender::InFlight> attempts) {
    if (attempts.size() > OutboxSender::kMostInFlight ||
        std::ranges::adjacent_find(attempts, std::greater_equal(), &OutboxSender::InFlight::call) !=
            attempts.end())
      return fail("its open webhooks are malformed");
    webhooks_ = std::move(attempts);
    return {};
  }

  Result<> add(ExportedStoredWork work) {
    if (!format_rules::has_stored_calls(spec_.format)) return fail("it needs format 6");
    stored_ = std::move(work);
    return {};
  }

  Result<> add(ExportedKeysSince since) {
    if (!format_rules::refuses_late_repeats(spec_.format)) return fail("it needs format 6");
    if (since.stamp < 0 || since.stamp > kLatestOrigin) return fail("its keys' age is malformed");
    keys_since_ = since.stamp;
    return {};
  }

  // `size` is that of its part.
  Result<Bytes> finish(ExportedCore core, size_t size) {
    core.webhooks = std::move(webhooks_);
    core.stored = std::move(stored_);
    TERCET_TRY(check(core));
    TERCET_TRY(check_room(weight_of(core, size)));
    core.checked_tokens = std::move(checked_tokens_);
    core.whole_calls = std::move(whole_calls_);
    core.lifecycle = std::move(lifecycle_);
    auto process = guest::Process::import_state(core.process, spec_, has_held_clock(core));
    TERCET_TRY(process);
    core.process = std::move(*process);
    if (!keys_.has_room_for_all_admitted() && !is_from_an_archiver(spec_))
      return fail("it must remember more idempotency keys than its key-history has room for");
    keys_.inherit(core.key_seed, core.forgotten, keys_since_);
    return import_core(std::move(core), keys_.state(), spec_.format);
  }

  Result<> check_room(size_t weight) const {
    if (is_from_an_archiver(spec_) || weight <= room_for_the_core(spec_)) return {};
    return fail(
        "what waits in it takes {} MiB, which is too much for so small a guest: raise --memory-mib",
        weight >> 20);
  }

 private:
  Result<> check_may_have_lifecycle() const {
    return is_from_an_archiver(spec_) ? Result<>() : fail("it has a part that no backup has");
  }

  Result<> check_keys_are_on_disk() const {
    const bool grows = format_rules::grows_key_room(spec_.format);
    if (grows ? may_keep_keys_on_disk(spec_) : starts_with_keys_on_disk(spec_.key_history))
      return {};
    return fail("its keys are kept on disk, so its key-history must be at least {}",
                grows ? GuestSpec::kUsualKeyHistory : kMaxKeyHistoryInMemory + 1);
  }

  Result<> check_room_in_memory(const ExportedPages& pages) const {
    if (pages.numbers.back() < memories_.guest->capacity() / kPageSize) return {};
    return fail("its memory is larger than its limit of {} MiB", spec_.memory_mib);
  }

  // They may lie where only an earlier, larger quota reached.
  Result<> make_room_for_files(const ExportedPages& pages) {
    using files::Volume;
    for (const uint32_t page : pages.numbers) ++(Volume::is_block(page) ? blocks_ : table_pages_);
    const bool fits = blocks_ <= Volume::nodes_for(spec_.data_mib) &&
                      table_pages_ <= Volume::table_pages_for(spec_.data_mib);
    const size_t end = (size_t{pages.numbers.back()} + 1) * kPageSize;
    if ((!fits && !is_from_an_archiver(spec_)) || end > Volume::memory_for(kMaxDataMibInMemory)) {
      return fail("its files are larger than their quota of {} MiB", spec_.data_mib);
    }
    return memories_.files->set_capacity(std::max(end, memories_.files->capacity()));
  }

  const GuestSpec& spec_;
  Memories& memories_;
  KeyTable keys_;
  std::vector<Bytes> checked_tokens_;
  std::vector<ExportedCall> whole_calls_;
  std::vector<OutboxSender::InFlight> webhooks_;
  ExportedStoredWork stored_;
  std::optional<Stamp> keys_since_;
  std::optional<ExportedLifecycle> lifecycle_;
  size_t blocks_ = 0;
  size_t table_pages_ = 0;
  size_t cold_pages_ = 0;
  uint32_t next_cold_page_ = 0;
  size_t runs_ = 0;
  bool has_keys_ = false;
};

}  // namespace

std::optional<Bytes> write_export(Engine& engine, const Memories& memories, ExportOptions options,
                                  ExportedCore core) {
  const size_t limit =
      ReplicaMemory(engine.supervisor().spec(), engine.keys().is_on_disk()).largest_export();
  ExportWriter writer(options.consuming, options.is_bounded ? std::optional(limit) : std::nullopt);
  writer.add(engine.format());
  if (memories.files->has_cold_pages() && options.names_cold_root) {
    writer.add(memories.files->cold().commit()->root.hash);
  } else if (memories.files->has_cold_pages()) {
    writer.add_cold_pages(*memories.files);
  }
  writer.add_pages(*memories.guest, false, [](size_t) { return true; });
  const files::Volume volume(*memories.files);
  // To undo a crash may bring a deleted file back.
  const bool may_go_back = core.lifecycle && core.lifecycle->handover.suspect != 0;
  writer.add_pages(*memories.files, true,
                   [&](size_t page) { return may_go_back || volume.is_in_use(page); });
  if (core.lifecycle) writer.add_lifecycle(*core.lifecycle, memories);
  if (core.keys_since && format_rules::refuses_late_repeats(engine.format()))
    writer.add(ExportedKeysSince{std::clamp<Stamp>(*core.keys_since, 0, kLatestOrigin)});
  writer.add_keys(engine.keys(), engine.supervisor().process().now());
  if (!core.whole_calls.empty()) writer.add(core.whole_calls);
  if (!core.webhooks.empty()) writer.add(core.webhooks);
  if (!core.stored.empty()) writer.add(core.stored);
  writer.add(std::move(core));
  return std::move(writer).finish();
}

Format format_of_export(ByteView state) {
  constexpr size_t kMostForAFormat = 8;
  const Result<Bytes> first = decompress(Decoder(state).take<ByteView>(), kMostForAFormat);
  const std::optional<ExportedPart> part = decode<ExportedPart>(first.value_or(""));
  return part && std::holds_alternative<Format>(*part)
             ? std::max(std::get<Format>(*part), kOldestLabel)
             : kOldestLabel;
}

cold::PageHash cold_root_of_export(ByteView state) {
  constexpr size_t kMostForARoot = 40;
  Decoder frames(state);
  frames.take<ByteView>();
  const auto part =
      decode<ExportedPart>(decompress(frames.take<ByteView>(), kMostForARoot).value_or(""));
  const auto* root = part ? std::get_if<cold::PageHash>(&*part) : nullptr;
  return root ? *root : cold::PageHash{};
}

Bytes key_seed_of_export(ByteView state) {
  return core_of_export(state, kMaxArchivedPartSize).value_or(ExportedCore{}).key_seed;
}

WallTime time_of_export(ByteView state) {
  return guest::Process::time_of_export(core_of_export(state).value_or(ExportedCore{}).process);
}

size_t room_lacking_for_export(ByteView state, const GuestSpec& spec) {
  size_t weight = 0, last = 0;
  for (Decoder frames(state); frames.ok() && !frames.at_end();) {
    last = decompressed_size(frames.take<ByteView>());
    weight = std::max(weight, last);
  }
  const std::optional<ExportedCore> core = core_of_export(state, kMostRoomForTheCore);
  if (core && check(*core)) weight = std::max(weight, weight_of(*core, last));
  if (weight <= room_for_the_core(spec) || weight > kMostRoomForTheCore) return 0;
  return ((weight * kCopiesOfTheCore >> 20) + 1 - ReplicaMemory(spec).total_mib()) << 20;
}

std::vector<uint64_t> unanswered_calls_of_export(ByteView state) {
  const ExportedCore core = core_of_export(state).value_or(ExportedCore{});
  std::vector<uint64_t> calls = core.streams.call_numbers();
  absl::flat_hash_set<uint64_t> answered;
  for (const SharedBytes& batch : core.batches) {
    for (const uint64_t call : calls_answered_in(batch.view())) answered.insert(call);
  }
  std::erase_if(calls, [&](uint64_t call) { return answered.contains(call); });
  return calls;
}

Result<Bytes> read_export(ByteView state, const GuestSpec& spec, Memories& memories) {
  ExportReader reader(spec, memories);
  for (Decoder frames(state); !frames.at_end();) {
    const auto frame = frames.take<ByteView>();
    if (!frames.ok()) break;
    const size_t size = decompressed_size(frame);
    if (size <= kMaxPartSize) TERCET_TRY(reader.check_room(size));
    Result<Bytes> encoded =
        decompress(frame, is_from_an_archiver(spec) ? kMaxArchivedPartSize : kMaxPartSize);
    TERCET_TRY(encoded);
    auto part = decode<ExportedPart>(std::exchange(*encoded, {}));
    if (!part) return fail("a part is malformed");
    const bool is_list = !std::holds_alternative<ExportedCore>(*part) &&
                         !std::holds_alternative<ExportedRun>(*part) &&
                         !std::holds_alternative<ExportedLifecycle>(*part) &&
                         !std::holds_alternative<ExportedStoredWork>(*part) &&
                         !std::holds_alternative<ExportedUuids>(*part) &&
                         !std::holds_alternative<ExportedUuidsApart>(*part) &&
                         !std::holds_alternative<std::vector<ExportedCall>>(*part);
    const auto* keys = std::get_if<std::vector<ExportedKey>>(&*part);
    // The last key of a list may have a large reply.
    const size_t last_reply = keys && !keys->empty() ? keys->back().response.size() : 0;
    if (last_reply > max_body(spec.format) + kMaxBesideBody / 2 ||
        (is_list && size - last_reply > kMaxListSize))
      return fail("a part is too large");
    if (const auto* pages = std::get_if<ExportedPages>(&*part)) {
      TERCET_TRY(reader.add(*pages));
    } else if (const auto* cold = std::get_if<ExportedColdPages>(&*part)) {
      TERCET_TRY(reader.add(*cold));
    } else if (const auto* side = std::get_if<ExportedSidePages>(&*part)) {
      TERCET_TRY(reader.add(*side));
    } else if (auto* lifecycle = std::get_if<ExportedLifecycle>(&*part)) {
      TERCET_TRY(reader.add(std::move(*lifecycle)));
    } else if (const auto* root = std::get_if<cold::PageHash>(&*part)) {
      if (*root != cold_root_of_export(state)) return fail("its pages on disk are missing");
    } else if (auto* cold_keys = std::get_if<ColdKeys::State>(&*part)) {
      TERCET_TRY(reader.add(std::move(*cold_keys)));
    } else if (keys) {
      TERCET_TRY(reader.add(*keys));
    } else if (const auto* run = std::get_if<ExportedRun>(&*part)) {
      TERCET_TRY(reader.add(*run, RunKind::kAnyKeys));
    } else if (const auto* uuids = std::get_if<ExportedUuids>(&*part)) {
      TERCET_TRY(reader.add(uuids->keys, RunKind::kUuidsOfFormat4));
    } else if (const auto* apart = std::get_if<ExportedUuidsApart>(&*part)) {
      TERCET_TRY(reader.add(apart->keys, RunKind::kUuids));
    } else if (std::holds_alternative<std::vector<format3::InterruptedCall>>(*part) ||
               std::holds_alternative<format3::TimerWork>(*part)) {
      continue;  // A restored guest has new seeds.
    } else if (auto* tokens = std::get_if<std::vector<Bytes>>(&*part)) {
      TERCET_TRY(reader.add(std::move(*tokens)));
    } else if (auto* whole = std::get_if<std::vector<ExportedCall>>(&*part)) {
      TERCET_TRY(reader.add(std::move(*whole)));
    } else if (auto* webhooks = std::get_if<std::vector<OutboxSender::InFlight>>(&*part)) {
      TERCET_TRY(reader.add(std::move(*webhooks)));
    } else if (auto* stored = std::get_if<ExportedStoredWork>(&*part)) {
      TERCET_TRY(reader.add(std::move(*stored)));
    } else if (const auto* since = std::get_if<ExportedKeysSince>(&*part)) {
      TERCET_TRY(reader.add(*since));
    } else if (const auto* format = std::get_if<Format>(&*part)) {
      if (*format > spec.format) return fail("it needs format {}", number_of(*format));
    } else if (frames.at_end()) {
      return reader.finish(std::get<ExportedCore>(std::move(*part)), size);
    } else {
      return fail("something follows its last part");
    }
  }
  return fail("it is cut off");
}

}  // namespace tercet::replica
