#include "controller/placement/reserves.h"

#include <algorithm>

namespace tercet::placement {

void Reserves::put(GuestId guest, std::optional<Place> place) {
  if (const auto old = places_.extract(guest)) {
    const auto [first, last] = guests_.equal_range(old.mapped());
    guests_.erase(
        std::find_if(first, last, [&](const auto& each) { return each.second == guest; }));
  }
  if (!place) return;
  places_.emplace(guest, *place);
  guests_.emplace(*place, guest);
}

std::vector<GuestId> Reserves::on(Place place) const {
  std::vector<GuestId> guests;
  for (auto [each, last] = guests_.equal_range(place); each != last; ++each) {
    guests.push_back(each->second);
  }
  return guests;
}

std::vector<GuestId> Reserves::others_on(Place place, GuestId guest) const {
  std::vector<GuestId> others = on(place);
  std::ranges::copy(fleet_.host(place).guests, std::back_inserter(others));
  std::erase(others, guest);
  return others;
}

std::vector<Place> Reserves::places_of(GuestId guest) const {
  std::vector<Place> places = fleet_.footprint(guest).places();
  if (const auto found = places_.find(guest); found != places_.end()) {
    places.push_back(found->second);
  }
  return places;
}

bool Reserves::fits(GuestId guest, Place place) const {
  const Fleet::Host& host = fleet_.host(place);
  const std::vector<GuestId> others = others_on(place, guest);
  if (!host.capacity || others.size() >= host.capacity->slots) return false;

  Demand beside_the_fleet = fleet_.footprint(guest).demand;
  for (const GuestId other : on(place)) {
    if (other == guest) continue;
    beside_the_fleet.memory_mib += fleet_.footprint(other).demand.memory_mib;
    beside_the_fleet.mips += fleet_.footprint(other).demand.mips;
    beside_the_fleet.disk_mib += fleet_.footprint(other).demand.disk_mib;
  }
  if (!host.has_memory(beside_the_fleet) || !host.has_mips(beside_the_fleet) ||
      !host.has_disk(beside_the_fleet))
    return false;

  return std::ranges::none_of(fleet_.footprint(guest).places(), [&](Place own) {
    const auto is_on_both = [&](GuestId other) { return std::ranges::count(others, other) > 0; };
    return own == place || (fleet_.machines() >= kSeats && fleet_.share_machine(own, place)) ||
           std::ranges::any_of(others_on(own, guest), is_on_both);
  });
}

bool Reserves::touches_another_host(const std::string& tenant, GuestId guest, Place place) const {
  const auto is_the_tenants = [&](GuestId id) { return fleet_.footprint(id).tenant == tenant; };
  return !tenant.empty() && std::ranges::any_of(places_of(guest), [&](Place each) {
    return each != place && std::ranges::any_of(others_on(each, guest), is_the_tenants);
  });
}

bool Reserves::keeps_tenants_apart(GuestId guest, Place place) const {
  const Footprint& own = fleet_.footprint(guest);
  return std::ranges::all_of(others_on(place, guest), [&](GuestId id) {
    const Footprint& other = fleet_.footprint(id);
    if (other.tenant == own.tenant) return own.tenant.empty();
    return other.gateway != own.gateway && !touches_another_host(other.tenant, guest, place) &&
           !touches_another_host(own.tenant, id, place);
  });
}

std::optional<GuestId> Reserves::find_displaced_by(GuestId changed) const {
  if (places_.empty()) return std::nullopt;
  if (const auto own = places_.find(changed); own != places_.end() && !fits(changed, own->second)) {
    return changed;
  }
  for (const Place place : fleet_.footprint(changed).places()) {
    for (const GuestId guest : on(place)) {
      if (!fits(guest, place)) return guest;
    }
  }
  if (!fleet_.has_tenants()) return std::nullopt;
  for (const auto& [guest, place] : places_) {
    if (!keeps_tenants_apart(guest, place)) return guest;
  }
  return std::nullopt;
}

}  // namespace tercet::placement
