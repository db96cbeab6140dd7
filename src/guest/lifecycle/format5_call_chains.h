// Lets an old program that drains end its chains of calls, but not run a job for ever.
//
// The problem: a program replies 202, authorises and then captures, so its later calls must leave.
// But a job that begins a payout on each result looks the same, and the new program runs it too.
//
// So once the old program has no request and no work that is known of, each chain gets four more
// links. A further call is given a number but never leaves, as if the program had ended just before
// it.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/fields.h"

namespace tercet::replica {

class CallChains {
 public:
  static constexpr uint8_t kMostLinks = 4;

  void on_result(uint64_t call) {
    const auto found = std::ranges::lower_bound(links_, call, {}, &Link::call);
    const bool is_link = found != links_.end() && found->call == call;
    depth_ = is_link ? found->depth : 0;
    deepest_ = std::max(deepest_, depth_);
    if (is_link) links_.erase(found);
  }
  // What a timeout begins may belong to any chain.
  void on_timeout() { depth_ = deepest_; }
  // The calls so far were made beside work, or for it.
  void forget_links() {
    links_.clear();
    depth_ = deepest_ = 0;
  }

  bool has_reached_limit() const {
    return deepest_ == kMostLinks ||
           std::ranges::find(links_, kMostLinks, &Link::depth) != links_.end();
  }
  bool may_go_on() const { return depth_ < kMostLinks; }
  void add_link(uint64_t call) { links_.push_back({call, static_cast<uint8_t>(depth_ + 1)}); }
  void add_unsent(uint64_t call) { unsent_.push_back(call); }
  const std::vector<uint64_t>& unsent() const { return unsent_; }

  TERCET_FIELDS(links_, unsent_, depth_, deepest_)

 private:
  struct Link {
    uint64_t call = 0;
    uint8_t depth = 0;

    TERCET_FIELDS(call, depth)
  };

  std::vector<Link> links_;  // Those that are open, in ascending order.
  std::vector<uint64_t> unsent_;
  uint8_t depth_ = 0;  // Of the link whose result the program is handling.
  uint8_t deepest_ = 0;
};

}  // namespace tercet::replica
