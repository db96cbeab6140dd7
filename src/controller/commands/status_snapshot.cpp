#include "controller/commands/status_snapshot.h"

#include "controller/placement/spare_room.h"
#include "controller/placement/tenant_rules.h"
#include "controller/placement/triples.h"

namespace tercet::controller {

GuestYields yields_of(const placement::Fleet& fleet, GuestId guest) {
  const auto named = [&](const std::vector<placement::Place>& places) {
    std::vector<HostId> hosts;
    hosts.reserve(places.size());
    for (const placement::Place place : places) hosts.push_back(fleet.host(place).id);
    return hosts;
  };
  const placement::Yields yields = find_yields(fleet, guest);
  return {named(yields.meets_own_on), yields.covered_by, named(yields.shares_gateway_on)};
}

Status StatusSnapshot::finish() && {
  Status status = std::move(unfinished);
  const placement::Fleet books = std::move(fleet);  // So that this thread frees them.
  for (GuestStatus& guest : status.guests) {
    if (guest.is_quarantined) continue;
    guest.yields = yields_of(books, guest.spec.id);
    const std::vector<placement::Place>& seats = books.footprint(guest.spec.id).seats;
    status.guests_sharing_a_zone += count_zones(books, seats) < std::min(seats.size(), kSeats);
  }
  const placement::SpareRoom spare = measure_spare_room(books);
  status.guests_without_spare = spare.guests_without_spare;
  status.spare_machines = spare.machines;
  status.spare_zones = spare.zones;
  status.zones = books.zones();
  return status;
}

}  // namespace tercet::controller
