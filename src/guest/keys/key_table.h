// The answered idempotency keys and their responses, oldest first. When a response has to make
// room, its key goes on to the KeyHistory.
//
// An *ordinary* key is one that is no UUIDv7. Nothing shows its age, so it must be remembered for
// its whole lifetime, and the table and the history together take only as many as key_room.h says.
//
// The guest's callers' tokens are records too, with no response. When a token's turn comes to be
// forgotten, it goes to the back instead, until it has done so twice without being used. So it
// outlives the replies that it could open, and needs no bound of its own.
//
// Two kinds of key must not push others out, and so have queues of their own, within the same
// limits:
//  - Replies to siblings' reads, which no client asked to have kept. Where they take over half of
//    the room, they go first.
//  - In the history, UUIDv7s. They have the room that ordinary keys leave free.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "common/model/clock_setting.h"
#include "common/spec/spec.h"
#include "guest/keys/forgotten_keys.h"
#include "guest/keys/key.h"
#include "guest/keys/key_history.h"
#include "guest/keys/memories.h"
#include "guest/keys/reply_queue.h"

namespace tercet::replica {

class KeyTable {
 public:
  // The clocks as they stood when a batch was parked.
  struct Arrival {
    Index batch = 0;
    Duration measured{};
    Stamp stamp = kNoStamp;

    TERCET_FIELDS(batch, measured, stamp)
  };

  struct State {
    ReplyQueue::State replies;
    KeyHistory::State history;
    ForgottenKeys::State forgotten;
    std::optional<ClockSetting> clocks;  // Empty for a new guest.
    Bytes inherited_seed;                // Empty unless the guest was restored: see KeyHasher.
    std::optional<Stamp> restored_at;    // By the first calendar to be voted.
    std::vector<Arrival> arrivals;
    Since<Format::kFifth, ReplyQueue::State> reads;
    Since<Format::kFifth, KeyHistory::State> uuids;
    Since<Format::kSixth, std::optional<Stamp>> inherited_since;  // See KeyJudge::keys_since().

    size_t memory_in_use() const;
    size_t history_in_use() const;

    TERCET_FIELDS(replies, history, forgotten, clocks, inherited_seed, restored_at, arrivals, reads,
                  uuids, inherited_since)
  };

  enum class Finding : uint8_t { kNew, kUsed, kTooOld, kTooNew, kNoRoom };
  struct Remembered {
    Key key;
    const ReplyQueue* queue = nullptr;
    uint64_t position = 0;
  };
  enum class RunKind : uint8_t { kAnyKeys, kUuidsOfFormat4, kUuids };

  // Whether for_each() gave this for a token, and not for a reply.
  static bool is_token(const Key& key, ByteView response);

  // The capacity that its memory needs.
  static size_t memory_for(const GuestSpec& spec);

  // `memories` must outlive the table, and hold the pages that go with `state`.
  // `format` is the state's.
  KeyTable(const GuestSpec& spec, Format format, const Memories& memories, State state);
  State state() const;
  void raise_format(Format format) { history_.raise_format(format); }

  void set_clocks(const ClockSetting& clocks);

  Stamp stamp_at(VirtualTime time) const;

  // A request that is parked is judged as of when it came, however long it waits. So no key grows
  // older than it was then, until the guest has come to a later batch.
  void note_parked(Index batch, VirtualTime now);
  void come_to(Index batch) {
    while (!arrivals_.empty() && arrivals_.front().batch < batch) arrivals_.pop_front();
  }

  // Before the lifetime is raised, so that may_have_forgotten() goes by the shortest one.
  void note_expired_keys(VirtualTime now);
  Duration lifetime() const { return lifetime_; }
  // Its memories must have the capacity for them. What lower limits leave no room for is forgotten
  // and freed at once, since placement counts only what the limits allow.
  void set_limits(const GuestSpec& spec, VirtualTime now);

  // For kUsed, `first` becomes the try that was answered. It says kNew of any key that this guest
  // cannot have answered, whatever its age.
  Finding find(const Key& key, VirtualTime now, Remembered& first) const;
  // Requires: the table has not changed since find().
  static Bytes reply_of(const Remembered& first) {
    return first.queue->response_at(first.position);
  }
  // The encoded reply under this key's name, if that had another fingerprint and is not large.
  std::optional<Bytes> reply_to_another_request(const Key& key, VirtualTime now) const;
  // Zero if it has none.
  size_t size_of_large_reply(const Key& key) const {
    return replies_.has_large_reply() || reads_.has_large_reply() ? find_large_reply(key) : 0;
  }
  // Whether this very key is known to have been answered, and not just one as old.
  bool has(const Key& key, VirtualTime now) const;
  // What the age of such a key makes of it, if it has come from a client just now.
  Finding judge_age(const Key& key, VirtualTime now) const;
  // Whether an ordinary key that it lacks may have been used at that time, by another calendar.
  bool may_have_forgotten(Stamp first_use, VirtualTime now) const;
  // Whether a fork's original may have taken a key whose age does not show that: an ordinary one,
  // or a UUIDv7 from a fast clock.
  bool may_be_of_its_original(const Key& key, VirtualTime now) const;
  // Forgets the oldest keys as the limits demand.
  void remember(const Key& key, VirtualTime now, ByteView response);

