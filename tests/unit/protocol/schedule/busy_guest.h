// A guest that makes one output in every step, behind a gate that is asked as a gateway would.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "protocol/schedule/release_gate.h"
#include "support/times.h"

namespace tercet::protocol {

class BusyGuest {
 public:
  // By which judging the second copy of a step's output is in: at the step itself if it meets its
  // deadline. Later steps are in no sooner.
  using Arrival = std::function<VirtualTime(VirtualTime step)>;

  explicit BusyGuest(const Timing& timing) : budget(timing, {}), timing_(timing) {}

  void run_for(Duration span, const Arrival& arrival) {
    for (const VirtualTime end = now + span; now < end; now += timing_.tick) {
      while (arrival(settled_) <= now) settled_ += timing_.tick;
      const ReleaseGate::Watermarks watermarks{settled_, unreleased_};
      if (gate.next_try(now - timing_.tick, watermarks) > now) continue;
      const VirtualTime due = gate.advance(now, watermarks);
      EXPECT_LE(due, settled_) << "only what is in may leave";
      for (; unreleased_ < due; unreleased_ += timing_.tick) waits[unreleased_] = now - unreleased_;
    }
  }
  Duration last_wait() const { return waits.rbegin()->second; }

  VirtualTime now;
  SlipBudget budget;
  std::map<VirtualTime, Duration> waits;  // Of each step, beyond its deadline.

 private:
  const Timing timing_;
  VirtualTime settled_;
  VirtualTime unreleased_;

 public:
  ReleaseGate gate{timing_, budget, SlipKind::kLateStep};
};

inline BusyGuest::Arrival late_by(Duration delay) {
  return [=](VirtualTime step) { return step + delay; };
}

inline BusyGuest::Arrival stalling(VirtualTime from, Duration span) {
  return [=](VirtualTime step) { return step < from ? step : std::max(step, from + span); };
}

}  // namespace tercet::protocol
