#include "protocol/sequencer/calendar_vote.h"

#include <algorithm>

namespace tercet::protocol {
namespace {

// The vote is taken for every entry, so it allocates nothing.
using Times = absl::InlinedVector<WallTime, kMostSeats + 1>;

// An even number of times has two medians, and anything between them is as good.
WallTime median_nearest(WallTime current, Times& times) {
  if (times.empty()) return current;
  std::ranges::sort(times);
  return std::clamp(current, times[(times.size() - 1) / 2], times[times.size() / 2]);
}

WallTime vote_of(std::string_view machine, const CalendarVote& vote, WallTime current) {
  Times readings;
  for (const CalendarVote::Voter& seat : vote.seats) {
    if (seat.machine == machine && seat.calendar) readings.push_back(*seat.calendar);
  }
  // Beside a host, the gateway would only read the same clock again.
  if (readings.empty() && vote.gateway.machine == machine && vote.gateway.calendar) {
    return *vote.gateway.calendar;
  }
  return median_nearest(current, readings);
}

}  // namespace

WallTime CalendarVote::outcome(WallTime current) const {
  Times votes{vote_of(gateway.machine, *this, current)};
  for (const Voter& seat : seats) {
    const bool is_first_there = &*std::ranges::find(seats, seat.machine, &Voter::machine) == &seat;
    if (is_first_there && seat.machine != gateway.machine) {
      votes.push_back(vote_of(seat.machine, *this, current));
    }
  }
  return median_nearest(current, votes);
}

}  // namespace tercet::protocol
