// A gateway's links to hosts. Each is opened when first needed, carries one frame for all that was
// said since the last, and is closed when its host is silent or it is no longer needed.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "gateway/core/counters.h"
#include "gateway/core/frame_dater.h"
#include "protocol/core/frame.h"

namespace tercet::gateway {

class HostLinks {
 public:
  struct Handler {
    std::function<void(const HostId&, protocol::Addressed<protocol::ToSequencer>, RealTime now)>
        on_message;
    // Every session on that link is over. It `was_reset` if the host had answered on it, and the
    // gateway did not close it.
    std::function<void(const Member&, bool was_reset)> on_lost;
    // The host has left a ping unanswered for half a second.
    std::function<void(const Member&)> on_doubted;
    // See GatewayOptions::on_unreached.
    std::function<void(std::vector<HostId>)> on_unreached;
  };

  HostLinks(Loop& loop, Network& network, Handler handler);

  // Counts the guests that need the link to each host.
  void retain(const Member& member) { ++users_[member]; }
  void let_go(const Member& member);

  void send(const Member& to, GuestId guest, protocol::Session session,
            const protocol::ToFollower& message);
  // Sends the frames that have gathered.
  void flush();
  // Pings a host, which no guest need have. True if it has been heard since the last such ping.
  bool probe(const Member& member);

  // As of its last frame: see FrameHeader. Empty if it has sent none on this link.
  std::optional<WallTime> calendar_of(const Member& member) const;

  const GatewayCounters& counters() const { return counters_; }

 private:
  struct Channel {
    Member member;
    std::unique_ptr<Link> link;
    protocol::FrameWriter frame;
    std::optional<Duration> echo;
    FrameDater dater;
    std::optional<WallTime> calendar;
    unsigned silent_sweeps = 0;
    unsigned kept_for_sweeps = 0;  // For a probe.
    bool was_heard = false;        // Since the last one.
    bool awaits_answer = false;
    bool is_far = false;           // By its last round trip.
    unsigned untimely_checks = 0;  // In a row, at which either held.
  };

  Channel& channel_to(const Member& member);
  void send_frame(Channel& channel);
  void on_frame(Channel& channel, const SharedBytes& frame);
  void close(Channel& channel, bool was_reset = false);
  void sweep();
  void check_reach();

  Loop& loop_;
  Network& network_;
  Handler handler_;
  std::map<Member, Channel> channels_;
  std::map<Member, size_t> users_;
  std::vector<Channel*> unflushed_;
  std::unique_ptr<Timer> sweeper_;
  std::unique_ptr<Timer> reach_timer_;
  GatewayCounters counters_;
};

}  // namespace tercet::gateway
