// A host's end of one gateway's link.
#pragma once

#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "protocol/core/frame.h"
#include "protocol/follower/link_clock.h"

namespace tercet::host {

class GatewayLink {
 public:
  GatewayLink(Loop& loop, Link& link, uint64_t& frames_sent)
      : loop_(loop), link_(link), frames_sent_(frames_sent) {}

  protocol::LinkClock& clock() { return clock_; }

  void send(GuestId guest, protocol::Session session, const protocol::ToSequencer& message) {
    frame_.add(guest, session, message);
    if (frame_.full()) send_frame();
  }
  void flush() {
    if (!frame_.empty()) send_frame();
  }
  // Even an empty one, which answers a ping.
  void send_frame() {
    ++frames_sent_;
    const Duration now = loop_.now().time_since_epoch();
    const bool echoes = frame_.empty() || now >= next_echo_at_;
    if (echoes) next_echo_at_ = now + kEchoPeriod;
    link_.send(frame_.finish({.sent_at = now,
                              .echo = echoes ? clock_.echo() : std::nullopt,
                              .calendar = loop_.wall_time() - (now + clock_.lead())}));
  }

 private:
  static constexpr Duration kEchoPeriod = 200ms;

  Loop& loop_;
  Link& link_;
  uint64_t& frames_sent_;
  protocol::LinkClock clock_;
  protocol::FrameWriter frame_;
  Duration next_echo_at_{};
};

}  // namespace tercet::host
