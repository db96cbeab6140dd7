#include "controller/commands/drawn_seats.h"

#include <algorithm>

#include "controller/placement/small_cluster.h"
#include "controller/placement/triples.h"
#include "controller/policy/host_ranking.h"

namespace tercet::controller {

std::optional<DrawnSeats> draw_seats(const Observation& seen, const Tenant& tenant,
                                     const placement::Start& start, const DrawnSeats& earlier,
                                     const std::set<placement::Place>& others) {
  using Places = std::vector<placement::Place>;
  const placement::TenantCost costs(seen.fleet, start.tenant);
  const auto cost = [&](const Places& seats) {
    return seats.size() == kSeats ? cost_of(costs, {seats[0], seats[1], seats[2]})
                                  : costs.of_host(seats.front());
  };
  const auto are_sound = [&](const Places& seats, unsigned most_cost) {
    return cost(seats) <= most_cost && std::ranges::all_of(seats, [&](placement::Place place) {
             return seen.health.suspicion(place, tenant, seen.now) == Health::Suspicion::kNone;
           });
  };

  if (seen.fleet.members() > placement::SmallCluster::kMaxHosts) {
    if (check_seats(seen.fleet, start, earlier.places) &&
        are_sound(earlier.places, earlier.tenant_cost)) {
      return earlier;
    }
    // Beyond half, only the fuller hosts would be left.
    if (!others.empty() && 2 * others.size() < seen.fleet.vacancies().size()) {
      const auto apart = find_first_seats(
          seen, tenant, start, [&](placement::Place place) { return others.contains(place); });
      if (apart && are_sound(*apart, 0)) return DrawnSeats{*apart};
    }
  }
  const auto seats = find_first_seats(seen, tenant, start);
  return seats ? std::optional(DrawnSeats{*seats, cost(*seats)}) : std::nullopt;
}

}  // namespace tercet::controller
