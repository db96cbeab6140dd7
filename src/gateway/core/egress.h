// Holds one guest's voted outputs and its acknowledgements until the schedule lets them leave.
//
// The gates are judged at the deadline itself, so that guests of one timing share a wake-up. What
// passes is handed on with the instant at which it is to leave: the guest's place after that.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "common/runtime/loop.h"
#include "gateway/core/pending_requests.h"
#include "gateway/core/release_places.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::gateway {

class Egress {
 public:
  // Beyond this, log lines and replies are not kept. The clients are told to ask again.
  static constexpr size_t kMaxHeldBytes = 64 << 20;

  struct Handler {
    // A reply that was not kept has an empty payload. A call comes here only when it is to leave.
    std::function<void(const Output&, RealTime leave_at)> release;
    // Acknowledges the batches that have an anchor before this.
    std::function<void(VirtualTime, RealTime leave_at)> acknowledge_before;
    Task on_done;
  };

  Egress(const GuestSpec& spec, Loop& loop, protocol::Sequencer& sequencer,
         const PendingRequests& pending, Handler handler);

  void hold(Output output);
  // Call it whenever something may have become due sooner.
  void set_timer();
  // After the schedule has heard of a tick.
  void on_tick(RealTime now);
  // The entry of this tick has just been sent to the hosts.
  void on_sent(RealTime tick, RealTime now);
  bool is_empty() const { return held_.empty() && calls_.empty(); }

 private:
  // The judging of a tick waits for the hosts' sockets to be read.
  struct Reading {
    VirtualTime tick;
    RealTime until;
    unsigned turns = 0;
  };

  void overflow_at(VirtualTime step);
  void keep(Output output);
  // When the gates are to be judged on this tick.
  RealTime instant_of(VirtualTime tick) const;
  // The latest tick on which the gates are due to be judged.
  VirtualTime tick_at(RealTime now) const;
  VirtualTime oldest_held() const;
  protocol::ReleaseGate::Watermarks acknowledgements() const;
  // None, while it waits.
  std::optional<VirtualTime> tick_to_judge(RealTime now);
  void on_timer();
  void release_calls();

  const Duration tick_;
  const Duration phase_;  // Of its deadlines, after the start of a step.
  const Duration deadline_;
  ReleasePlaces places_;
  Loop& loop_;
  protocol::Sequencer& sequencer_;
  const PendingRequests& pending_;
  const Handler handler_;

  std::deque<Output> held_;  // In the order in which they were made.
  size_t held_bytes_ = 0;
  VirtualTime overflows_until_;
  const std::unique_ptr<Timer> timer_;
  std::optional<VirtualTime> timer_set_for_;
  std::map<VirtualTime, RealTime> postponed_;  // Ticks, and until when.
  std::optional<Reading> reading_;

  std::deque<std::pair<RealTime, Output>> calls_;  // They have passed, and wait for their place.
  const std::unique_ptr<Timer> call_timer_;
};

}  // namespace tercet::gateway
