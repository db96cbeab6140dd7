// Finds the lowest empty slot of a table, without searching all of it each time.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

namespace tercet::files {

// It follows from its table, and so is not saved. A new one suits any table.
class FreeSlots {
 public:
  // From `first` on. It may be the one past the table's end.
  template <class T>
  size_t lowest(const std::vector<std::optional<T>>& table, size_t first = 0) {
    const auto is_taken = [&](size_t slot) {
      return slot < first || (slot < table.size() && table[slot]);
    };
    while (!freed_.empty() && is_taken(*freed_.begin())) freed_.erase(freed_.begin());
    if (!freed_.empty()) return *freed_.begin();
    while (is_taken(searched_)) ++searched_;
    return searched_;
  }
  void on_freed(size_t slot) {
    if (slot < searched_) freed_.insert(slot);
  }

 private:
  size_t searched_ = 0;
  std::set<size_t> freed_;  // Has every empty slot before that, and some that were filled again.
};

}  // namespace tercet::files
