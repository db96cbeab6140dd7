// A set of numbers that is kept as ranges, so that its size is that of its gaps.
#pragma once

#include <cstdint>
#include <iterator>
#include <map>

namespace tercet::gateway {

class NumberSet {
 public:
  bool contains(uint64_t number) const {
    const auto after = ranges_.upper_bound(number);
    return after != ranges_.begin() && number <= std::prev(after)->second;
  }

  void insert(uint64_t number) {
    if (contains(number)) return;
    uint64_t last = number;
    auto after = ranges_.upper_bound(number);
    if (after != ranges_.end() && after->first == number + 1) {
      last = after->second;
      after = ranges_.erase(after);
    }
    if (after != ranges_.begin() && std::prev(after)->second == number - 1) {
      std::prev(after)->second = last;
    } else {
      ranges_.emplace_hint(after, number, last);
    }
  }

  size_t ranges() const { return ranges_.size(); }

 private:
  std::map<uint64_t, uint64_t> ranges_;  // From the first number to the last.
};

}  // namespace tercet::gateway
