#include "controller/policy/heat_policy.h"

#include <algorithm>

#include "controller/policy/host_ranking.h"
#include "controller/policy/replacement_policy.h"

namespace tercet::controller {
namespace {

using placement::Place;

constexpr double kWarm = 0.6;
constexpr double kHot = 0.85;
// A host that is given a replica must be this cool, or it would be the next to give one up.
constexpr double kCool = kHot / 2;

double heat_of(const Observation& seen, Place place) {
  return seen.health.load_of(seen.fleet.host(place).id).heat;
}

// A guest that has a host to itself would have no more room on another. A standby has no seat to
// hand over and holds up nobody: if it cannot keep up, standby_policy.h replaces it.
const Guest* guest_to_move(const Observation& seen, const placement::Fleet::Host& host) {
  const GuestId busiest = seen.health.load_of(host.id).busiest;
  if (host.guests.size() < 2 || std::ranges::count(host.guests, busiest) == 0) return nullptr;
  const Guest& guest = seen.guests.at(busiest);
  const bool has_seat = std::ranges::count(guest.assignment().seats, host.id, &Member::host) > 0;
  const bool movable = has_seat && guest.is(GuestState::kServing) && is_at_rest(seen, guest, {}) &&
                       !guest.is_where_the_operator_put_it();
  return movable ? &guest : nullptr;
}

}  // namespace

std::vector<Place> find_warm_hosts(const Observation& seen) {
  std::vector<Place> warm;
  for (Place place = 0; place < seen.fleet.hosts().size(); ++place) {
    if (seen.fleet.host(place).open && heat_of(seen, place) >= kWarm) warm.push_back(place);
  }
  std::ranges::stable_sort(warm, std::greater(), [&](Place place) { return heat_of(seen, place); });
  warm.resize(std::min(warm.size(), seen.fleet.members() / 4));
  return warm;
}

std::optional<Relief> choose_relief(const Observation& seen, const ReplacementBudget& budget) {
  if (!seen.health.is_calm()) return std::nullopt;
  for (const Place from : find_warm_hosts(seen)) {
    const placement::Fleet::Host& host = seen.fleet.host(from);
    const Guest* guest = heat_of(seen, from) >= kHot ? guest_to_move(seen, host) : nullptr;
    if (!guest || !budget.has_all_draws(guest->tenant(), seen.now)) continue;
    const auto to = find_host(seen, *guest, seen.replacing(*guest, host.id), false);
    if (to && heat_of(seen, *to) < kCool && keeps_zones(seen.fleet, {guest->id(), from}, *to)) {
      return Relief{guest->id(), host.id, seen.fleet.host(*to).id};
    }
  }
  return std::nullopt;
}

}  // namespace tercet::controller
