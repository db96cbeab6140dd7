#include "guest/keys/key_table.h"

#include <algorithm>
#include <limits>

#include "common/exchange/large_body.h"
#include "common/exchange/siblings.h"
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
      replies_(spec, *memories.keys, std::move(state.replies)),
      reads_(spec, *memories.keys, std::move(state.reads.value), &replies_),
      history_(spec, format, *memories.key_history, *memories.files, std::move(state.history)),
      uuids_(spec, format, *memories.key_history, *memories.files, std::move(state.uuids.value),
             &history_),
      forgotten_(state.forgotten),
      inherited_seed_(std::move(state.inherited_seed)),
      inherited_since_(state.inherited_since.value),
      restored_at_(state.restored_at),
      knows_its_past_(spec.archive.value.knows_its_past()),
      arrivals_(state.arrivals.begin(), state.arrivals.end()) {
  static_assert(kMaxLargeMessage <= ReplicaMemory::least_key_records(Format::kFourth));
  static_assert(KeyIndex::kBytesPerKey <= ReplicaMemory::kIndexBytesPerKey);
  TERCET_CHECK(byte_limit_ <= std::numeric_limits<KeyIndex::Place>::max());
}

KeyTable::State KeyTable::state() const {
  return {replies_.state(),
          history_.state(),
          forgotten_.state(),
          clocks_,
          inherited_seed_,
          restored_at_,
          {arrivals_.begin(), arrivals_.end()},
          {reads_.state()},
          {uuids_.state()},
          {inherited_since_}};
}

size_t KeyTable::State::memory_in_use() const {
  return ByteQueue::memory_in_use(replies.records) + ByteQueue::memory_in_use(reads.value.records);
}

size_t KeyTable::State::history_in_use() const {
  return ByteQueue::memory_in_use(history.fingerprints) +
         ByteQueue::memory_in_use(uuids.value.fingerprints);
}

std::optional<KeyTable::Record> KeyTable::find_record(const Digest& name, Remembered& found) const {
  for (const ReplyQueue* queue : {&replies_, &reads_}) {
    if (const auto position = queue->empty() ? std::nullopt : queue->find(name)) {
      const Record record = queue->record_at(*position);
      found = {record.key, queue, *position};
      return record;
    }
  }
  return std::nullopt;
}

KeyHistory::Finding KeyTable::find_in_history(const Key& key, VirtualTime now) const {
  const Duration measured = measured_for_judging(now);
  const KeyHistory::Finding finding = history_.find(key, measured);
  return goes_to_uuids(key) ? std::max(finding, uuids_.find(key, measured)) : finding;
}

std::optional<Bytes> KeyTable::reply_to_another_request(const Key& key, VirtualTime now) const {
  Remembered found;
  const auto record = find_record(key.name, found);
  if (!record || record->key.fingerprint == key.fingerprint || has_expired(*record, now) ||
      record->response_size == 0 || is_large(record->response_size))
    return std::nullopt;
  return reply_of(found);
}

size_t KeyTable::find_large_reply(const Key& key) const {
  Remembered found;
  const auto record = find_record(key.name, found);
  return record && is_large(record->response_size) ? record->response_size : 0;
}

