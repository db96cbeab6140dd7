// Bounds the memory that the results of one guest's calls take on a gateway.
//
// A guest chooses how much it fetches: 256 calls of a few bytes each can bring in 256 MiB. So large
// responses are read only while there is room for them. The rest wait in their servers' sockets.
// A small one is always read, but while the room is full its call keeps its place in CallTurns.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "common/base/check.h"
#include "common/exchange/large_body.h"
#include "common/runtime/loop.h"

namespace tercet::gateway {

class ResponseRoom {
 public:
  // The room is a second of the guest's allowance.
  void allow(uint32_t bandwidth_mib) { mib_ = std::max(bandwidth_mib, kLeastMib); }

  size_t used() const { return used_; }
  // How much of its response a call may have had read.
  size_t room_of(uint64_t call) const {
    return large_.contains(call) ? kMaxLargeBody : being_read_.count(call) * kMaxBody;
  }

  // A call's first wait is for room for kMaxBody, and its second for kMaxLargeBody.
  void await(uint64_t call, Task read_on) {
    if (large_.contains(call)) return read_on();
    (being_read_.contains(call) ? awaiting_large_ : awaiting_)[call] = std::move(read_on);
    admit();
  }
  // The call has ended, and its result takes so many bytes until release().
  void occupy(uint64_t call, size_t bytes) {
    used_ += bytes;
    awaiting_.erase(call);
    awaiting_large_.erase(call);
    large_.erase(call);
    being_read_.erase(call);
    admit();
  }
  void release(size_t bytes) {
    TERCET_CHECK(bytes <= used_);
    used_ -= bytes;
    admit();
    if (!is_full()) stop_waiting();
  }

  bool is_full() const { return used_ >= size_t{mib_} << 20; }
  // Requires is_full(). `task` is called once that is over, or by stop_waiting().
  void when_not_full(Task task) { when_not_full_.push_back(std::move(task)); }
  void stop_waiting() {
    for (const Task& task : std::exchange(when_not_full_, {})) task();
  }

 private:
  // So that a few slow servers cannot take all of it.
  static constexpr uint32_t kLeastMib = 8;
  static constexpr size_t kMostLarge = 2;

  void admit() {
    while (!awaiting_large_.empty() && large_.size() < kMostLarge && used_ < size_t{mib_} << 20) {
      const auto oldest = awaiting_large_.extract(awaiting_large_.begin());
      large_.insert(oldest.key());
      oldest.mapped()();
    }
    while (!awaiting_.empty() && used_ + being_read_.size() * kMaxBody < size_t{mib_} << 20) {
      const auto oldest = awaiting_.extract(awaiting_.begin());
      being_read_.insert(oldest.key());
      oldest.mapped()();
    }
  }

  uint32_t mib_ = kLeastMib;
  size_t used_ = 0;
  std::map<uint64_t, Task> awaiting_;
  std::vector<Task> when_not_full_;
  std::set<uint64_t> being_read_;  // Each counts as kMaxBody.
  // These two are of calls that are being read.
  std::map<uint64_t, Task> awaiting_large_;
  std::set<uint64_t> large_;
};

}  // namespace tercet::gateway
