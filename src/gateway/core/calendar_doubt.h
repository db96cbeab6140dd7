// When a gateway must not let its guest's calendar judge a key.
//
// The hosts' votes rest on monotonic clocks, which may have drifted apart in a long sleep, and are
// right again only after a round trip. So when the gateway's own calendar parts from the voted one,
// either may be wrong. For a few seconds, a UUIDv7 that is fresh by the first and would be refused
// by the second is to be sent again. The gateway's calendar never gets a key accepted.
#pragma once

#include <algorithm>

#include "common/exchange/key_stamp.h"
#include "protocol/sequencer/timekeeper.h"

namespace tercet::gateway {

class CalendarDoubt {
 public:
  // Both calendars are as of `now`. False if no key is in doubt.
  bool compare(WallTime own, WallTime voted, RealTime now) {
    constexpr Duration kTolerance = protocol::Timekeeper::kTolerance;
    own_ = own.time_since_epoch() / 1ms;
    voted_ = voted.time_since_epoch() / 1ms;
    if (abs(own - voted - gap_) > kTolerance) {
      gap_ = own - voted;
      until_ = now + kToVoteAgain;
    }
    return now < until_ && abs(own - voted) > kTolerance;
  }

  bool covers(ByteView key, Duration key_lifetime) const {
    const Stamp stamp = stamp_of(key);
    const auto is_near = [stamp](Stamp calendar, Duration behind) {
      return stamp >= calendar - behind / 1ms && stamp <= calendar + kMaxClockLead / 1ms;
    };
    return stamp != kNoStamp && is_near(own_, std::min(key_lifetime, kMaxClockLead)) &&
           !is_near(voted_, key_lifetime);
  }

 private:
  // By then each host has answered a ping, or has lost its link and with that its vote.
  static constexpr Duration kToVoteAgain = 5s;

  Stamp own_ = 0;
  Stamp voted_ = 0;
  Duration gap_{};  // When it last changed.
  RealTime until_ = RealTime::min();
};

}  // namespace tercet::gateway
