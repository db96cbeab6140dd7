// Which of a guest's seats need replacing, and how badly.
#pragma once

#include "controller/policy/observation.h"

namespace tercet::controller {

// Least first.
enum class Need {
  kNone,
  kLate,  // See ReplicaReport::late. While it stays, one neighbour on another host decides slips.
  kPlanned,  // Its host is draining, or shares a machine with another seat, or a zone with all.
  kSlow,
  kStuck,    // It is being rebuilt in place, and gets nowhere.
  kSilent,   // It does not keep up, and the controller misses its host's heartbeat too.
  kAwaited,  // The same, and a second seat is late, so that inputs already wait for this one.
             // A seat whose disk hangs is this too, if its guest is paused, and is slow if not.
  kDown,
};

struct SeatNeed {
  HostId seat;
  Need need = Need::kNone;

  // Its guest is paused, or is about to be.
  bool is_urgent() const { return need >= Need::kStuck; }
  bool operator==(const SeatNeed&) const = default;
};

SeatNeed need_of(const Observation& seen, const Guest& guest, const HostId& seat);
SeatNeed neediest_seat(const Observation& seen, const Guest& guest);

// The most that placement may do for it: a seat that is down may be vacated.
placement::Replacement last_resort(const Observation& seen, const Guest& guest,
                                   const SeatNeed& wanted);

}  // namespace tercet::controller
