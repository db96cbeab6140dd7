#include "protocol/sequencer/calendar_vote.h"

#include <algorithm>
#include <map>

namespace tercet::protocol {
namespace {

// An even number of times has two medians, and anything between them is as good.
WallTime median_nearest(WallTime current, std::vector<WallTime>& times) {
  if (times.empty()) return current;
  std::ranges::sort(times);
  return std::clamp(current, times[(times.size() - 1) / 2], times[times.size() / 2]);
}

}  // namespace

WallTime CalendarVote::outcome(WallTime current) const {
  std::map<std::string_view, std::vector<WallTime>> machines;
  for (const Voter& seat : seats) {
    std::vector<WallTime>& readings = machines[seat.machine];
    if (seat.calendar) readings.push_back(*seat.calendar);
  }
  // Beside a host, the gateway would only read the same clock again.
  std::vector<WallTime>& own = machines[gateway.machine];
  if (own.empty() && gateway.calendar) own.push_back(*gateway.calendar);

  std::vector<WallTime> votes;
  for (auto& [machine, readings] : machines) votes.push_back(median_nearest(current, readings));
  return median_nearest(current, votes);
}

}  // namespace tercet::protocol
