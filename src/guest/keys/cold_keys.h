// The older part of a history of idempotency keys that is too long for memory: a hash table in cold
// pages. A day at 1,000 a second is 86 million keys, and 1.1 GiB.
//
// To find a key takes one page at most. To add one at once would rewrite a page, and a node above
// it, for 12 bytes. So keys first gather in the KeyHistory, and a sweep takes them from there: it
// rewrites each of 65,536 partitions in turn, with all of its own that have gathered. The sweep is
// driven by the count of keys. If a round takes 4 million, each key writes 300 bytes of that table.
//
// A partition has up to 32 pages, which divide the range of its fingerprints evenly. It has as few
// as will hold them, so the table grows with its keys. Expired keys go when the sweep passes.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/base/time.h"
#include "guest/keys/page_filter.h"
#include "guest/keys/sweep_lists.h"
#include "guest/memory/paged_memory.h"

namespace tercet::replica {

class ColdKeys {
 public:
  using Fingerprint = std::array<char, 10>;

  static constexpr uint32_t kPartitions = 1 << 16;
  // In keys: the only length of a round in format 5.
  static constexpr uint32_t kUsualRound = 1 << 21;
  // A sweep that is begun at least one key ahead for each so many in the history causes no stall.
  static constexpr uint32_t kPreparedPerKey = 128;
  // In instructions, for each ordinary key, whether or not this host has to read a page for it.
  static constexpr uint64_t kCost = 8'300;
  static constexpr uint64_t kCostInFormat5 = 33'000;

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
    // The history numbers its keys. The sweep begins when it has had so many.
    std::optional<uint64_t> swept_since;

    TERCET_FIELDS(runs, clock_lead, swept_since)
  };

  // The ordinary keys that are in the history, by their numbers.
  struct Gathered {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::function<Fingerprint(uint64_t)> fingerprint;
    std::function<Duration(uint64_t)> answered;
  };

  // `memory` owns the cold pages, and must outlive it. `round` is the last round().
  ColdKeys(memory::PagedMemory& memory, State state, uint32_t round);

  const State& state() const { return state_; }
  size_t count() const { return count_; }
  // How many keys the sweep takes to go round.
  uint32_t round() const { return round_; }

  // When it was last answered, rounded up. It may have expired.
  std::optional<Duration> find(const Fingerprint& fingerprint) const;
  // Asks the processor for their filters, and the disk for the pages that may hold them.
  void prefetch(std::span<const Fingerprint> fingerprints) const;

  // Its first round takes all that the history has, and begins once that has had `since` keys.
  void begin_sweep(uint64_t since, uint32_t round);
  // After each key, once the sweep has been begun. Those that were answered by `expired` go.
  void step(const Gathered& gathered, Duration expired);
  // Does ahead of time some work that step() would otherwise do all at once.
  void prepare(const Gathered& gathered, size_t most_keys = SIZE_MAX);
  // The history has had `end` keys. The table then has every ordinary one before this number.
  uint64_t holds_before(uint64_t end) const { return has_gone_round(end) ? end - round_ : 0; }
  bool has_gone_round(uint64_t end) const {
    return end >= state_.swept_since.value_or(end) + round_;
  }

  // The history has let these go.
  void add_run(const Run& run, Duration lifetime);
  // False if the oldest has not expired.
  bool expire_run(Duration expired);

 private:
  struct Entry;
  struct KeyPage;
  static constexpr Duration kEarliest = 24h * 3700;

  uint32_t page_count(uint32_t partition) const;
  // The place in its partition of the first page that may hold it. Empty if none can.
  std::optional<uint32_t> place_for(const Fingerprint& fingerprint) const;
  KeyPage read_page(uint32_t partition, uint32_t place) const;
  void note_page(uint32_t partition, uint32_t place, const KeyPage& page) const;
  void merge(uint32_t partition, std::vector<Entry> entries, Duration expired);
  void write_partition(uint32_t partition, const std::vector<Entry>& entries);
  uint32_t seconds_of(Duration time) const;
  Duration time_of(uint32_t seconds) const;

  memory::PagedMemory* memory_;
  State state_;
  uint32_t round_;
  size_t count_ = 0;
  SweepLists lists_;
  // By partition and place, as far as pages have been seen.
  mutable std::vector<std::vector<PageFilter>> filters_;
};

}  // namespace tercet::replica
