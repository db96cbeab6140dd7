// The older part of a history of idempotency keys that is too long for memory: a hash table in cold
// pages. A day at 5,000 a second is 432 million keys.
//
// To find a key takes one page. To add one at once would rewrite a page, and a node above it, for
// 12 bytes. So keys first gather in the KeyHistory, and a sweep takes them from there: after every
// 32 keys, the next of 65,536 partitions is rewritten with all of its own that have gathered. That
// is under one page for each key, and those lie side by side.
//
// A partition has up to 32 pages, which divide the range of its fingerprints evenly. It has as few
// as will hold them, so the table grows with its keys. Expired keys go when the sweep passes.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/base/time.h"
#include "guest/memory/paged_memory.h"

namespace tercet::replica {

class ColdKeys {
 public:
  using Fingerprint = std::array<char, 10>;

  static constexpr uint32_t kPartitions = 1 << 16;
  static constexpr uint64_t kKeysPerStep = 32;
  static constexpr uint64_t kKeysPerSweep = kPartitions * kKeysPerStep;
  // In instructions, for each ordinary key. A batch's pages are read together.
  static constexpr uint64_t kCost = 33'000;

  // Of keys that only the table has.
  struct Run {
    uint32_t count = 0;
    Duration first_answered{};
    Duration last_answered{};

    TERCET_FIELDS(count, first_answered, last_answered)
  };

  struct State {
    std::vector<Run> runs;  // Oldest first.
    // The table's clock, less the guest's. A restore sets the guest's back to zero.
    Duration clock_lead{};
    // The history numbers its keys. The sweep began when it had had so many.
    std::optional<uint64_t> swept_since;

    TERCET_FIELDS(runs, clock_lead, swept_since)
  };

  // A key that is still in the history, by its number. Empty if it has been dropped.
  using Lookup = std::function<std::optional<std::pair<Fingerprint, Duration>>(uint64_t number)>;

  // `memory` owns the cold pages, and must outlive it.
  ColdKeys(memory::PagedMemory& memory, State state);

  const State& state() const { return state_; }
  size_t count() const { return count_; }

  // When it was last answered, rounded up. It may have expired.
  std::optional<Duration> find(const Fingerprint& fingerprint) const;
  void prefetch(const Fingerprint& fingerprint) const;

  // In the next three, the history has had `end` keys.
  // For each ordinary key just before it is added, and first for all that the history has.
  void note(const Fingerprint& fingerprint, uint64_t number, uint64_t end);
  // Before keys are noted that have come with no step().
  void restart_sweep() { state_.swept_since.reset(); }
  // After each key. Those that were answered by `expired` are dropped.
  void step(uint64_t end, Duration expired, const Lookup& lookup);
  // The table has every key before this number that was noted.
  uint64_t holds_before(uint64_t end) const;

  // The history has let these go.
  void add_run(const Run& run, Duration lifetime);
  // False if the oldest has not expired.
  bool expire_run(Duration expired);

 private:
  struct Entry;
  static constexpr Duration kEarliest = 24h * 3700;

  uint32_t page_count(uint32_t partition) const;
  // Empty if its partition has none.
  std::optional<uint32_t> page_for(const Fingerprint& fingerprint) const;
  std::vector<Entry> read_partition(uint32_t partition) const;
  void write_partition(uint32_t partition, const std::vector<Entry>& entries);
  uint32_t seconds_of(Duration time) const;
  Duration time_of(uint32_t seconds) const;

  memory::PagedMemory* memory_;
  State state_;
  size_t count_ = 0;
  // For each partition, the low bits of the numbers of the keys that await the sweep.
  std::vector<std::vector<uint32_t>> gathered_;
};

}  // namespace tercet::replica
