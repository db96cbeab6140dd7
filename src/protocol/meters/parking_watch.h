// Says when the batches that wait for a third seat are to be parked, and when recalled.
//
// The problem: a batch may yet be delivered at its anchor, so no replica runs past one that is
// undecided. While a seat is down nothing is decided. So one request would stop the guest's timers,
// and the replies that it is working on, until a third replica is back.
//
// A *parked* batch is saved, but has no time. Replicas keep it in their state, out of the guest's
// sight, and run on. Once three seats can propose, an entry *recalls* all that is parked. That
// entry is a batch like any other, and the guest gets the parked inputs at its median.
//
// For example, a host dies at 0 s, with no spare. A request is sealed at 0.3 s, and is parked at
// 0.9 s. One that comes at 5 s is parked by its own entry. The host is back at 60 s, and both are
// delivered then. To the guest and to its Schedule, that is one very late median.
//
// Parking is put off while a failover may still end in time. The guest sees nothing of such a
// failover, since its batches keep their anchors, and one host's short absence must not move those.
//
// The result of a call is never parked, or the guest's own timeout for that call would run out. Its
// batch recalls what is parked, and the guest stops there until a third seat has proposed.
// A webhook's result is parked like a request, since the program does not wait for it.
#pragma once

#include <optional>

#include "protocol/core/limits.h"

namespace tercet::protocol {

class ParkingWatch {
 public:
  struct Seats {
    bool lack_a_third = false;  // Two can save, and nothing can be decided.
    bool third_is_on_its_way = false;
    // The third has replayed all that it was meant to, and the guest is far ahead again. It may
    // never catch up unless the guest stops for it.
    bool third_is_outrun = false;
  };

  void observe(const Seats& seats, RealTime now) {
    seats_ = seats;
    const bool runs_on = seats.lack_a_third && !seats.third_is_outrun;
    since_ = runs_on ? std::optional(since_.value_or(now)) : std::nullopt;
  }

  // From when on undecided batches are to be parked, if the seats stay as they are.
  std::optional<RealTime> parks_from() const {
    if (!since_) return std::nullopt;
    return *since_ + (seats_.third_is_on_its_way ? kMaxGap : kForAReplacementToBegin);
  }
  bool must_stop_for_the_third() const { return seats_.third_is_outrun; }

 private:
  // Long enough for a new controller to be elected. The outputs that have waited leave at the try
  // after a second.
  static constexpr Duration kForAReplacementToBegin = 900ms;

  Seats seats_;
  std::optional<RealTime> since_;
};

}  // namespace tercet::protocol
