#include "controller/placement/spare_room.h"

#include <algorithm>
#include <map>
#include <span>

#include "controller/placement/room.h"
#include "controller/placement/small_cluster.h"

namespace tercet::placement {
namespace {

// The last few free slots may be on hosts that the rule forbids to the last few replicas.
constexpr size_t kReplicasPerSlackSlot = 8;
constexpr size_t kMostSlackSlots = 16;

// Open hosts that fail together.
struct FailureDomain {
  std::vector<Place> hosts;
  std::set<std::string_view> machines;
  size_t replicas = 0;
  size_t free = 0;  // How many more replicas they could take.

  void add(const FailureDomain& other) {
    hosts.insert(hosts.end(), other.hosts.begin(), other.hosts.end());
    machines.insert(other.machines.begin(), other.machines.end());
    replicas += other.replicas;
    free += other.free;
  }
};

// As it will be when the swaps under way are over. Fourth replicas make way for any replacement.
Fleet with_seats_only(const Fleet& fleet) {
  Fleet settled = fleet;
  for (const auto& [guest, footprint] : fleet.guests()) {
    std::vector<Place> seats = footprint.without_fourth().seats;
    if (footprint.learner && (!footprint.fourth() || footprint.fourth() != footprint.leaving)) {
      std::erase(seats, footprint.leaving);
      seats.push_back(*footprint.learner);
    }
    settled.put(
        guest, {.demand = footprint.demand, .seats = std::move(seats), .growth = footprint.growth});
  }
  return settled;
}

// Returns how many seats on the lost hosts find no other.
size_t replace_on_paper(Fleet fleet, const std::vector<Place>& lost) {
  std::vector<std::pair<GuestId, Place>> seats;
  for (const Place place : lost) {
    fleet.set_host(place, fleet.host(place).capacity, false);
    for (const GuestId guest : fleet.host(place).guests) seats.emplace_back(guest, place);
  }
  // A guest that has no id yet comes last, as it will once it has one.
  std::ranges::sort(seats, {},
                    [](const auto& seat) { return std::pair(seat.first == GuestId{}, seat); });
  size_t stranded = 0;
  for (const auto& [guest, from] : seats) {
    const std::optional<Place> to = choose_learner(fleet, {guest, from, true});
    if (to) apply(fleet, {guest, from, *to});
    stranded += !to;
  }
  return stranded;
}

using LostSeats = std::vector<std::pair<GuestId, Place>>;

// Backtracks until `steps` are used up, and leaves the fleet as it was.
bool can_replace_all(Fleet& fleet, std::span<const LostSeats::value_type> seats, size_t& steps) {
  if (seats.empty()) return true;
  const auto [guest, from] = seats.front();
  for (Place to = 0; to < fleet.hosts().size() && steps > 0; ++to) {
    if (!can_be_learner(fleet, {guest, from, true}, to)) continue;
    --steps;
    apply(fleet, {guest, from, to});
    const bool can = can_replace_all(fleet, seats.subspan(1), steps);
    apply(fleet, {guest, to, from});
    if (can) return true;
  }
  return false;
}

// The seats with the fewest choices are tried first.
bool can_replace_all_lost_seats(Fleet& fleet) {
  constexpr size_t kMostBacktracks = 256;
  std::multimap<size_t, LostSeats::value_type> by_choices;
  for (Place from = 0; from < fleet.hosts().size(); ++from) {
    if (fleet.host(from).open) continue;
    for (const GuestId guest :
         std::set(fleet.host(from).guests.begin(), fleet.host(from).guests.end())) {
      size_t choices = 0;
      for (Place to = 0; to < fleet.hosts().size(); ++to)
        choices += can_be_learner(fleet, {guest, from, true}, to);
      by_choices.emplace(choices, std::pair(guest, from));
    }
  }
  LostSeats seats;
  for (const auto& [choices, seat] : by_choices) seats.push_back(seat);
  size_t steps = seats.size() + kMostBacktracks;
  return can_replace_all(fleet, seats, steps);
}

// What the loss of machines or zones would do to a fleet, which must not change while this lives.
class LossForecast {
 public:
  explicit LossForecast(const Fleet& fleet) : fleet_(fleet) {
    uint64_t replicas = 0, memory_mib = 0, mips = 0, disk_mib = 0;
    for (const Fleet::Host& host : fleet.hosts()) {
      replicas += host.guests.size();
      memory_mib += host.memory_mib;
      mips += host.mips;
      disk_mib += host.disk_mib;
    }
    if (replicas > 0) {
      mean_ = {static_cast<uint32_t>(memory_mib / replicas), static_cast<uint32_t>(mips / replicas),
               static_cast<uint32_t>(disk_mib / replicas)};
    }
    machines_ = group_by(&Capacity::machine);
    // The room that was kept for a zone is in use while one of three is away.
    if (fleet.zones_present() >= kSeats) zones_ = group_by(&Capacity::zone);
    homeless_ = replicas;
    for (const FailureDomain& machine : machines_) {
      free_ += machine.free;
      homeless_ -= machine.replicas;
    }
    homeless_ -= std::min(homeless_, fleet.learners());
  }

