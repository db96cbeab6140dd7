#include "guest/keys/key_table.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include <bit>
#include "common/exchange/large_body.h"
#include "common/spec/replica_memory.h"

namespace tercet::replica {

size_t KeyTable::memory_for(const GuestSpec& spec) {
  return ByteQueue::memory_for(ReplicaMemory(spec).key_records);
}

KeyTable::KeyTable(const GuestSpec& spec, Format format, const Memories& memories, State state)
    : clocks_(state.clocks.value_or(ClockSetting{spec.born})),
      lifetime_(spec.key_lifetime),
      count_limit_(spec.key_limit),
      byte_limit_(ReplicaMemory(spec).key_records),
      ordinary_limit_(size_t{spec.key_limit} + spec.key_history),
      records_(*memories.keys, std::move(state.records)),
      count_(state.count),
      history_(spec, *memories.key_history, *memories.files, std::move(state.history)),
      forgotten_(state.forgotten),
      index_(count_),
      inherited_seed_(std::move(state.inherited_seed)),
      restored_at_(state.restored_at),
      knows_its_past_(spec.archive.value.knows_its_past()),
      arrivals_(state.arrivals.begin(), state.arrivals.end()) {
  std::memcpy(&index_secret_, derive_secret(spec.seed, "key index").data(), sizeof index_secret_);
  static_assert(kMaxLargeMessage <= ReplicaMemory::least_key_records(Format::kFourth));
  static_assert(KeyIndex::kBytesPerKey <= ReplicaMemory::kIndexBytesPerKey);
  TERCET_CHECK(byte_limit_ <= std::numeric_limits<KeyIndex::Place>::max());
  set_format(format);
  if (count_ > 0) oldest_ = record_at(records_.begin());
  index_all();
}

void KeyTable::index_all() {
  ordinary_records_ = token_records_ = large_records_ = 0;
  for (uint64_t position = records_.begin(); position < records_.end();) {
    const Record record = record_at(position);
    index(record.key.name, position);
    count_in(record, 1);
    position += sizeof record + record.response_size;
  }
}

size_t KeyTable::find_large_reply(const Key& key) const {
  const auto place = place_of(key.name);
  const size_t size = place ? record_at(position_of(*place)).response_size : 0;
  return is_large(size) ? size : 0;
}

void KeyTable::count_in(const Record& record, int change) {
  if (is_large(record.response_size)) large_records_ += change;
  if (record.response_size == 0) {
    token_records_ += change;
  } else if (record.key.stamp == kNoStamp) {
    ordinary_records_ += change;
  }
}

KeyTable::Finding KeyTable::find(const Key& key, VirtualTime now, Remembered& first) const {
  if (const auto place = place_of(key.name)) {
    const Record record = record_at(position_of(*place));
    if (has_expired(record, now)) return key.stamp == kNoStamp ? Finding::kNew : Finding::kTooOld;
    first = {record.key, position_of(*place)};
    return Finding::kUsed;
  }
  const KeyHistory::Finding past = history_.find(key, measured_for_judging(now));
  if (past == KeyHistory::Finding::kKnown) return Finding::kTooOld;
  const bool is_forgotten = key.stamp != kNoStamp && (past == KeyHistory::Finding::kExpired ||
                                                      forgotten_.contains(key, stamp_at(now)));
  return is_forgotten ? Finding::kTooOld : Finding::kNew;
}

KeyTable::Finding KeyTable::judge_age(const Key& key, VirtualTime now) const {
  if (key.stamp == kNoStamp) return Finding::kNew;
  Stamp oldest = stamp_at(now - lifetime_);
  if (!arrivals_.empty()) oldest = std::min(oldest, arrivals_.front().stamp - lifetime_ / 1ms);
  if (predates_restore(key.stamp, now) || key.stamp < oldest) return Finding::kTooOld;
  return key.stamp > stamp_at(now + kMaxClockLead) ? Finding::kTooNew : Finding::kNew;
}

// The guest that this one was restored from may have taken such a key after the backup. That goes
// by the voted calendar, so a controller's wrong one shuts no fresh key out.
//
// If the calendar steps back, it is wrong either now or was then, so the keys of a lifetime before
// the restore stay shut out too. That ends in time: a calendar that was a year ahead at the restore
// must not shut fresh keys out a year later.
bool KeyTable::predates_restore(Stamp stamp, VirtualTime now) const {
  if (inherited_seed_.empty() || knows_its_past_) return false;
  return stamp <= stamp_at({}) ||
         (restored_at_ && stamp <= *restored_at_ && stamp >= *restored_at_ - lifetime_ / 1ms &&
          clocks_.measured(now) < 2 * lifetime_);
}

bool KeyTable::may_be_of_its_original(const Key& key, VirtualTime now) const {
  if (inherited_seed_.empty()) return false;
  if (key.stamp == kNoStamp) return true;
  const Stamp earliest_use = key.stamp - kMaxClockLead / 1ms;
  // A fork's continuation has the time of the fork among its forgotten stamps.
  if (knows_its_past_)
    return earliest_use <= stamp_at({}) &&
           forgotten_.contains({.stamp = earliest_use}, stamp_at(now));
  return predates_restore(earliest_use, now) && !predates_restore(key.stamp, now);
}

void KeyTable::set_clocks(const ClockSetting& clocks) {
  clocks_ = clocks;
  if (!inherited_seed_.empty() && !restored_at_) restored_at_ = stamp_at({});
}

void KeyTable::note_parked(Index batch, VirtualTime now) {
  arrivals_.push_back({batch, clocks_.measured(now), stamp_at(now)});
}

void KeyTable::set_limits(const GuestSpec& spec, VirtualTime now) {
  const bool shrinks = spec.key_limit < count_limit_;
  lifetime_ = spec.key_lifetime;
  count_limit_ = spec.key_limit;
  byte_limit_ = ReplicaMemory(spec).key_records;
  ordinary_limit_ = size_t{spec.key_limit} + spec.key_history;
  history_.set_limits(spec, forgotten_.stamps());
  // So that a shorter lifetime makes room at once.
  while (history_.keeps_ordinary_keys() && ordinary_keys() > 0 && forget_expired(now)) {
  }
  if (!shrinks) return;
  while (counted_records() > count_limit_ || records_.size() > byte_limit_) forget_oldest(now);
  records_.discard_spare_blocks();
  index_ = KeyIndex(count_);
  index_all();
}

Bytes KeyTable::reply_of(const Remembered& first) const {
  Bytes response(record_at(first.position).response_size, '\0');
  records_.read(first.position + sizeof(Record), response.data(), response.size());
  return response;
}

bool KeyTable::has(const Key& key, VirtualTime now) const {
  if (const auto place = place_of(key.name))
    return key.stamp != kNoStamp || !has_expired(record_at(position_of(*place)), now);
  return history_.find(key, measured_for_judging(now)) == KeyHistory::Finding::kKnown ||
         forgotten_.lists(key);
}

void KeyTable::remember(const Key& key, VirtualTime now, ByteView response) {
  const Record record{key, clocks_.measured(now), response.size()};
  const auto takes_a_place = [&] { return !response.empty() || token_records_ >= kFreeTokens; };
  while ((counted_records() >= count_limit_ && takes_a_place()) ||
         records_.size() + sizeof record + response.size() > byte_limit_) {
    forget_oldest(now);
  }
  // Two for one clears expired keys away in time, without a stall after a long idle spell.
  for (int i = 0; i < 2 && count_ > 0 && has_expired(oldest_, now); ++i) forget_oldest(now);
  history_.expire(measured_for_judging(now), forgotten_.stamps());
  append(record, response);
}

void KeyTable::append(const Record& record, ByteView response) {
  index(record.key.name, records_.end());
  count_in(record, 1);
  records_.append(&record, sizeof record);
  records_.append(response.data(), response.size());
  if (count_++ == 0) oldest_ = record;
}

bool KeyTable::make_room_for_ordinary_key(VirtualTime now) {
  while (history_.keeps_ordinary_keys() && ordinary_keys() >= ordinary_limit_) {
    if (!forget_expired(now)) return false;
  }
  return true;
}

// The oldest run or record. False if none has expired.
bool KeyTable::forget_expired(VirtualTime now) {
  if (history_.expire(measured_for_judging(now), forgotten_.stamps())) return true;
  if (count_ == 0 || !has_expired(oldest_, now)) return false;
  forget_oldest(now);
  return true;
}

bool KeyTable::is_token(const Key& key, ByteView response) {
  return response.empty() && key.name == name_of_token(key.name.low) && key.stamp == kNoStamp &&
         key.fingerprint <= kTurnsOfAToken;
}

bool KeyTable::renew_token(uint64_t token) {
  const auto place = place_of_token(token);
  if (!place) return false;
  static_assert(std::endian::native == std::endian::little && offsetof(Record, key) == 0);
  const uint64_t position = position_of(*place);
  if (record_at(position).key.fingerprint == kTurnsOfAToken) return true;
  records_.overwrite(position + offsetof(Key, fingerprint), kTurnsOfAToken);
  oldest_ = record_at(records_.begin());
  return true;
}

void KeyTable::add_token(uint64_t token, VirtualTime now) {
  TERCET_CHECK(!has_token(token));
  remember({.name = name_of_token(token), .fingerprint = kTurnsOfAToken}, now, {});
}

void KeyTable::prefetch(const Key& key) const {
  index_.prefetch(scatter(key.name));
  history_.prefetch_for_find(key);
  if (counted_records() == count_limit_) {
    index_.prefetch(scatter(oldest_.key.name));
    history_.prefetch_for_add(oldest_.key);
    records_.prefetch(records_.begin() + sizeof oldest_ + oldest_.response_size);
  }
  records_.prefetch(records_.end());
}

std::vector<uint64_t> KeyTable::oldest_credentials(size_t most) const {
  std::vector<uint64_t> credentials;
  for (uint64_t at = records_.begin(); at < records_.end() && credentials.size() < most;) {
    const Record record = record_at(at);
    credentials.push_back(record.key.credentials);
    at += sizeof record + record.response_size;
  }
  return credentials;
}

void KeyTable::for_each(VirtualTime now, bool consuming,
                        const std::function<void(const Key&, Duration, Bytes)>& visit) const {
  for (uint64_t position = records_.begin(); position < records_.end();) {
    const Record record = record_at(position);
    Bytes response(record.response_size, '\0');
    records_.read(position + sizeof record, response.data(), response.size());
    const uint64_t start = std::exchange(position, position + sizeof record + response.size());
    if (consuming) records_.discard(start, position);
    visit(record.key, age_of(record, now), std::move(response));
  }
}

void KeyTable::for_each_run(VirtualTime now,
                            const std::function<void(KeyHistory::Run, Bytes, bool)>& visit) const {
  history_.for_each([&](KeyHistory::Run run, Bytes fingerprints, bool only_uuids) {
    run.first_answered -= measured_for_judging(now);
    run.last_answered -= measured_for_judging(now);
    visit(std::move(run), std::move(fingerprints), only_uuids);
  });
}

std::optional<ColdKeys::State> KeyTable::export_cold(VirtualTime now) const {
  if (!is_on_disk()) return std::nullopt;
  ColdKeys::State state = history_.cold()->state();
  state.clock_lead += measured_for_judging(now);
  for (ColdKeys::Run& run : state.runs) {
    run.first_answered -= measured_for_judging(now);
    run.last_answered -= measured_for_judging(now);
  }
  return state;
}

void KeyTable::inherit(Bytes seed, const ForgottenKeys::State& forgotten) {
  inherited_seed_ = std::move(seed);
  forgotten_.add_all(forgotten);
}

// A tenant who has a backup can choose names. It cannot choose where they fall in the index, since
// that goes by the guest's own seed, which no backup holds.
Digest KeyTable::scatter(const Digest& name) const {
  const uint64_t folded = scatter_name(name, index_secret_);
  return {folded, folded >> 32};
}

// A place is the low bits of a position. They are enough, since the records are under 4 GiB.
uint64_t KeyTable::position_of(KeyIndex::Place place) const {
  return records_.begin() + static_cast<KeyIndex::Place>(place - records_.begin());
}

std::optional<KeyIndex::Place> KeyTable::place_of(const Digest& name) const {
  return index_.find(scatter(name), [&](KeyIndex::Place place) {
    return record_at(position_of(place)).key.name == name;
  });
}

void KeyTable::index(const Digest& name, uint64_t position) {
  // A key that has expired may be used again while its first record is still here.
  if (const auto earlier = place_of(name)) index_.erase(scatter(name), *earlier);
  index_.insert(scatter(name), static_cast<KeyIndex::Place>(position));
}

KeyTable::Record KeyTable::record_at(uint64_t position) const {
  static_assert(std::has_unique_object_representations_v<Record>);
  Record record;
  records_.read(position, &record, sizeof record);
  return record;
}

Duration KeyTable::measured_for_judging(VirtualTime now) const {
  const Duration measured = clocks_.measured(now);
  return arrivals_.empty() ? measured : std::min(measured, arrivals_.front().measured);
}

Duration KeyTable::age_of(const Record& record, VirtualTime now) const {
  return measured_for_judging(now) - record.answered;
}

bool KeyTable::has_expired(const Record& record, VirtualTime now) const {
  return age_of(record, now) >= lifetime_;
}

Stamp KeyTable::stamp_at(VirtualTime time) const {
  return clocks_.calendar(time).time_since_epoch() / 1ms;
}

void KeyTable::forget_oldest(VirtualTime now) {
  index_.erase(scatter(oldest_.key.name), static_cast<KeyIndex::Place>(records_.begin()));
  // A stamp from a fast clock must not go into the history. It might still be ahead when its run is
  // dropped, and would then keep fresh keys out.
  const Key& key = oldest_.key;
  const Duration true_age = clocks_.measured(now) - oldest_.answered;
  const Stamp harmless = key.stamp == kNoStamp ? kNoStamp : stamp_at(now - true_age / 2);
  if (oldest_.response_size > 0 && key.stamp <= harmless && !has_expired(oldest_, now)) {
    history_.add(key, oldest_.answered, forgotten_.stamps());
  } else if (key.stamp != kNoStamp) {
    forgotten_.add(key, harmless);
  }
  Record dropped = oldest_;
  count_in(dropped, -1);
  records_.drop(sizeof dropped + dropped.response_size);
  if (--count_ > 0) oldest_ = record_at(records_.begin());
  if (dropped.response_size > 0 || dropped.key.fingerprint == 0) return;
  --dropped.key.fingerprint;
  dropped.answered = clocks_.measured(now);
  append(dropped, {});
}

}  // namespace tercet::replica
