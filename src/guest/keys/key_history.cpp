#include "guest/keys/key_history.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "common/spec/replica_memory.h"

namespace tercet::replica {
namespace {

constexpr uint32_t kRunsPerLimit = 128;
// Keys begin to go to disk when one part in so many of their memory is left.
constexpr uint32_t kShareLeftForASweep = 16;

// All three replicas would stall at the same request, so the index grows step by step only while it
// can be rebuilt in a millisecond or two. After that it takes its full size.
constexpr size_t kFewestKeys = 256;
constexpr size_t kGrowth = 4;
constexpr size_t kMostKeysToRebuild = 70'000;

uint32_t longest_run(uint32_t limit) { return limit / kRunsPerLimit + 1; }
// With this many, there are still `limit` when the oldest run has been dropped.
size_t most_keys(uint32_t limit) { return size_t{limit} + longest_run(limit); }

// Requests that are open or kept have been admitted and are not counted yet, hence a second
// reserve. The third is for format 3's keys of unknown kind.
size_t most_with_reserves(uint32_t limit, uint32_t replies_limit) {
  return most_keys(limit) + replies_limit + 3 * KeyHistory::kReserve;
}

// What it had under a higher limit stays until the sweep has been round once.
size_t most_beside_the_disk(uint32_t replies_limit) {
  return most_with_reserves(kMaxKeyHistoryInMemory, replies_limit) + ColdKeys::kUsualRound;
}

// The sweep rewrites the table once for each memoryful of keys, so the two grow together.
uint32_t limit_in_memory(const GuestSpec& spec) {
  constexpr uint32_t kRoomPerKeyInMemory = kUsualKeyRoom / GuestSpec::kUsualKeyHistory;
  if (spec.keys_in_memory.value > 0) return std::min(spec.keys_in_memory.value, spec.key_history);
  if (!starts_with_keys_on_disk(spec.key_history)) return spec.key_history;
  if (!format_rules::grows_key_room(spec.format)) return GuestSpec::kUsualKeyHistory;
  return std::max(spec.key_history / kRoomPerKeyInMemory, GuestSpec::kUsualKeyHistory);
}

}  // namespace

size_t KeyHistory::memory_for(const GuestSpec& spec) {
  static_assert(kFingerprintSize < ReplicaMemory::kHistoryBytesPerKey);
  static_assert(FifoIndex::kBytesPerItem < ReplicaMemory::kHistoryIndexBytesPerKey);
  const size_t keys = may_keep_keys_on_disk(spec)
                          ? most_beside_the_disk(spec.key_limit)
                          : most_with_reserves(spec.key_history, spec.key_limit);
  return ByteQueue::memory_for(keys * kFingerprintSize);
}

KeyHistory::KeyHistory(const GuestSpec& spec, Format format, memory::PagedMemory& memory,
                       memory::PagedMemory& of_cold_pages, State state,
                       KeyHistory* of_ordinary_keys)
    : is_for_uuids_(of_ordinary_keys != nullptr),
      format_(format),
      key_history_(spec.key_history),
      limit_(limit_in_memory(spec)),
      replies_limit_(spec.key_limit),
      uuid_runs_(state.uuid_runs.value),
      lifetime_(spec.key_lifetime),
      fingerprints_(memory, std::move(state.fingerprints),
                    is_for_uuids_ ? &of_ordinary_keys->fingerprints_ : nullptr),
      runs_(std::move(state.runs)),
      newest_stamp_(state.newest_stamp),
      of_cold_pages_(of_cold_pages) {
  std::memcpy(&index_secret_, derive_secret(spec.seed, "history index").data(),
              sizeof index_secret_);
  recount();

  if (!runs_.empty()) rebuild_index();
  if (state.cold.value || (!is_for_uuids_ && starts_with_keys_on_disk(spec.key_history))) {
    open_cold(state.cold.value.value_or(ColdKeys::State{}), state.round.value);
    cold_->prepare(gathered());
  }
}

void KeyHistory::open_cold(ColdKeys::State state, uint32_t round) {
  cold_ = std::make_unique<ColdKeys>(of_cold_pages_, std::move(state),
                                     round > 0 ? round : ColdKeys::kUsualRound);
  if (protected_keys_ > 0 && !cold_->state().swept_since) begin_sweep();
}

void KeyHistory::import_cold(ColdKeys::State state) {
  TERCET_CHECK(runs_.empty());
  state.swept_since.reset();
  open_cold(std::move(state));
}

ColdKeys::Gathered KeyHistory::gathered() const {
  return {window().end - protected_keys_, window().end,
          [this](uint64_t number) { return fingerprint_at(number); },
          [this](uint64_t number) { return run_of(number).last_answered; }};
}

// No key leaves memory until a sweep that begins now has gone round, so all that come meanwhile
// must fit. A longer round rewrites the table less often.
uint32_t KeyHistory::longest_round() const {
  const uint32_t free = limit_ - std::min<size_t>(protected_keys_, limit_);
  return std::bit_floor(std::max({free, limit_ / kShareLeftForASweep, 1U}));
}

void KeyHistory::begin_sweep() {
  if (!format_rules::grows_key_room(format_))
    return cold_->begin_sweep(window().end, ColdKeys::kUsualRound);
  cold_->begin_sweep(window().end + protected_keys_ / ColdKeys::kPreparedPerKey, longest_round());
}

// The first round is short, and frees the memory that lets the later ones be long.
void KeyHistory::pace_sweep() {
  if (!cold_) {
    if (protected_keys_ >= limit_ - limit_ / kShareLeftForASweep) open_cold({});
  } else if (format_rules::grows_key_room(format_) &&
             (cold_->round() > limit_ ||
              (cold_->has_gone_round(window().end) && cold_->round() < longest_round()))) {
    begin_sweep();
  }
}

void KeyHistory::sweep(Duration now, StampSpans& forgotten) {
  cold_->step(gathered(), now - lifetime_);
  if (protected_keys_ == 0) return;
  // UUIDv7s that are in the way leave their stamps.
  while (window().begin + runs_.front().count <= cold_->holds_before(window().end)) {
    const Run& run = runs_.front();
    if (uuid_runs_ == 0)
      cold_->add_run({run.count, run.first_answered, run.last_answered}, lifetime_);
    drop_oldest(run.count, forgotten);
  }
}

bool KeyHistory::is_known_on_disk(const Key& key, Duration now) const {
  const auto answered = key.stamp == kNoStamp ? cold_->find(fingerprint_of(key)) : std::nullopt;
  return answered && now - *answered < lifetime_;
}

// The count must follow from the runs alone, or a replica from a snapshot would differ.
void KeyHistory::recount() {
  protected_keys_ = mixed_keys_ = 0;
  for (size_t run = uuid_runs_; run < runs_.size(); ++run) {
    protected_keys_ += runs_[run].count;
    if (runs_[run].stamps.newest() != kNoStamp) mixed_keys_ += runs_[run].count;
  }
}

void KeyHistory::set_limits(const GuestSpec& spec, StampSpans& forgotten) {
  lifetime_ = spec.key_lifetime;
  replies_limit_ = spec.key_limit;
  key_history_ = spec.key_history;
  const bool is_same = std::exchange(limit_, limit_in_memory(spec)) == limit_in_memory(spec);
  if (!cold_ && !is_for_uuids_ && starts_with_keys_on_disk(spec.key_history)) open_cold({});
  if (is_same) return;
  make_room(0, forgotten);
  fingerprints_.discard_spare_blocks();
  if (!runs_.empty()) rebuild_index();
}

void KeyHistory::add(const Key& key, Duration answered, StampSpans& forgotten) {
  const bool is_ordinary = key.stamp == kNoStamp;
  if (!is_ordinary && protected_keys_ > 0) return forgotten.add(key.stamp);
  make_room(1, forgotten);
  const bool is_first_ordinary =
      is_ordinary && !runs_.empty() && runs_.back().stamps.newest() != kNoStamp;
  // Beyond the limit the runs grow too, so that they stay few.
  const uint32_t longest = longest_run(std::max<size_t>(limit_, protected_keys_));
  if (runs_.empty() || is_first_ordinary || runs_.back().count >= longest ||
      answered - runs_.back().first_answered > lifetime_ / kRunsPerLimit) {
    runs_.push_back({.first_answered = answered, .last_answered = answered});
  }
  Run& run = runs_.back();
  ++run.count;
  run.last_answered = std::max(run.last_answered, answered);
  // Every snapshot lists the runs, so each should have one span as a rule.
  if (key.stamp != kNoStamp) run.stamps.add(key.stamp, /*adjacent=*/1min);
  newest_stamp_ = std::max(newest_stamp_, key.stamp);
  if (!is_ordinary) {
    uuid_runs_ = runs_.size();
  } else {
    ++protected_keys_;
  }

  const Fingerprint fingerprint = fingerprint_of(key);
  if (cold_ && is_ordinary && !cold_->state().swept_since) begin_sweep();
  fingerprints_.append(fingerprint.data(), fingerprint.size());
  window().size() > index_.capacity() ? rebuild_index() : index(fingerprint, window().end - 1);
  prepare_full_index();
  if (cold_) sweep(answered, forgotten);
  if (may_use_disk()) pace_sweep();
}

void KeyHistory::import_run(const Run& run, ByteView fingerprints, bool only_uuids,
                            StampSpans& forgotten) {
  TERCET_CHECK(run.count > 0 && fingerprints.size() == run.count * kFingerprintSize);
  Run imported = run;
  imported.count = std::min<size_t>(run.count, !only_uuids ? most_protected() : most_keys(limit_));
  if (imported.count < run.count) forgotten.add_all(run.stamps);
  make_room(imported.count, forgotten);
  fingerprints.remove_prefix((run.count - imported.count) * kFingerprintSize);
  fingerprints_.append(fingerprints.data(), fingerprints.size());
  newest_stamp_ = std::max(newest_stamp_, run.stamps.newest());
  runs_.push_back(std::move(imported));
  if (only_uuids && protected_keys_ == 0) uuid_runs_ = runs_.size();
  recount();
  drop_index();
  if (cold_ && protected_keys_ > 0) begin_sweep();
}

void KeyHistory::for_each(const std::function<void(const Run&, Bytes, bool)>& visit) const {
  uint64_t position = fingerprints_.begin();
  for (const Run& run : runs_) {
    Bytes fingerprints(run.count * kFingerprintSize, '\0');
    fingerprints_.read(position, fingerprints.data(), fingerprints.size());
    position += fingerprints.size();
    visit(run, std::move(fingerprints), &run < runs_.data() + uuid_runs_);
  }
}

void KeyHistory::prefetch_for_add(const Key& key) const {
  if (index_.capacity() > 0) index_.prefetch(scatter(fingerprint_of(key)));
}

void KeyHistory::prefetch_from_disk(std::span<const Digest> names) const {
  std::vector<Fingerprint> fingerprints;
  fingerprints.reserve(names.size());
  for (const Digest& name : names) fingerprints.push_back(fingerprint_of({.name = name}));
  cold_->prefetch(fingerprints);
}

KeyHistory::Fingerprint KeyHistory::fingerprint_of(const Key& key) {
  Fingerprint fingerprint;
  std::memcpy(fingerprint.data(), &key.name, fingerprint.size());
  return fingerprint;
}

// A key that has expired may have been used again, and so be here twice.
KeyHistory::Finding KeyHistory::search(const Key& key, Duration now) const {
  const Fingerprint fingerprint = fingerprint_of(key);
  Finding finding = Finding::kUnknown;
  index_.find(scatter(fingerprint), window(), [&](uint64_t number) {
    if (fingerprint_at(number) == fingerprint) {
      finding = has_expired(run_of(number), now) ? Finding::kExpired : Finding::kKnown;
    }
    return finding == Finding::kKnown;
  });
  return finding;
}

// A tenant who has a backup can choose fingerprints, but not where they fall in the index.
uint64_t KeyHistory::scatter(const Fingerprint& fingerprint) const {
  Digest name;
  std::memcpy(&name.low, fingerprint.data(), sizeof name.low);
  std::memcpy(&name.high, fingerprint.data() + sizeof name.low, kFingerprintSize - sizeof name.low);
  return scatter_name(name, index_secret_);
}

KeyHistory::Fingerprint KeyHistory::fingerprint_at(uint64_t number) const {
  Fingerprint fingerprint;
  fingerprints_.read(number * kFingerprintSize, fingerprint.data(), fingerprint.size());
  return fingerprint;
}

const KeyHistory::Run& KeyHistory::run_of(uint64_t number) const {
  auto run = runs_.begin();
  for (uint64_t place = number - window().begin; place >= run->count; ++run) place -= run->count;
  return *run;
}

size_t KeyHistory::most_protected() const {
  return may_use_disk() ? most_beside_the_disk(replies_limit_)
                        : most_with_reserves(limit_, replies_limit_);
}

// A run that was made under a higher limit is too long to go all at once.
void KeyHistory::make_room(size_t count, StampSpans& forgotten) {
  while (window().size() + count > most_keys(limit_)) {
    if (uuid_runs_ == 0 && window().size() + count <= most_protected()) return;
    const size_t excess = window().size() + count - limit_;
    drop_oldest(std::min<size_t>(runs_.front().count, excess), forgotten);
  }
}

bool KeyHistory::fit_beside(KeyHistory& of_ordinary_keys, StampSpans& forgotten, size_t more) {
  const auto both = [&] { return window().size() + of_ordinary_keys.window().size() + more; };
  while ((!runs_.empty() || (more > 0 && of_ordinary_keys.uuid_runs_ > 0)) &&
         both() > most_keys(limit_)) {
    // Format 4 may have left some there.
    KeyHistory& oldest = of_ordinary_keys.uuid_runs_ > 0 ? of_ordinary_keys : *this;
    oldest.drop_oldest(std::min<size_t>(oldest.runs_.front().count, both() - limit_), forgotten);
  }
  return both() <= most_keys(limit_);
}

void KeyHistory::drop_oldest(uint32_t count, StampSpans& forgotten) {
  Run& run = runs_.front();
  forgotten.add_all(run.stamps);
  fingerprints_.drop(count * kFingerprintSize);
  run.count -= count;
  if (run.count == 0) {
    runs_.erase(runs_.begin());
    if (uuid_runs_ > 0) --uuid_runs_;
  }
  recount();
  if (runs_.empty()) drop_index();
}

void KeyHistory::index(const Fingerprint& fingerprint, uint64_t number) {
  index_.insert(scatter(fingerprint), number, window(),
                [&](uint64_t other) { return fingerprint_at(other) == fingerprint; });
}

size_t KeyHistory::full_index_size() const {
  const size_t planned = most_keys(limit_) + replies_limit_;
  return window().size() <= planned ? planned : window().size() + window().size() / 8;
}

// Fresh memory can cost 12 us a page, and each key of a rebuild would touch another page. So while
// the last small index fills, the pages of the full one are brought in at the same pace.
void KeyHistory::prepare_full_index() {
  const size_t small = index_.capacity();
  const size_t most = most_keys(limit_) + replies_limit_;
  if (small >= most || kGrowth * small <= kMostKeysToRebuild) return;
  if (next_index_.capacity() != most) next_index_ = FifoIndex(most);
  next_index_.bring_in(1.0 * kGrowth / (kGrowth - 1) / small);
}

void KeyHistory::rebuild_index() {
  const FifoIndex::Window all = window();
  const size_t most = full_index_size();
  const size_t wanted = std::max(kFewestKeys, kGrowth * all.size());
  const size_t capacity = wanted > kMostKeysToRebuild ? most : std::min(wanted, most);
  index_ = std::exchange(next_index_, {});
  if (index_.capacity() != capacity) index_ = FifoIndex(capacity);

  // The cache misses of one batch overlap.
  std::array<Fingerprint, 64> batch;
  for (uint64_t first = all.begin; first < all.end; first += batch.size()) {
    const size_t count = std::min(batch.size(), all.end - first);
    fingerprints_.read(first * kFingerprintSize, batch.data(), count * kFingerprintSize);
    for (size_t i = 0; i < count; ++i) index_.prefetch(scatter(batch[i]));
    for (size_t i = 0; i < count; ++i) index(batch[i], first + i);
  }
}

}  // namespace tercet::replica
