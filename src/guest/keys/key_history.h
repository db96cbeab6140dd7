// Recognises the keys whose replies the key table has had to drop before their time, so that a late
// repeat is refused and not carried out again. A guest that has room for all its replies has none.
//
// A key is kept as a fingerprint: 80 bits of its name, which is a keyed hash. Among 5,000,000 of
// those, a fresh key is taken for an old one with a chance of 5 * 10^6 / 2^80, or 4 in 10^18.
//
// The fingerprints are replicated state, in a queue: a checkpoint hashes and writes only the ten
// bytes that each key has added. They are dated, and dropped, in runs of many at once. So a key may
// outstay the limits by one run, which is 1/128 of either. The index over them is written all over,
// so it is no part of the state, and is rebuilt with the replica.
//
// Only UUIDv7s are dropped to make room, since their stamps still refuse their repeats. They must
// then be at the queue's front, so they have a history of their own: see KeyTable. Format 4 may
// have left some at the front of the other.
//
// Where the guest has more room than memory for them, ordinary keys go on from here to ColdKeys.
// That begins when the memory is nearly full, so a guest that never fills it has no page on disk.
//
// Format 3 put both kinds into one run, and did not record which key was which. So its runs are
// kept for their whole lifetime, as ordinary keys are.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "common/base/format_rules.h"
#include "common/spec/key_room.h"
#include "guest/keys/byte_queue.h"
#include "guest/keys/cold_keys.h"
#include "guest/keys/fifo_index.h"
#include "guest/keys/stamp_spans.h"

namespace tercet::replica {

class KeyHistory {
 public:
  static constexpr size_t kFingerprintSize = 10;
  // Ordinary keys beyond the limit, for requests that had their 202 before the gateway knew that
  // the guest was nearly full. A gateway lets fewer than this wait for a guest.
  static constexpr size_t kReserve = 1 << 20;

  // Keys that were answered one after another.
  struct Run {
    uint32_t count = 0;
    Duration first_answered{};  // See ClockSetting::measured().
    Duration last_answered{};
    StampSpans stamps;  // Of those that are UUIDv7.

    TERCET_FIELDS(count, first_answered, last_answered, stamps)
  };
  struct State {
    ByteQueue::State fingerprints;
    std::vector<Run> runs;  // Oldest first.
    Stamp newest_stamp = kNoStamp;
    Since<Format::kFourth, uint32_t> uuid_runs;  // So many of the oldest hold only UUIDv7s.
    Since<Format::kFourth, std::optional<ColdKeys::State>> cold;
    Since<Format::kSixth, uint32_t> round;  // ColdKeys::round(), or zero for the usual one.

    TERCET_FIELDS(fingerprints, runs, newest_stamp, uuid_runs, cold, round)
  };

  enum class Finding : uint8_t { kUnknown, kExpired, kKnown };

  // The capacity that its memory needs.
  static size_t memory_for(const GuestSpec& spec);

  // The memories must outlive it, and hold the pages that go with `state`. If there is an
  // `of_ordinary_keys`, this one is for UUIDv7s, and shares `memory` with that.
  // `format` is the state's.
  KeyHistory(const GuestSpec& spec, Format format, memory::PagedMemory& memory,
             memory::PagedMemory& of_cold_pages, State state,
             KeyHistory* of_ordinary_keys = nullptr);
  State state() const {
    return {fingerprints_.state(),
            runs_,
            newest_stamp_,
            {uuid_runs_},
            {cold_ ? std::optional(cold_->state()) : std::nullopt},
            {cold_ && cold_->round() != ColdKeys::kUsualRound ? cold_->round() : 0}};
  }
  void raise_format(Format format) { format_ = format; }

  // For ordinary keys, under that --key-history or else its own.
  uint32_t room(uint32_t key_history) const {
    return format_rules::grows_key_room(format_) ? key_room(key_history) : key_history;
  }
  uint32_t room() const { return room(key_history_); }
  // False if a backup has brought so many that the next sweep might not fit beside them.
  bool fits_in_memory() const {
    return !may_use_disk() || protected_keys_ + ColdKeys::kUsualRound < most_protected();
  }

  // Those that take up the guest's room. Keys of unknown kind have a reserve of their own, so a
  // guest whose history format 3 filled with UUIDv7s can still take ordinary keys.
  size_t ordinary_keys() const {
    return protected_keys_ - std::min(mixed_keys_, kReserve) + (cold_ ? cold_->count() : 0);
  }
  // Null until it first uses the disk.
  const ColdKeys* cold() const { return cold_.get(); }
  // From a backup, before any run.
  void import_cold(ColdKeys::State state);

