// Stops the sealing of requests at the first sign that those already sealed will take long.
//
// The problem: a guest's requests are mostly cheap, so its AdmissionBudget takes thousands at once.
// Then 2,000 of 60 ms each come in half a second, and are all sealed before its queue has stood.
//
// But the first of their replies shows the price. From then on, new requests stay unsealed for as
// long as those that came behind it would take seconds, at the mean price of the replies since.
// They would only have waited in the guest's queue, and can now still be refused. After a lone dear
// request, the next few replies end that. It sees only replies that have been released.
#pragma once

#include "gateway/requests/pending_requests.h"

namespace tercet::gateway {

class DearBurst {
 public:
  bool holds_requests(RealTime now) const { return now < until_; }

  void on_reply(Duration work, VirtualTime made, RealTime now, const PendingRequests& pending) {
    if (!holds_requests(now)) {
      if (work < kDear) [[likely]]
        return;
      *this = {};
      began_ = made - work;
    }
    work_ += work;
    ++replies_;
    const auto waiting = static_cast<int64_t>(pending.count_waiting_since(began_));
    const bool is_long = waiting > kAlwaysTried && work_ / replies_ * waiting > kLongQueue;
    until_ = is_long ? now + kPatience : RealTime::min();
  }

 private:
  static constexpr Duration kDear = 10ms;
  static constexpr int64_t kAlwaysTried = 128;
  static constexpr Duration kLongQueue = 4s;
  static constexpr Duration kPatience = 1s;  // For the next reply.

  RealTime until_ = RealTime::min();
  VirtualTime began_;
  Duration work_{};
  int64_t replies_ = 0;
};

}  // namespace tercet::gateway
