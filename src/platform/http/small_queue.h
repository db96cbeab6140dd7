// A queue that mostly holds one item, which then lies inside it. A std::deque would walk through
// fresh memory, and allocate every few items.
#pragma once

#include <absl/container/inlined_vector.h>

namespace tercet::http {

template <class T>
class SmallQueue {
 public:
  bool empty() const { return items_.empty(); }
  size_t size() const { return items_.size() - gone_; }
  T& operator[](size_t place) { return items_[gone_ + place]; }
  T& front() { return items_[gone_]; }
  T& back() { return items_.back(); }

  void push_back(T item) { items_.push_back(std::move(item)); }
  void pop_front() {
    if (++gone_ < size()) return;
    // Unlike erase(), clear() frees what a long queue had allocated.
    size() == 0 ? items_.clear() : void(items_.erase(items_.begin(), items_.begin() + gone_));
    gone_ = 0;
  }

 private:
  absl::InlinedVector<T, 1> items_;
  size_t gone_ = 0;  // From the start of `items_`.
};

}  // namespace tercet::http
