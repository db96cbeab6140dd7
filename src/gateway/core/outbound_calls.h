// One guest's calls to the outside, in one epoch: which are still to be placed, and the results
// that wait to be sealed.
//
// A call is placed once in each epoch that finds it open, and never once its result is in the log.
// The seats offer only calls whose result their replicas have not been given. That leaves the
// results that are logged but not yet delivered, which are read from the adopted log.
#pragma once

#include <deque>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "gateway/core/number_set.h"
#include "gateway/core/options.h"
#include "protocol/sequencer/cadence.h"

namespace tercet::gateway {

class OutboundCalls {
 public:
  // Encoded inputs, back to back.
  struct Results {
    Bytes inputs;
    size_t count = 0;
  };

  // `spec` and `options` must outlive it. `on_result` is called when a result begins to wait.
  OutboundCalls(const GuestSpec& spec, const GatewayOptions& options, Loop& loop, Task on_result);

  // A batch that an earlier epoch sealed.
  void note_logged(ByteView inputs);
  // Whether copies of this call are still to be voted on.
  bool awaits(uint64_t number) const { return !settled_.contains(number); }
  void note_voted(uint64_t number) { settled_.insert(number); }
  // When a voted call is due to leave.
  void place(uint64_t number, ByteView encoded_call);

  protocol::Cadence::Waiting waiting() const;
  // The oldest, and no more than one batch should carry.
  Results take_results();

 private:
  void add_result(uint64_t number, const Response& response);

  const GuestSpec& spec_;
  const GatewayOptions& options_;
  Loop& loop_;
  const Task on_result_;

  // Voted in this epoch, or answered in the log. Calls are numbered in order, and every gap borders
  // on a call that is open, or was when the adopted log begins. A replica bounds those.
  NumberSet settled_;
  std::deque<Bytes> results_;  // At most one for each open call.
  RealTime results_since_;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
