// The replies that a server writes to other requests, while it is at work on the one it read last.
//
// The problem: a crash can be undone only if no reply has left since the bad request was read. But
// a handler may yield, as any in Go does for a garbage collection, and another then answers.
//
// So such replies are withheld for that request's *turn*: from its first read until the server
// waits, reads another, or does anything else that cannot be undone. If it crashes before that,
// they are dropped, and the server writes them again once it has been taken back.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::replica {

class WithheldReplies {
 public:
  // For a server that computes on.
  static constexpr Duration kLongest = 100ms;

  struct Withheld {
    uint64_t request = 0;
    Bytes response;
    VirtualTime until;

    TERCET_FIELDS(request, response, until)
  };

  bool is_in_turn() const { return is_in_turn_; }
  void begin_turn() { is_in_turn_ = true; }
  void end_turn() { is_in_turn_ = false; }

  bool empty() const { return replies_.empty(); }
  bool has_room_for(size_t bytes) const {
    for (const Withheld& each : replies_) bytes += each.response.size();
    return replies_.size() < kMaxReplies && bytes <= kMaxBytes;
  }
  void add(uint64_t request, Bytes response, VirtualTime now) {
    replies_.push_back({request, std::move(response), now + kLongest});
  }

  // Unless it is empty.
  VirtualTime until() const { return replies_.front().until; }
  Withheld take_first() {
    Withheld first = std::move(replies_.front());
    replies_.erase(replies_.begin());
    return first;
  }

  // The server has had none of that time.
  void on_skip(Duration skipped) {
    for (Withheld& each : replies_) each.until += skipped;
  }
  // For a successor, whose virtual time begins at this one.
  void count_from(VirtualTime origin) {
    for (Withheld& each : replies_) each.until = VirtualTime(std::max(0ns, each.until - origin));
  }

  TERCET_FIELDS(is_in_turn_, replies_)

 private:
  static constexpr size_t kMaxReplies = 512;
  static constexpr size_t kMaxBytes = 2 << 20;

  bool is_in_turn_ = false;
  std::vector<Withheld> replies_;
};

}  // namespace tercet::replica