  // Of the worst loss of one: the replicas for which there would be no slot, or no budget.
  size_t shortfall() const { return std::max(worst(machines_, false), worst(zones_, false)); }
  // The same, with those that the rule would keep from the room that there is.
  size_t stranded_by_a_machine() const { return worst(machines_, true); }
  size_t stranded_by_a_zone() const { return worst(zones_, true); }

  uint32_t spare_machines() const { return count_spare(machines_); }
  // A guest that has two seats in a zone cannot lose it, so two zones must be left.
  uint32_t spare_zones() const {
    return zones_.empty() ? 0 : std::min<size_t>(count_spare(zones_), fleet_.zones_present() - 2);
  }

 private:
  size_t room_on(const Fleet::Host& host) const {
    if (!host.has_slot()) return 0;
    const auto within_budget = [](uint64_t budget, uint64_t used, uint64_t each) {
      return budget == 0 || each == 0 ? SIZE_MAX : (budget - std::min(budget, used)) / each;
    };
    return std::min({host.capacity->slots - host.guests.size(),
                     within_budget(host.capacity->memory_mib, host.memory_mib, mean_.memory_mib),
                     within_budget(host.capacity->mips, host.mips, mean_.mips),
                     within_budget(host.capacity->disk_mib, host.disk_mib, mean_.disk_mib)});
  }

  // The largest first.
  std::vector<FailureDomain> group_by(std::string Capacity::*label) const {
    std::map<std::string_view, FailureDomain> by_label;
    for (Place place = 0; place < fleet_.hosts().size(); ++place) {
      const Fleet::Host& host = fleet_.host(place);
      if (!host.open || !host.capacity || ((*host.capacity).*label).empty()) continue;
      FailureDomain& domain = by_label[(*host.capacity).*label];
      domain.hosts.push_back(place);
      domain.machines.insert(host.capacity->machine);
      domain.replicas += host.guests.size();
      domain.free += room_on(host);
    }
    std::vector<FailureDomain> domains;
    domains.reserve(by_label.size());
    for (auto& [name, domain] : by_label) domains.push_back(std::move(domain));
    std::ranges::stable_sort(domains, std::greater(),
                             [](const FailureDomain& each) { return each.replicas + each.free; });
    return domains;
  }

  // Otherwise no amount of room would help.
  bool leaves_enough_machines(const FailureDomain& lost) const {
    return machines_.size() >= lost.machines.size() + kSeats;
  }

  size_t count_stranded(const FailureDomain& lost, bool by_the_rule_too) const {
    const size_t slack = lost.hosts.size() == 1
                             ? 0
                             : std::min(lost.replicas / kReplicasPerSlackSlot, kMostSlackSlots);
    const size_t needed = homeless_ + lost.replicas + slack;
    const size_t left = free_ - lost.free;
    if (needed > left) return std::min(needed - left, lost.replicas);
    // has_spare() covers a single host.
    if (!by_the_rule_too || lost.hosts.size() == 1 || fleet_.members() > SmallCluster::kMaxHosts) {
      return 0;
    }
    if (!settled_) settled_ = with_seats_only(fleet_);
    return replace_on_paper(*settled_, lost.hosts);
  }

  size_t worst(const std::vector<FailureDomain>& domains, bool by_the_rule_too) const {
    size_t most = 0;
    for (const FailureDomain& lost : domains) {
      if (leaves_enough_machines(lost))
        most = std::max(most, count_stranded(lost, by_the_rule_too));
    }
    return most;
  }

  uint32_t count_spare(const std::vector<FailureDomain>& domains) const {
    if (worst(domains, true) > 0) return 0;
    uint32_t count = 0;
    FailureDomain lost;
    for (const FailureDomain& next : domains) {
      lost.add(next);
      if (!leaves_enough_machines(lost) || count_stranded(lost, true) > 0) break;
      ++count;
    }
    return count;
  }

