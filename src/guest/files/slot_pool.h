// Hands out the lowest free slot of a table. So its choice follows from the table's content alone,
// and a replica that has rebuilt its pool chooses as one that never had to.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

namespace tercet::files {

class SlotPool {
 public:
  size_t used() const { return end_ - free_.size(); }

  uint32_t take() {
    if (free_.empty()) return end_++;
    const uint32_t slot = free_.top();
    free_.pop();
    return slot;
  }
  void give_back(uint32_t slot) { free_.push(slot); }

  // For rebuilding. Slots must come in ascending order.
  void mark_used(uint32_t slot) {
    while (end_ < slot) free_.push(end_++);
    ++end_;
  }

 private:
  uint32_t end_ = 0;
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> free_;
};

}  // namespace tercet::files
