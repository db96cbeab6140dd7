#include "controller/placement/separator.h"

#include <algorithm>
#include <span>

#include "controller/placement/small_cluster.h"
#include "controller/placement/tenant_rules.h"
#include "controller/placement/triples.h"

namespace tercet::placement {
namespace {

// A call ends after this many hosts, or after the host on which it reached this many searches. In a
// dense fleet nearly every seat calls for a search, so one host may also take several calls.
constexpr size_t kGuestsEachVisit = 16;
constexpr size_t kHostsEachCall = 64;
constexpr size_t kSearchesEachCall = 8;

bool follows_blueprint(const Fleet& fleet, const Footprint& footprint) {
  return fleet.members() <= SmallCluster::kMaxHosts &&
         SmallCluster(fleet).is_in_blueprint(footprint.seats);
}

bool is_a_last_spare(const Fleet& fleet, Place place) {
  return std::ranges::any_of(fleet.guests(), [&](const auto& entry) {
    return !has_spare(fleet, entry.first, [&](Place other) { return other == place; }) &&
           has_spare(fleet, entry.first);
  });
}

std::optional<Move> find_move(const Fleet& fleet, GuestId guest, Place from, const TenantCost& cost,
                              const Separator::Permit& permit) {
  const Footprint& footprint = fleet.footprint(guest);
  if (follows_blueprint(fleet, footprint)) return std::nullopt;
  const std::optional<Place> to = choose_learner(fleet, {guest, from}, [&](Place place) {
    return cost.of_seat(place, footprint.seats, from) > 0 ||
           !keeps_zones(fleet, {guest, from}, place) || !permit({guest, from, place});
  });
  if (!to || is_a_last_spare(fleet, *to)) return std::nullopt;
  return Move{guest, from, *to};
}

bool could_use_another_zone(const Fleet& fleet, GuestId guest, Place seat) {
  const std::vector<Place>& seats = fleet.footprint(guest).seats;
  return std::ranges::count(seats, seat) > 0 &&
         count_zone_sharers(fleet, {guest, seat}, seat) > 0 &&
         count_zones(fleet, seats) < fleet.zones_present();
}

std::optional<Move> find_move_to_another_zone(const Fleet& fleet, GuestId guest, Place from,
                                              const Separator::Permit& permit) {
  const std::optional<Place> to = choose_learner(fleet, {guest, from}, [&](Place place) {
    return count_zone_sharers(fleet, {guest, from}, place) > 0 || !permit({guest, from, place});
  });
  return to ? std::optional(Move{guest, from, *to}) : std::nullopt;
}

}  // namespace

std::optional<Move> Separator::next_move(const Fleet& fleet, const Permit& permit) {
  if (!fleet.has_tenants() && fleet.zones() < 2) return std::nullopt;
  size_t searches = 0;
  for (size_t hosts = std::min(kHostsEachCall, fleet.hosts().size());
       hosts > 0 && searches < kSearchesEachCall; --hosts) {
    if (guests_seen_ == 0) cursor_ = (cursor_ + 1) % fleet.hosts().size();
    std::span<const GuestId> guests = fleet.host(cursor_).guests;
    guests = guests.subspan(std::min(guests_seen_, guests.size()));
    guests_seen_ = guests.size() > kGuestsEachVisit ? guests_seen_ + kGuestsEachVisit : 0;
    if (!fleet.host(cursor_).open) continue;
    for (const GuestId guest : guests.first(std::min(kGuestsEachVisit, guests.size()))) {
      const Footprint& footprint = fleet.footprint(guest);
      if (footprint.learner) continue;
      if (could_use_another_zone(fleet, guest, cursor_)) {
        ++searches;
        if (const auto move = find_move_to_another_zone(fleet, guest, cursor_, permit)) return move;
      }
      const TenantCost cost(fleet, guest);
      if (cost.of_seat(cursor_, footprint.seats, cursor_) == 0) continue;
      ++searches;
      if (const auto move = find_move(fleet, guest, cursor_, cost, permit)) return move;
    }
  }
  return std::nullopt;
}

}  // namespace tercet::placement