  const Fleet& fleet_;
  Demand mean_;  // Of all replicas.
  std::vector<FailureDomain> machines_;
  std::vector<FailureDomain> zones_;
  size_t free_ = 0;
  size_t homeless_ = 0;  // Replicas on hosts that are down or draining, and have no learner yet.
  mutable std::optional<Fleet> settled_;
};

// The guests whose spare hosts a footprint on `places` can have used up. Its pairs matter only to
// its neighbours, but a host that it fills matters to all.
std::vector<GuestId> list_affected(const Fleet& fleet, const std::vector<Place>& places) {
  std::vector<GuestId> guests;
  const auto has_room = [&](Place place) { return fleet.host(place).fits(fleet.largest_demand()); };
  if (std::ranges::all_of(places, has_room)) {
    for (const Place place : places) {
      std::ranges::copy(fleet.host(place).guests, std::back_inserter(guests));
    }
  } else {
    for (const auto& [guest, footprint] : fleet.guests()) guests.push_back(guest);
  }
  return guests;
}

size_t count_stranded_on_paper(const Fleet& fleet) {
  if (!are_losses_tried_on_paper(fleet)) return 0;
  const LossForecast forecast(fleet);
  return forecast.stranded_by_a_machine() + forecast.stranded_by_a_zone();
}

// A lost host's replicas need slots on the others, and its own free ones go with it.
bool has_slots_for_a_lost_host(const Fleet& fleet) {
  size_t free = 0, needed = 0;
  for (const Fleet::Host& host : fleet.hosts()) {
    const size_t own_free = host.has_slot() ? host.capacity->slots - host.guests.size() : 0;
    free += own_free;
    if (!host.guests.empty()) needed = std::max(needed, host.guests.size() + own_free);
  }
  return free >= needed;
}

}  // namespace

bool are_losses_tried_on_paper(const Fleet& fleet) {
  return fleet.members() <= SmallCluster::kMaxHosts && fleet.can_spare_a_machine() &&
         (fleet.machines() < fleet.members() || fleet.zones() >= kSeats);
}

bool would_strand_others(const Fleet& fleet, GuestId guest, Place from, Place to) {
  if (!are_losses_tried_on_paper(fleet)) return false;
  Fleet settled = with_seats_only(fleet);
  const Footprint& own = fleet.footprint(guest);
  settled.put(guest, {.demand = own.demand, .seats = own.seats, .growth = own.growth});
  apply(settled, {guest, from, to});
  if (can_replace_all_lost_seats(settled)) return false;
  apply(settled, {guest, to, from});
  return can_replace_all_lost_seats(settled);
}

SpareRoom measure_spare_room(const Fleet& fleet) {
  const size_t without_a_host = std::ranges::count_if(
      fleet.guests(), [&](const auto& guest) { return !has_spare(fleet, guest.first); });
  const LossForecast forecast(fleet);
  const auto without_spare =
      static_cast<uint32_t>(std::max(without_a_host, forecast.stranded_by_a_machine()));
  if (without_spare > 0) return {.guests_without_spare = without_spare};
  return {forecast.spare_machines(), forecast.spare_zones()};
}

bool takes_spare_room(Fleet& fleet, GuestId guest, Footprint footprint) {
  // So few hosts could replace nothing anyway.
  if (fleet.members() <= kSeats) return false;
  const auto found = fleet.guests().find(guest);
  const auto before = found == fleet.guests().end() ? std::nullopt : std::optional(found->second);
  const size_t shortfall_before = before ? LossForecast(fleet).shortfall() : 0;
  const std::vector<Place> places = footprint.places();

  fleet.put(guest, std::move(footprint));
  const bool lacks_room = (!before && !has_slots_for_a_lost_host(fleet)) ||
                          LossForecast(fleet).shortfall() > shortfall_before;
  std::vector<GuestId> without_spare;
  if (!lacks_room) without_spare = list_affected(fleet, places);
  std::erase_if(without_spare,
                [&](GuestId other) { return other == guest || has_spare(fleet, other); });
  const size_t stranded = lacks_room ? 0 : count_stranded_on_paper(fleet);
  before ? fleet.put(guest, *before) : fleet.erase(guest);

  return lacks_room ||
         std::ranges::any_of(without_spare,
                             [&](GuestId other) { return has_spare(fleet, other); }) ||
         (stranded > 0 && stranded > count_stranded_on_paper(fleet));
}

}  // namespace tercet::placement
