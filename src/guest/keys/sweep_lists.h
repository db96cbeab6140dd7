// For ColdKeys: which of the history's keys fall in each partition. Keys are numbered as they come,
// and each is linked to an earlier one of its partition, in four bytes. It is no part of the state.
//
// Each link that is followed misses the caches. So a partition has several chains, whose misses
// overlap.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

namespace tercet::replica {

class SweepLists {
 public:
  // The number of the next key to add.
  uint64_t end() const { return begin_ + gaps_.size(); }

  void add(uint16_t partition) {
    if (heads_.empty()) heads_.resize(UINT16_MAX + 1);
    const uint64_t after = end() + 1;
    const uint64_t before = std::exchange(heads_[partition][after % kChains], after);
    gaps_.push_back(before > begin_ ? after - before : 0);
  }

  void forget_before(uint64_t number) {
    if (number <= begin_) return;
    gaps_.erase(gaps_.begin(), gaps_.begin() + std::min<size_t>(number - begin_, gaps_.size()));
    begin_ = number;
  }

  // Whether it has any from `first` on.
  bool has_any(uint16_t partition, uint64_t first) const {
    return !heads_.empty() && std::ranges::max(heads_[partition]) > std::max(first, begin_);
  }
  // In no order. Requires: has_any().
  std::vector<uint64_t> keys_of(uint16_t partition, uint64_t first) const {
    first = std::max(first, begin_);
    std::vector<uint64_t> numbers;
    for (Heads heads = heads_[partition]; std::ranges::max(heads) > first;) {
      for (uint64_t& after : heads) {
        if (after <= first) continue;
        numbers.push_back(after - 1);
        const uint32_t gap = gaps_[after - 1 - begin_];
        after = gap == 0 ? 0 : after - gap;
      }
    }
    return numbers;
  }

 private:
  static constexpr size_t kChains = 4;
  // For each chain, one more than its newest key's number.
  using Heads = std::array<uint64_t, kChains>;

  uint64_t begin_ = 0;
  std::deque<uint32_t> gaps_;  // Back to the next key of the same chain. Zero for none.
  std::vector<Heads> heads_;   // By partition.
};

}  // namespace tercet::replica