  // Forgets expired keys, if that is needed. False if there is still no room for another.
  bool make_room_for_ordinary_key(VirtualTime now);
  // Whether one still fits whose client has brought few. It leaves half of the reserve below.
  bool has_spare_room() const {
    return ordinary_keys() < room() + std::min(room() / 4, KeyHistory::kReserve / 2);
  }
  // Whether one that cannot be refused still fits.
  bool has_reserve() const { return ordinary_keys() < room() + KeyHistory::kReserve; }
  // Those of requests that were open or kept as the reserve ran out come on top of it.
  bool has_room_for_all_admitted() const {
    return ordinary_keys() < room() + 2 * KeyHistory::kReserve && history_.fits_in_memory();
  }
  // For ordinary keys, under its own limits or those of an upgrade.
  size_t room() const { return count_limit_ + history_.room(); }
  size_t room(const Revision& next) const {
    return size_t{next.key_limit} + history_.room(next.key_history);
  }
  size_t ordinary_keys() const { return replies_.ordinary_keys() + history_.ordinary_keys(); }
  // Of the room for them, and 100 at most.
  uint8_t fill_percent() const { return std::min<size_t>(100 * ordinary_keys() / room(), 100); }

  // A token is given as KeyHasher::of_token().
  bool has_token(uint64_t token) const { return position_of_token(token).has_value(); }
  // False if it is not here.
  bool renew_token(uint64_t token);
  void add_token(uint64_t token, VirtualTime now);

  // Asks the processor for the lines that finding and remembering this key will touch.
  void prefetch(const Key& key) const;
  bool is_on_disk() const { return history_.cold() != nullptr; }
  void prefetch_from_disk(std::span<const Digest> names) const {
    history_.prefetch_from_disk(names);
  }
  void add_to(memory::WorkingSet::Builder& set) const { replies_.add_to(set); }

  // Each queue's oldest first, each with its age and its response. `consuming` frees each record's
  // memory once it has been visited, and leaves the table of no further use.
  void for_each(VirtualTime now, bool consuming,
                const std::function<void(const Key&, Duration, Bytes)>& visit) const;
  // The history's runs, oldest first, with their times counted from `now`.
  void for_each_run(VirtualTime now,
                    const std::function<void(KeyHistory::Run, Bytes, RunKind)>& visit) const;
  // With its times counted from `now`. Empty unless is_on_disk().
  std::optional<ColdKeys::State> export_cold(VirtualTime now) const;

  // These three take from the guest that this one is restored from. Runs come before any
  // remember(), and the table is then good only for its state().
  void inherit_run(const KeyHistory::Run& run, ByteView fingerprints, RunKind kind);
  void inherit_cold(ColdKeys::State state) { history_.import_cold(std::move(state)); }
  const Bytes& inherited_seed() const { return inherited_seed_; }
  // If it was restored as a fork, and so refuses every older key.
  std::optional<Stamp> forked_at() const { return knows_its_past_ ? std::nullopt : restored_at_; }
  std::optional<Stamp> inherited_since() const { return inherited_since_; }
  void inherit(Bytes seed, const ForgottenKeys::State& forgotten, std::optional<Stamp> since);

 private:
  using Record = ReplyQueue::Record;

  static constexpr char kTurnsOfAToken = 2;
  // So many take no reply's place.
  static constexpr size_t kFreeTokens = 256;

  static Digest name_of_token(uint64_t token) { return {token, 0}; }
  std::optional<uint64_t> position_of_token(uint64_t token) const {
    return replies_.tokens() == 0 ? std::nullopt : replies_.find(name_of_token(token));
  }
  size_t counted_records() const {
    return replies_.count() - std::min(replies_.tokens(), kFreeTokens) + reads_.count();
  }
  size_t bytes() const { return replies_.bytes() + reads_.bytes(); }
  std::optional<Record> find_record(const Digest& name, Remembered& found) const;
  KeyHistory::Finding find_in_history(const Key& key, VirtualTime now) const;
  size_t find_large_reply(const Key& key) const;
  bool goes_to_uuids(const Key& key) const { return key.stamp != kNoStamp; }
  Duration measured_for_judging(VirtualTime now) const;
  Duration age_of(const Record& record, VirtualTime now) const;
  bool has_expired(const Record& record, VirtualTime now) const;
  bool has_any_expired(const ReplyQueue& queue, VirtualTime now) const {
    return !queue.empty() && has_expired(queue.oldest(), now);
  }
  bool predates_restore(Stamp stamp, VirtualTime now) const;
  bool forget_expired(VirtualTime now);
  ReplyQueue& next_to_make_room(size_t new_read);
  void add_to_history(const Record& record);
  void forget_oldest(ReplyQueue& queue, VirtualTime now);

  ClockSetting clocks_;
  Duration lifetime_;
  size_t count_limit_;
  size_t byte_limit_;

  ReplyQueue replies_;
  ReplyQueue reads_;
  KeyHistory history_;
  KeyHistory uuids_;
  ForgottenKeys forgotten_;
  Bytes inherited_seed_;
  std::optional<Stamp> inherited_since_;
  std::optional<Stamp> restored_at_;
  bool knows_its_past_;  // Then no key that it lacks has led to a call.
  std::deque<Arrival> arrivals_;
};

}  // namespace tercet::replica
