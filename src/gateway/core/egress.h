// Holds one guest's voted outputs and its acknowledgements until the schedule lets them leave.
#pragma once

#include <deque>
#include <functional>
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
    // A reply that was not kept has an empty payload.
    std::function<void(const Output&)> release;
    // Acknowledges the batches that have an anchor before this.
    std::function<void(VirtualTime)> acknowledge_before;
    Task on_done;
  };

  Egress(const GuestSpec& spec, Loop& loop, protocol::Sequencer& sequencer,
         const PendingRequests& pending, Handler handler);

  void hold(Output output);
  // Call it whenever something may have become due sooner.
  void set_timer();
  bool is_empty() const { return held_.empty(); }

 private:
  void overflow_at(VirtualTime step);
  void keep(Output output);
  // The latest step whose place has come.
  VirtualTime tick_at(RealTime now);
  VirtualTime oldest_held() const;
  protocol::ReleaseGate::Watermarks acknowledgements() const;
  void on_timer();

  const Duration tick_;
  const Duration phase_;  // Of its deadlines, after the start of a step.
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
};

}  // namespace tercet::gateway
