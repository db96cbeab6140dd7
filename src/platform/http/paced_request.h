// What one request has had of Server::Pace, in either version of HTTP.
#pragma once

#include <utility>

#include "platform/http/server.h"

namespace tercet::http {

class PacedRequest {
 public:
  bool is_large() const { return charged_ > 0; }
  // `size` is the least that the request is now known to have.
  bool owes_for(size_t size) const { return size > charged_ + Server::kUnpacedBytes; }
  size_t charge(size_t size) { return size - std::exchange(charged_, size); }

  // Whether it is to wait for the turn of what was just charged.
  bool waits_for(RealTime turn, RealTime now) {
    if (turn <= now || charged_ <= keeps_turn_until_) return false;
    keeps_turn_until_ = charged_ * kGrowthInATurn;
    waited_ += turn - now;
    return true;
  }

  // That time is the server's, and not the client's.
  Duration waited() const { return waited_; }

 private:
  // A body of no stated length is charged read by read. It would never end if each read went to the
  // back of the line.
  static constexpr size_t kGrowthInATurn = 4;

  size_t charged_ = 0;
  size_t keeps_turn_until_ = 0;
  Duration waited_{};
};

}  // namespace tercet::http