KeyTable::Finding KeyTable::find(const Key& key, VirtualTime now, Remembered& first) const {
  if (const auto record = find_record(key.name, first)) {
    if (has_expired(*record, now)) return key.stamp == kNoStamp ? Finding::kNew : Finding::kTooOld;
    return Finding::kUsed;
  }
  const KeyHistory::Finding past = find_in_history(key, now);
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

bool KeyTable::may_have_forgotten(Stamp first_use, VirtualTime now) const {
  const Stamp arrived = arrivals_.empty() ? stamp_at(now) : arrivals_.front().stamp;
  return first_use < arrived - surely_remembered_for(lifetime_) / 1ms ||
         predates_restore(first_use, now) ||
         forgotten_.contains({.stamp = first_use}, stamp_at(now));
}

void KeyTable::note_expired_keys(VirtualTime now) {
  forgotten_.stamps().add(std::max<Stamp>(0, stamp_at(now - surely_remembered_for(lifetime_))));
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
  history_.set_limits(spec, forgotten_.stamps());
  uuids_.set_limits(spec, forgotten_.stamps());
  uuids_.fit_beside(history_, forgotten_.stamps());
  // So that a shorter lifetime makes room at once.
  while (ordinary_keys() > 0 && forget_expired(now)) {
  }
  if (!shrinks) return;
  while (counted_records() > count_limit_ || bytes() > byte_limit_)
    forget_oldest(next_to_make_room(0), now);
  replies_.shrink();
  reads_.shrink();
}

bool KeyTable::has(const Key& key, VirtualTime now) const {
  Remembered found;
  if (const auto record = find_record(key.name, found))
    return key.stamp != kNoStamp || !has_expired(*record, now);
  return find_in_history(key, now) == KeyHistory::Finding::kKnown || forgotten_.lists(key);
}

void KeyTable::remember(const Key& key, VirtualTime now, ByteView response) {
  const Record record{key, clocks_.measured(now), response.size()};
  const bool is_read = goes_to_uuids(key) && key.credentials == Key::kOfASiblingsRead;
  const auto takes_a_place = [&] { return !response.empty() || replies_.tokens() >= kFreeTokens; };
  while ((counted_records() >= count_limit_ && takes_a_place()) ||
         bytes() + record.size() > byte_limit_) {
    forget_oldest(next_to_make_room(is_read ? record.size() : 0), now);
  }
  // Two for one clears expired keys away in time, without a stall after a long idle spell.
  for (ReplyQueue* queue : {&replies_, &reads_}) {
    for (int i = 0; i < 2 && has_any_expired(*queue, now); ++i) forget_oldest(*queue, now);
  }
  history_.expire(measured_for_judging(now), forgotten_.stamps());
  uuids_.expire(measured_for_judging(now), forgotten_.stamps());
  (is_read ? reads_ : replies_).append(record, response);
}

// The queue that has the oldest record, unless newer reads have filled half of the room behind a
// read. `new_read` is the size of one that is about to join those, or zero.
ReplyQueue& KeyTable::next_to_make_room(size_t new_read) {
  if (reads_.empty()) return replies_;
  if (replies_.empty() || reads_.oldest().answered <= replies_.oldest().answered) return reads_;
  const size_t newer_count = reads_.count() - (new_read > 0 ? 0 : 1);
  const size_t newer_bytes = reads_.bytes() - reads_.oldest().size() + new_read;
  return 2 * newer_count >= count_limit_ || 2 * newer_bytes >= byte_limit_ ? reads_ : replies_;
}

bool KeyTable::make_room_for_ordinary_key(VirtualTime now) {
  while (ordinary_keys() >= room()) {
    if (!forget_expired(now)) return false;
  }
  return true;
}

// The oldest run or record. False if none has expired.
bool KeyTable::forget_expired(VirtualTime now) {
  if (history_.expire(measured_for_judging(now), forgotten_.stamps())) return true;
  if (!has_any_expired(replies_, now)) return false;
  forget_oldest(replies_, now);
  return true;
}

bool KeyTable::is_token(const Key& key, ByteView response) {
  return response.empty() && key.name == name_of_token(key.name.low) && key.stamp == kNoStamp &&
         key.fingerprint <= kTurnsOfAToken;
}

bool KeyTable::renew_token(uint64_t token) {
  const auto position = position_of_token(token);
  if (position) replies_.set_turns(*position, kTurnsOfAToken);
  return position.has_value();
}

void KeyTable::add_token(uint64_t token, VirtualTime now) {
  TERCET_CHECK(!has_token(token));
  remember({.name = name_of_token(token), .fingerprint = kTurnsOfAToken}, now, {});
}

void KeyTable::prefetch(const Key& key) const {
  replies_.prefetch_for_append(key.name);
  history_.prefetch_for_find(key);
  if (counted_records() != count_limit_ || replies_.empty()) return;
  replies_.prefetch_for_drop();
  const Key& oldest = replies_.oldest().key;
  (goes_to_uuids(oldest) ? uuids_ : history_).prefetch_for_add(oldest);
}

void KeyTable::for_each(VirtualTime now, bool consuming,
                        const std::function<void(const Key&, Duration, Bytes)>& visit) const {
  for (const ReplyQueue* queue : {&replies_, &reads_}) {
    queue->for_each(
        [&](const Record& record, uint64_t position) {
          visit(record.key, age_of(record, now), queue->response_at(position));
          return true;
        },
        consuming);
  }
}

void KeyTable::for_each_run(
    VirtualTime now, const std::function<void(KeyHistory::Run, Bytes, RunKind)>& visit) const {
  for (const KeyHistory* history : {&history_, &uuids_}) {
    const RunKind of_uuids = history == &uuids_ ? RunKind::kUuids : RunKind::kUuidsOfFormat4;
    history->for_each([&](KeyHistory::Run run, Bytes fingerprints, bool only_uuids) {
      run.first_answered -= measured_for_judging(now);
      run.last_answered -= measured_for_judging(now);
      visit(std::move(run), std::move(fingerprints), only_uuids ? of_uuids : RunKind::kAnyKeys);
    });
  }
}

void KeyTable::inherit_run(const KeyHistory::Run& run, ByteView fingerprints, RunKind kind) {
  const bool has_room = uuids_.fit_beside(history_, forgotten_.stamps(), run.count);
  if (kind != RunKind::kUuids) {
    history_.import_run(run, fingerprints, kind != RunKind::kAnyKeys, forgotten_.stamps());
  } else if (has_room) {
    uuids_.import_run(run, fingerprints, /*only_uuids=*/true, forgotten_.stamps());
  } else {
    forgotten_.stamps().add_all(run.stamps);
  }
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

void KeyTable::inherit(Bytes seed, const ForgottenKeys::State& forgotten,
                       std::optional<Stamp> since) {
  inherited_seed_ = std::move(seed);
  inherited_since_ = since;
  forgotten_.add_all(forgotten);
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

void KeyTable::add_to_history(const Record& record) {
  StampSpans& stamps = forgotten_.stamps();
  const bool has_room = uuids_.fit_beside(history_, stamps, 1);
  if (!goes_to_uuids(record.key)) return history_.add(record.key, record.answered, stamps);
  has_room ? uuids_.add(record.key, record.answered, stamps) : stamps.add(record.key.stamp);
}

void KeyTable::forget_oldest(ReplyQueue& queue, VirtualTime now) {
  Record dropped = queue.oldest();
  queue.drop_oldest();
  // A stamp from a fast clock must not go into the history. It might still be ahead when its run is
  // dropped, and would then keep fresh keys out.
  const Key& key = dropped.key;
  const Duration true_age = clocks_.measured(now) - dropped.answered;
  const Stamp harmless = key.stamp == kNoStamp ? kNoStamp : stamp_at(now - true_age / 2);
  if (dropped.response_size > 0 && key.stamp <= harmless && !has_expired(dropped, now)) {
    add_to_history(dropped);
  } else if (key.stamp != kNoStamp) {
    forgotten_.add(key, harmless);
  }
  if (dropped.response_size > 0 || dropped.key.fingerprint == 0) return;
  --dropped.key.fingerprint;
  dropped.answered = clocks_.measured(now);
  queue.append(dropped, {});
}

}  // namespace tercet::replica
