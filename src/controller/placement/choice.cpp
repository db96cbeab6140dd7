#include "controller/placement/choice.h"

#include <algorithm>
#include <limits>
#include <span>

#include "common/base/replication.h"
#include "controller/placement/small_cluster.h"
#include "controller/placement/triples.h"

namespace tercet::placement {
namespace {

static_assert(kSeats == 3, "the search lists triples, and counts their machines case by case");

// In a large fleet, three compatible hosts are nearly always among the few emptiest.
constexpr size_t kShortList = 24;
constexpr size_t kAll = std::numeric_limits<size_t>::max();

// What the rule demands of a new guest.
Spread least_spread(const Fleet& fleet) {
  const size_t zones_to_save = fleet.zones() >= kSeats ? kQuorum : 1;
  return {fleet.machines() >= kSeats ? kSeats : 1,
          fleet.zones_present() >= kSeats ? kSeats : zones_to_save};
}

// Best first. With two machines or two zones the rule asks nothing, but it is better to use both.
std::vector<Spread> spreads_to_try(const Fleet& fleet) {
  const Spread least = least_spread(fleet);
  std::vector<Spread> spreads;
  for (size_t zones = std::clamp<size_t>(fleet.zones(), 1, kSeats); zones >= least.zones; --zones) {
    if (fleet.machines() == 2) spreads.push_back({2, zones});
    spreads.push_back({least.machines, zones});
  }
  return spreads;
}

// Emptiest first.
std::vector<Place> list_fitting(const Fleet& fleet, const Demand& demand, const Avoid& avoid,
                                size_t limit) {
  std::vector<Place> places;
  for (const auto& [pressure, scrambled, place] : fleet.vacancies()) {
    if (!fleet.host(place).fits(demand) || (avoid && avoid(place))) continue;
    places.push_back(place);
    if (places.size() == limit) break;
  }
  return places;
}

// Emptiest first, after the lot.
std::vector<Place> list_for(const Fleet& fleet, const Start& start, const Avoid& avoid,
                            size_t limit) {
  if (!start.lot) return list_fitting(fleet, start.demand, avoid, limit);
  const TieBreaker lot(fleet, start.lot);
  std::vector<std::pair<double, Place>> drawn;
  for (const Place place : list_fitting(fleet, start.demand, avoid, kAll)) {
    drawn.emplace_back(lot.pressure(place), place);
  }
  std::vector<Place> places(std::min(limit, drawn.size()));
  std::ranges::partial_sort(drawn, drawn.begin() + std::ssize(places));
  for (size_t at = 0; at < places.size(); ++at) places[at] = drawn[at].second;
  return places;
}

std::optional<Triple> first_triple(const Fleet& fleet, const Start& start, const Avoid& avoid,
                                   Spread spread) {
  for (const size_t limit : {kShortList, kAll}) {
    const std::vector<Place> places = list_for(fleet, start, avoid, limit);
    const std::vector<Triple> found = list_triples(fleet, places, spread, 1);
    if (!found.empty()) return found.front();
    if (places.size() < limit) break;
  }
  return std::nullopt;
}

std::optional<Triple> best_large_triple(const Fleet& fleet, const Start& start, const Avoid& avoid,
                                        Spread spread) {
  const std::optional<Triple> emptiest = first_triple(fleet, start, avoid, spread);
  const TenantCost cost(fleet, start.tenant);
  if (!emptiest || cost_of(cost, *emptiest) == 0) return emptiest;
  std::vector<Place> places = list_for(fleet, start, avoid, kAll);
  const Triple cheapest = cheapest_triple(fleet, places, spread, cost, *emptiest);
  if (cost_of(cost, cheapest) == 0) return cheapest;
  // See kUnevenCost.
  std::erase_if(places, [&, median = fleet.median_pressure()](Place place) {
    return fleet.host(place).pressure() > median;
  });
  return cheapest_triple(fleet, places, spread, cost, *emptiest);
}

std::optional<Triple> best_small_triple(const Fleet& fleet, const Start& start, const Avoid& avoid,
                                        Spread spread) {
  constexpr size_t kCompared = 256;
  const SmallCluster cluster(fleet);
  const std::vector<Place> places = list_for(fleet, start, avoid, kAll);
  std::vector<Triple> triples = cluster.free_triples_of_blueprint(places);
  std::erase_if(triples, [&](const Triple& one) { return !has_spread(fleet, one, spread); });
  if (triples.empty()) triples = list_triples(fleet, places, spread, kCompared);
  return cluster.safest(triples, TenantCost(fleet, start.tenant), TieBreaker(fleet, start.lot));
}

std::optional<Place> best_single_seat(const Fleet& fleet, const Start& start, const Avoid& avoid) {
  const std::vector<Place> places = list_for(fleet, start, avoid, kAll);
  if (places.empty()) return std::nullopt;
  const TenantCost cost(fleet, start.tenant);
  return std::ranges::min(places, {}, [&](Place place) { return cost.of_host(place); });
}

size_t machines_after_swap(const Fleet& fleet, const Replacement& replacement, Place learner) {
  std::vector<Place> seats = fleet.footprint(replacement.guest).seats;
  std::erase(seats, replacement.leaving);
  const auto beside = [&](Place seat) { return fleet.share_machine(seat, learner); };
  // Two staying seats on one machine are no fault of this learner's: they move next.
  if (std::ranges::none_of(seats, beside)) return kSeats;
  return std::ranges::all_of(seats, beside) ? 1 : 2;
}

// `are_partners` says which pairs of hosts are taken.
bool is_stranger(const Fleet& fleet, const Replacement& replacement, Place place,
                 const auto& are_partners) {
  const Footprint& footprint = fleet.footprint(replacement.guest);
  return place != footprint.learner && std::ranges::none_of(footprint.seats, [&](Place seat) {
           const bool counts = !replacement.vacates || seat != replacement.leaving;
           return seat == place || (counts && are_partners(seat, place));
         });
}

bool is_stranger(const Fleet& fleet, const Replacement& replacement, Place place) {
  return is_stranger(fleet, replacement, place, std::bind_front(&Fleet::are_partners, &fleet));
}

// Empty if `wanted` hosts have room.
std::optional<std::string> explain_budgets(const Fleet& fleet, const Demand& demand, size_t wanted,
                                           const Avoid& avoid) {
  size_t open = 0, with_slot = 0, with_memory = 0, with_disk = 0, with_mips = 0, with_engine = 0;
  for (Place place = 0; place < fleet.hosts().size(); ++place) {
    const Fleet::Host& host = fleet.host(place);
    if (!host.open || (avoid && avoid(place))) continue;
    ++open;
    with_slot += host.has_slot();
    with_memory += host.has_slot() && host.has_memory(demand);
    with_disk += host.has_slot() && host.has_memory(demand) && host.has_disk(demand);
    with_engine += host.has_slot() && host.has_engine(demand);
    with_mips += host.fits(demand);
  }
  const auto shortage = [&](size_t have, const std::string& what, std::string_view help) {
    return fmt::format("it needs {} host{} {}, and has {}: {}", wanted, wanted == 1 ? "" : "s",
                       what, have, help);
  };
  if (open < wanted) return shortage(open, "up and not draining", "start or undrain hosts");
  if (with_slot < wanted) {
    return shortage(with_slot, "with a free slot", "add hosts or slots, or stop a guest");
  }
  if (with_engine < wanted) {
    return shortage(with_engine, "with --machine-code and a free slot",
                    "start such hosts, or do without that option");
  }
  if (with_memory < wanted) {
    return shortage(
        with_memory,
        fmt::format("with {} MiB free for its memory, files, keys and program", demand.memory_mib),
        "add hosts, stop a guest, or ask for less --memory-mib, --data-mib, --key-limit or "
        "--key-history");
  }
  if (with_disk < wanted) {
    return shortage(with_disk,
                    fmt::format("with {} MiB of disk free for its files and keys", demand.disk_mib),
                    "add hosts, stop a guest, or ask for less --data-mib or --key-history");
  }
  if (with_mips < wanted) {
    return shortage(with_mips, fmt::format("with {} mips of its budget free", demand.mips),
                    "add hosts, stop a guest, or ask for fewer --mips");
  }
  return std::nullopt;
}

constexpr std::string_view kTooFewMachines =
    "the placement rule wants its three seats on different machines, and too few machines have a "
    "host with room: add hosts on another machine, or `tercet forget` those of one that is gone";

}  // namespace

std::optional<std::vector<Place>> choose_seats(const Fleet& fleet, const Start& start,
                                               const Avoid& avoid) {
  if (start.seats == 1) {
    const std::optional<Place> seat = best_single_seat(fleet, start, avoid);
    return seat ? std::optional(std::vector{*seat}) : std::nullopt;
  }
  const auto choose =
      fleet.members() <= SmallCluster::kMaxHosts ? best_small_triple : best_large_triple;
  for (const Spread spread : spreads_to_try(fleet)) {
    if (const auto triple = choose(fleet, start, avoid, spread)) {
      return std::vector(triple->begin(), triple->end());
    }
  }
  return std::nullopt;
}

std::vector<std::vector<Place>> list_seats(const Fleet& fleet, const Start& start, size_t limit) {
  const std::vector<Place> places = list_for(fleet, start, {}, kAll);
  std::vector<std::vector<Place>> choices;
  if (start.seats == 1) {
    for (const Place place : places) choices.push_back({place});
  } else if (limit > 0) {
    std::vector<Triple> triples = list_triples(fleet, places, least_spread(fleet), limit);
    const TenantCost cost(fleet, start.tenant);
    std::ranges::stable_sort(triples, {}, [&](const Triple& one) { return cost_of(cost, one); });
    for (const Triple& triple : triples) choices.emplace_back(triple.begin(), triple.end());
  }
  choices.resize(std::min(choices.size(), limit));
  return choices;
}

bool can_start(const Fleet& fleet, const Start& start) {
  if (start.seats == 1) return choose_seats(fleet, start).has_value();
  return first_triple(fleet, start, {}, least_spread(fleet)).has_value();
}

Result<> check_seats(const Fleet& fleet, const Start& start, const std::vector<Place>& seats) {
  if (seats.size() != start.seats) return fail("name exactly {} of the hosts", start.seats);
  for (auto seat = seats.begin(); seat != seats.end(); ++seat) {
    const HostId& id = fleet.host(*seat).id;
    const auto others = [&](Place place) { return place != *seat; };
    if (const auto shortage = explain_budgets(fleet, start.demand, 1, others)) {
      return fail("{} cannot take it: {}", id, *shortage);
    }
    for (const Place earlier : std::span(seats.begin(), seat)) {
      const HostId& other = fleet.host(earlier).id;
      if (earlier == *seat) return fail("{} is named twice: name different hosts", id);
      if (fleet.are_partners(earlier, *seat)) {
        return fail(
            "{} and {} already share a guest, and by the placement rule two guests may share at "
            "most one host: choose other hosts, or leave out --on",
            other, id);
      }
      if (fleet.machines() >= kSeats && fleet.share_machine(earlier, *seat)) {
        return fail("{} and {} are on one machine: the placement rule wants three", other, id);
      }
      if (least_spread(fleet).zones == kSeats && fleet.share_zone(earlier, *seat)) {
        return fail("{} and {} are in one zone: the placement rule wants three", other, id);
      }
    }
  }
  if (count_zones(fleet, seats) < std::min(seats.size(), least_spread(fleet).zones))
    return fail("those hosts are all in one zone, and no input is saved in one zone alone");
  return {};
}

bool spreads_after_swap(const Fleet& fleet, const Replacement& replacement, Place learner) {
  if (replacement.outside_zone_of && fleet.share_zone(*replacement.outside_zone_of, learner))
    return false;
  return fleet.machines() < kSeats || machines_after_swap(fleet, replacement, learner) == kSeats;
}

size_t count_zone_sharers(const Fleet& fleet, const Replacement& replacement, Place learner) {
  if (fleet.zones() == 0) return 0;
  return std::ranges::count_if(fleet.footprint(replacement.guest).seats, [&](Place seat) {
    return seat != replacement.leaving && fleet.share_zone(seat, learner);
  });
}

bool keeps_zones(const Fleet& fleet, const Replacement& replacement, Place learner) {
  return !replacement.leaving || count_zone_sharers(fleet, replacement, learner) <=
                                     count_zone_sharers(fleet, replacement, *replacement.leaving);
}

bool can_be_learner(const Fleet& fleet, const Replacement& replacement, Place place) {
  return fleet.host(place).fits(fleet.footprint(replacement.guest).demand) &&
         is_stranger(fleet, replacement, place) && spreads_after_swap(fleet, replacement, place);
}

std::vector<Place> freed_by(const Fleet& fleet, const Replacement& replacement, GuestId other) {
  const Footprint& leaving = fleet.footprint(other);
  const auto stay_partners = [&](Place one, Place two) {
    if (two == leaving.learner) std::swap(one, two);
    const bool by_it = one == leaving.learner && std::ranges::count(leaving.seats, two) != 0;
    return std::ranges::count(fleet.host(one).partners, two) > (by_it ? 1 : 0);
  };
  const Demand& demand = fleet.footprint(replacement.guest).demand;
  std::vector<Place> places = leaving.places();
  std::erase_if(places, [&](Place place) {
    const Fleet::Host& host = fleet.host(place);
    const bool fits =
        place == leaving.learner ? host.fits_instead(demand, leaving.demand) : host.fits(demand);
    return !fits || !is_stranger(fleet, replacement, place, stay_partners) ||
           !spreads_after_swap(fleet, replacement, place);
  });
  return places;
}

std::optional<Place> choose_learner(const Fleet& fleet, const Replacement& replacement,
                                    const Avoid& avoid) {
  return choose_best_learner(fleet, replacement, [&](Place place) {
    return avoid && avoid(place) ? Penalty() : Penalty(0);
  });
}

std::optional<Place> choose_best_learner(const Fleet& fleet, const Replacement& replacement,
                                         const Ranking& ranking) {
  struct Score {
    bool has_grave_penalty = false;
    size_t zone_sharers = 0;
    unsigned penalty = 0;
    bool leaves_a_machine_unused = false;
    unsigned tenant_cost = 0;
    unsigned gateway_sharers = 0;

    auto operator<=>(const Score&) const = default;
  };
  const Footprint& footprint = fleet.footprint(replacement.guest);
  const TenantCost cost(fleet, replacement.guest);
  const size_t machines = std::min<size_t>(fleet.machines(), kSeats);
  const double median = fleet.has_tenants() ? fleet.median_pressure() : 0;
  // While a zone is away, and for a standby, a search would look at every host in vain.
  const size_t staying = footprint.seats.size() - (replacement.leaving ? 1 : 0);
  const Score perfect{.zone_sharers =
                          fleet.zones() > 0 && fleet.zones_present() <= staying ? 1U : 0U};
  std::optional<Place> best;
  Score best_score;
  size_t nearly_perfect = 0;
  for (const auto& [pressure, scrambled, place] : fleet.vacancies()) {
    // The cheapest test first: most hosts fail it.
    const Score at_best{.zone_sharers = count_zone_sharers(fleet, replacement, place),
                        .tenant_cost = cost.of_host(place)};
    if (best && at_best >= best_score) continue;
    if (!can_be_learner(fleet, replacement, place)) continue;
    const Penalty penalty = ranking(place);
    if (!penalty) continue;
    Score score{*penalty >= kGravePenalty, at_best.zone_sharers, *penalty,
                machines_after_swap(fleet, replacement, place) < machines,
                cost.of_seat(place, footprint.seats, replacement.leaving)};
    if (score.tenant_cost > 0 && pressure > median) score.tenant_cost = kUnevenCost;
    if (best && score >= best_score) continue;
    nearly_perfect += score <= perfect;
    score.gateway_sharers =
        count_gateway_sharers(fleet, footprint.tenant, footprint.gateway, place);
    if (!best || score < best_score) {
      best = place;
      best_score = score;
    }
    // With few gateways every host has sharers, and no search should go through them all for that.
    if (best_score <= perfect || nearly_perfect == kShortList) break;
  }
  return best;
}

bool can_replace(const Fleet& fleet, const Replacement& replacement, const Avoid& avoid) {
  return std::ranges::any_of(fleet.vacancies(), [&](const Fleet::Rank& rank) {
    const Place place = std::get<Place>(rank);
    return !(avoid && avoid(place)) && can_be_learner(fleet, replacement, place);
  });
}

std::optional<Place> find_crowded_seat(const Fleet& fleet, GuestId guest) {
  if (fleet.machines() < kSeats) return std::nullopt;
  const std::vector<Place>& seats = fleet.footprint(guest).seats;
  for (size_t count = 2; count <= seats.size(); ++count) {
    if (count_machines(fleet, std::span(seats).first(count)) < count) return seats[count - 1];
  }
  return std::nullopt;
}

bool has_spare(const Fleet& fleet, GuestId guest, const Avoid& avoid) {
  const Footprint& footprint = fleet.footprint(guest);
  return footprint.learner || footprint.fourth() ||
         std::ranges::all_of(footprint.seats, [&](Place seat) {
           return can_replace(fleet, {guest, seat, true}, avoid);
         });
}

std::string explain(const Fleet& fleet, const Start& start) {
  if (const auto shortage = explain_budgets(fleet, start.demand, start.seats, {})) return *shortage;
  if (first_triple(fleet, start, {}, {.machines = least_spread(fleet).machines}) &&
      least_spread(fleet).zones > 1) {
    return "the placement rule wants its three seats in different zones, and too few zones have a "
           "host that could take it: add hosts to the fullest zone, or stop a guest";
  }
  if (first_triple(fleet, start, {}, {})) return std::string(kTooFewMachines);
  return "by the placement rule two guests may share at most one host, and among any three hosts "
         "with room two already share a guest: add hosts, or stop a guest";
}

std::string explain(const Fleet& fleet, const Replacement& replacement) {
  const Footprint& footprint = fleet.footprint(replacement.guest);
  const auto own = [&](Place place) { return std::ranges::count(footprint.seats, place) != 0; };
  if (const auto shortage = explain_budgets(fleet, footprint.demand, 1, own)) {
    return "beside its own " + *shortage;
  }
  if (replacement.outside_zone_of &&
      can_replace(fleet, {replacement.guest, replacement.leaving, replacement.vacates})) {
    return "every host that could is in the zone of its other seats, and no input is saved in one "
           "zone alone: start or add a host in another zone";
  }
  const auto acquainted = [&](Place place) { return !is_stranger(fleet, replacement, place); };
  if (!list_fitting(fleet, footprint.demand, acquainted, 1).empty()) {
    return std::string(kTooFewMachines);
  }
  return "by the placement rule two guests may share at most one host, and every host with room "
         "already shares a guest with one of its own: add a host, or stop a guest";
}

}  // namespace tercet::placement
