#include "controller/policy/standby_policy.h"

#include <algorithm>

#include "controller/policy/host_ranking.h"

namespace tercet::controller {
namespace {

bool sits_on(const Guest& guest, const HostId& host) {
  return std::ranges::count(guest.assignment().seats, host, &Member::host) != 0;
}

// The modules must fit in the memory that the host's replicas leave. And of two guests that lose
// the same host, the placement rule lets only one go to any other.
bool can_stand_by(const Observation& seen, const Guest& guest, const HostId& seat,
                  const placement::Fleet::Host& host, const StandbyDuties& duties) {
  uint64_t bytes = guest.record.spec.program_size;
  size_t count = 1;
  if (const auto found = duties.find(host.id); found != duties.end()) {
    for (const GuestId id : found->second) {
      const Guest* other = seen.find(id);
      if (!other || other == &guest) continue;
      if (sits_on(*other, seat)) return false;
      bytes += other->record.spec.program_size;
      ++count;
    }
  }
  return count <= host.capacity->slots &&
         host.has_memory({.memory_mib = static_cast<uint32_t>(bytes >> 20)});
}

}  // namespace

bool needs_standbys(const Guest& guest) {
  const GuestSpec& spec = guest.record.spec;
  return spec.program_size >= kSmallestProgramWithStandbys && spec.timing.seats() == kSeats;
}

std::vector<HostId> choose_standbys(const Observation& seen, const Guest& guest,
                                    const StandbyDuties& duties) {
  std::vector<HostId> chosen;
  for (const Member& seat : guest.assignment().seats) {
    placement::Replacement replacement = seen.replacing(guest, seat.host);
    for (const HostId& host : chosen) replacement.prepared.push_back(*seen.fleet.find(host));
    const auto rank = [&](placement::Place place) -> placement::Penalty {
      if (!can_stand_by(seen, guest, seat.host, seen.fleet.host(place), duties)) return {};
      return rank_host(seen, guest, replacement, true, place);
    };
    const auto place = choose_best_learner(seen.fleet, replacement, rank);
    if (place && std::ranges::count(chosen, seen.fleet.host(*place).id) == 0) {
      chosen.push_back(seen.fleet.host(*place).id);
    }
  }
  return chosen;
}

}  // namespace tercet::controller
