// The answered idempotency keys and their responses, oldest first. When a response has to make
// room, its key goes on to the KeyHistory.
//
// An *ordinary* key is one that is no UUIDv7. Nothing shows its age, so it must be remembered for
// its whole lifetime, and the table and the history together take only key_limit + key_history of
// them.
//
// The guest's callers' tokens are records too, with no response. When a token's turn comes to be
// forgotten, it goes to the back instead, until it has done so twice without being used. So it
// outlives the replies that it could open, and needs no bound of its own.
//
// The records are replicated state. The index over them is not: it is written all over, which would
// make every delta as large as the table, so it is rebuilt after a restore instead.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "common/model/clock_setting.h"
#include "common/spec/spec.h"
#include "guest/keys/byte_queue.h"
#include "guest/keys/forgotten_keys.h"
#include "guest/keys/key.h"
#include "guest/keys/key_history.h"
#include "guest/keys/key_index.h"
#include "guest/keys/memories.h"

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
    ByteQueue::State records;
    uint64_t count = 0;
    KeyHistory::State history;
    ForgottenKeys::State forgotten;
    std::optional<ClockSetting> clocks;  // Empty for a new guest.
    Bytes inherited_seed;                // Empty unless the guest was restored: see KeyHasher.
    std::optional<Stamp> restored_at;    // By the first calendar to be voted.
    std::vector<Arrival> arrivals;

    TERCET_FIELDS(records, count, history, forgotten, clocks, inherited_seed, restored_at, arrivals)
  };

  enum class Finding : uint8_t { kNew, kUsed, kTooOld, kTooNew, kNoRoom };
  struct Remembered {
    Key key;
    uint64_t position = 0;
  };

  // Whether for_each() gave this for a token, and not for a reply.
  static bool is_token(const Key& key, ByteView response);

  // The capacity that its memory needs.
  static size_t memory_for(const GuestSpec& spec);

  // `memories` must outlive the table, and hold the pages that go with `state`.
  KeyTable(const GuestSpec& spec, Format format, const Memories& memories, State state);
  State state() const {
    return {
        records_.state(), count_,          history_.state(), forgotten_.state(),
        clocks_,          inherited_seed_, restored_at_,     {arrivals_.begin(), arrivals_.end()}};
  }

  void set_format(Format format) { history_.set_format(format); }
  void set_clocks(const ClockSetting& clocks);

  Stamp stamp_at(VirtualTime time) const;

  // A request that is parked is judged as of when it came, however long it waits. So no key grows
  // older than it was then, until the guest has come to a later batch.
  void note_parked(Index batch, VirtualTime now);
  void come_to(Index batch) {
    while (!arrivals_.empty() && arrivals_.front().batch < batch) arrivals_.pop_front();
  }

  // Its memories must have the capacity for them. What lower limits leave no room for is forgotten
  // and freed at once, since placement counts only what the limits allow.
  void set_limits(const GuestSpec& spec, VirtualTime now);

  // For kUsed, `first` becomes the try that was answered. It says kNew of any key that this guest
  // cannot have answered, whatever its age.
  Finding find(const Key& key, VirtualTime now, Remembered& first) const;
  // Requires: the table has not changed since find().
  Bytes reply_of(const Remembered& first) const;
  // Zero if it has none.
  size_t size_of_large_reply(const Key& key) const {
    return large_records_ > 0 ? find_large_reply(key) : 0;
  }
  // Whether this very key is known to have been answered, and not just one as old.
  bool has(const Key& key, VirtualTime now) const;
  // What the age of such a key makes of it, if it has come from a client just now.
  Finding judge_age(const Key& key, VirtualTime now) const;
  // Whether a fork's original may have taken a key whose age does not show that: an ordinary one,
  // or a UUIDv7 from a fast clock.
  bool may_be_of_its_original(const Key& key, VirtualTime now) const;
  // Forgets the oldest keys as the limits demand.
  void remember(const Key& key, VirtualTime now, ByteView response);

  // Forgets expired keys, if that is needed. False if there is still no room for another.
  bool make_room_for_ordinary_key(VirtualTime now);
  // Whether one that cannot be refused still fits.
  bool has_reserve() const { return ordinary_keys() < ordinary_limit_ + KeyHistory::kReserve; }
  // Those of requests that were open or kept as the reserve ran out come on top of it.
  bool has_room_for_all_admitted() const {
    return ordinary_keys() < ordinary_limit_ + 2 * KeyHistory::kReserve;
  }
  size_t ordinary_keys() const { return ordinary_records_ + history_.ordinary_keys(); }
  // Of the room for them, and 100 at most.
  uint8_t fill_percent() const {
    return std::min<size_t>(100 * ordinary_keys() / ordinary_limit_, 100);
  }

  // A token is given as KeyHasher::of_token().
  bool has_token(uint64_t token) const { return place_of_token(token).has_value(); }
  // False if it is not here.
  bool renew_token(uint64_t token);
  void add_token(uint64_t token, VirtualTime now);

  // Asks the processor for the lines that finding and remembering this key will touch.
  void prefetch(const Key& key) const;
  bool is_on_disk() const { return history_.cold() != nullptr; }
  void prefetch_from_disk(const Key& key) const { history_.prefetch_from_disk(key); }
  void add_to(memory::WorkingSet::Builder& set) const { records_.add_to(set); }

  // Of so many replies at most.
  std::vector<uint64_t> oldest_credentials(size_t most) const;
  // Oldest first, each with its age and its response. `consuming` frees each record's memory once
  // it has been visited, and leaves the table of no further use.
  void for_each(VirtualTime now, bool consuming,
                const std::function<void(const Key&, Duration, Bytes)>& visit) const;
  // The history's runs, oldest first, with their times counted from `now`.
  void for_each_run(VirtualTime now,
                    const std::function<void(KeyHistory::Run, Bytes, bool)>& visit) const;
  // With its times counted from `now`. Empty unless keeps_keys_on_disk().
  std::optional<ColdKeys::State> export_cold(VirtualTime now) const;

  // These three take from the guest that this one is restored from. Runs come before any
  // remember(), and the table is then good only for its state().
  void inherit_run(const KeyHistory::Run& run, ByteView fingerprints, bool only_uuids) {
    history_.import_run(run, fingerprints, only_uuids, forgotten_.stamps());
  }
  void inherit_cold(ColdKeys::State state) { history_.import_cold(std::move(state)); }
  const Bytes& inherited_seed() const { return inherited_seed_; }
  // If it was restored as a fork, and so refuses every older key.
  std::optional<Stamp> forked_at() const { return knows_its_past_ ? std::nullopt : restored_at_; }
  void inherit(Bytes seed, const ForgottenKeys::State& forgotten);

 private:
  // In paged memory, followed by the response.
  struct Record {
    Key key;
    Duration answered;  // See ClockSetting::measured().
    uint64_t response_size;
  };

  // A token's record has its remaining turns as its `fingerprint`.
  static constexpr char kTurnsOfAToken = 2;
  // So many take no reply's place.
  static constexpr size_t kFreeTokens = 256;

  static Digest name_of_token(uint64_t token) { return {token, 0}; }
  std::optional<KeyIndex::Place> place_of_token(uint64_t token) const {
    return token_records_ == 0 ? std::nullopt : place_of(name_of_token(token));
  }
  size_t counted_records() const { return count_ - std::min(token_records_, kFreeTokens); }
  void count_in(const Record& record, int change);
  void append(const Record& record, ByteView response);
  Digest scatter(const Digest& name) const;
  uint64_t position_of(KeyIndex::Place place) const;
  std::optional<KeyIndex::Place> place_of(const Digest& name) const;
  void index(const Digest& name, uint64_t position);
  void index_all();
  size_t find_large_reply(const Key& key) const;
  Record record_at(uint64_t position) const;
  Duration measured_for_judging(VirtualTime now) const;
  Duration age_of(const Record& record, VirtualTime now) const;
  bool has_expired(const Record& record, VirtualTime now) const;
  bool predates_restore(Stamp stamp, VirtualTime now) const;
  bool forget_expired(VirtualTime now);
  void forget_oldest(VirtualTime now);

  ClockSetting clocks_;
  Duration lifetime_;
  size_t count_limit_;
  size_t byte_limit_;
  size_t ordinary_limit_;

  ByteQueue records_;
  uint64_t count_;
  size_t ordinary_records_ = 0;
  size_t token_records_ = 0;
  size_t large_records_ = 0;
  KeyHistory history_;
  ForgottenKeys forgotten_;
  Record oldest_{};  // A copy, unless the table is empty. Every request looks at its age.
  KeyIndex index_;
  Digest index_secret_;
  Bytes inherited_seed_;
  std::optional<Stamp> restored_at_;
  bool knows_its_past_;  // Then no key that it lacks has led to a call.
  std::deque<Arrival> arrivals_;
};

}  // namespace tercet::replica
