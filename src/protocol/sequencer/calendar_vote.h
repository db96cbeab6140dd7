// What the date is, by the machines of one guest. The nodes of a machine read the same clock, and
// are wrong together, so each machine has one vote.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

#include "common/base/replication.h"
#include "common/base/time.h"

namespace tercet::protocol {

// Calendars are compared by what they show for one instant: the zero of the gateway's real time.
struct CalendarVote {
  struct Voter {
    std::string_view machine;
    std::optional<WallTime> calendar;  // Empty if the node has not been heard.
  };

  Voter gateway;
  absl::InlinedVector<Voter, kMostSeats> seats;

  // The time nearest to `current` that no majority of the machines finds too early or too late. So
  // a tie changes nothing, and a machine that has not been heard is content with `current`.
  WallTime outcome(WallTime current) const;
};

}  // namespace tercet::protocol