  // These four drop the oldest runs as the limits demand, and add their stamps to `forgotten`.
  // Its memory must have the capacity for the new limits.
  void set_limits(const GuestSpec& spec, StampSpans& forgotten);
  void add(const Key& key, Duration answered, StampSpans& forgotten);
  // From a backup. It leaves the index out, so nothing may be searched until the next add().
  void import_run(const Run& run, ByteView fingerprints, bool only_uuids, StampSpans& forgotten);
  // Of one run at most. False if none has expired.
  bool expire(Duration now, StampSpans& forgotten) {
    if (cold_ && cold_->expire_run(now - lifetime_)) return true;
    if (runs_.empty() || !has_expired(runs_.front(), now)) return false;
    drop_oldest(runs_.front().count, forgotten);
    return true;
  }

  // Drops the oldest UUIDv7s of either, until both together are within the limit, with room for
  // `more`. False if ordinary keys leave none.
  bool fit_beside(KeyHistory& of_ordinary_keys, StampSpans& forgotten, size_t more = 0);

  Finding find(const Key& key, Duration now) const {
    const Finding finding = may_hold(key) ? search(key, now) : Finding::kUnknown;
    return cold_ && finding != Finding::kKnown && is_known_on_disk(key, now) ? Finding::kKnown
                                                                             : finding;
  }
  // Oldest first, each with its fingerprints, and whether those are known to be only UUIDv7s'.
  void for_each(const std::function<void(const Run&, Bytes, bool)>& visit) const;

  // These ask the processor for the lines that find() and add() will touch.
  void prefetch_for_find(const Key& key) const {
    if (may_hold(key)) index_.prefetch(scatter(fingerprint_of(key)));
  }
  void prefetch_for_add(const Key& key) const;
  // And this asks the disk. Requires: cold().
  void prefetch_from_disk(std::span<const Digest> names) const;

 private:
  using Fingerprint = std::array<char, kFingerprintSize>;

  static Fingerprint fingerprint_of(const Key& key);
  // A fresh UUIDv7 is newer than all that are here, and so costs no search.
  bool may_hold(const Key& key) const { return !runs_.empty() && key.stamp <= newest_stamp_; }
  Finding search(const Key& key, Duration now) const;
  bool is_known_on_disk(const Key& key, Duration now) const;
  bool may_use_disk() const {
    return cold_ || (!is_for_uuids_ && format_rules::grows_key_room(format_) && room() > limit_);
  }
  void open_cold(ColdKeys::State state, uint32_t round = 0);
  ColdKeys::Gathered gathered() const;
  uint32_t longest_round() const;
  void begin_sweep();
  void pace_sweep();
  void sweep(Duration now, StampSpans& forgotten);
  uint64_t scatter(const Fingerprint& fingerprint) const;
  // Keys are numbered in the order in which they came.
  FifoIndex::Window window() const {
    return {fingerprints_.begin() / kFingerprintSize, fingerprints_.end() / kFingerprintSize};
  }
  Fingerprint fingerprint_at(uint64_t number) const;
  const Run& run_of(uint64_t number) const;
  bool has_expired(const Run& run, Duration now) const {
    return now - run.last_answered >= lifetime_;
  }
  void recount();
  size_t full_index_size() const;
  size_t most_protected() const;
  void make_room(size_t count, StampSpans& forgotten);
  // From the oldest run.
  void drop_oldest(uint32_t count, StampSpans& forgotten);
  void index(const Fingerprint& fingerprint, uint64_t number);
  void prepare_full_index();
  void rebuild_index();
  void drop_index() {
    index_ = {};
    next_index_ = {};
  }

  const bool is_for_uuids_;
  Format format_;
  uint32_t key_history_;
  uint32_t limit_;          // In memory.
  uint32_t replies_limit_;  // The key table's. All of its keys may come here too.
  uint32_t uuid_runs_;
  size_t protected_keys_ = 0;  // In all later runs. None of them is dropped to make room.
  size_t mixed_keys_ = 0;      // Of those, the ones in runs that have stamps.
  Duration lifetime_;
  std::unique_ptr<ColdKeys> cold_;
  ByteQueue fingerprints_;
  std::vector<Run> runs_;
  Stamp newest_stamp_;
  FifoIndex index_;
  FifoIndex next_index_;  // Empty, and of the full size. See prepare_full_index().
  Digest index_secret_;
  memory::PagedMemory& of_cold_pages_;
};

}  // namespace tercet::replica
