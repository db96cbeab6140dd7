// How often a guest's inputs are sealed: on every tick while it is busy, and less often while it is
// quiet. A batch costs the same frames and syncs however little it holds, and most guests are
// quiet.
//
// It follows the guest's own arrivals and nothing else, so no host can move it.
#pragma once

#include "model/spec.h"

namespace tercet::protocol {

class Cadence {
 public:
  explicit Cadence(const Timing& timing);

  // The rest speaks of the last time given here.
  void advance(RealTime now);
  void count_input() { ++inputs_; }

  // A turn is a tick on which inputs are sealed.
  RealTime last_turn() const;
  RealTime first_turn_from(RealTime time) const;

  // From a turn to its anchor. It is longer for a quiet guest, whose decisions wait for its next
  // turn, and whose outputs for the one after: its hosts then wake on its turns alone.
  Duration delay() const { return busy_ ? delay_ : quiet_delay_; }
  // Of an entry that is sealed now, by the gateway's clock. It never decreases.
  RealTime anchor() const;

 private:
  Duration period() const { return busy_ ? tick_ : quiet_tick_; }

  Duration tick_;
  Duration quiet_tick_;
  Duration delay_;
  Duration quiet_delay_;

  RealTime now_;
  RealTime window_;  // When the present count began.
  size_t inputs_ = 0;
  bool busy_ = false;
  // A guest that becomes busy has no turn until its anchors have passed the quiet ones.
  RealTime first_turn_ = RealTime::min();
};

}  // namespace tercet::protocol
