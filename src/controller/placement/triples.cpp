#include "controller/placement/triples.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "common/base/replication.h"

namespace tercet::placement {
namespace {

// Of the hosts that cost least by themselves, this many are tried together.
constexpr size_t kHostsCombined = 48;

bool are_compatible(const Fleet& fleet, Place one, Place other, Spread spread) {
  return !fleet.are_partners(one, other) &&
         (spread.machines < kSeats || !fleet.share_machine(one, other)) &&
         (spread.zones < kSeats || !fleet.share_zone(one, other));
}

size_t count_apart(std::span<const Place> places, const auto& are_together) {
  std::vector<Place> distinct;
  for (const Place place : places) {
    const auto beside = [&](Place other) { return are_together(place, other); };
    if (std::ranges::none_of(distinct, beside)) distinct.push_back(place);
    if (distinct.size() == kSeats) break;
  }
  return distinct.size();
}

struct Candidate {
  Place place = 0;
  unsigned cost = 0;  // What it would add to the hosts that are chosen so far.
  unsigned rules_out = 0;
};

// The cheapest first, and among equals those that leave the tenant most hosts for later.
std::vector<Candidate> list_candidates(const std::vector<Place>& places, const TenantCost& cost) {
  std::vector<Candidate> candidates;
  size_t costless = 0;
  for (const Place place : places) {
    costless += candidates.emplace_back(Candidate{place, cost.of_host(place)}).cost == 0;
    if (costless == kHostsCombined) break;
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::cost);
  candidates.resize(std::min(candidates.size(), kHostsCombined));
  for (Candidate& candidate : candidates) candidate.rules_out = cost.rules_out(candidate.place);
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.cost, candidate.rules_out);
  });
  return candidates;
}

}  // namespace

size_t count_machines(const Fleet& fleet, std::span<const Place> places) {
  return count_apart(places, std::bind_front(&Fleet::share_machine, &fleet));
}

size_t count_zones(const Fleet& fleet, std::span<const Place> places) {
  return count_apart(places, std::bind_front(&Fleet::share_zone, &fleet));
}

bool has_spread(const Fleet& fleet, std::span<const Place> places, Spread spread, size_t more) {
  return count_machines(fleet, places) + more >= spread.machines &&
         (spread.zones == 1 || count_zones(fleet, places) + more >= spread.zones);
}

std::vector<Triple> list_triples(const Fleet& fleet, const std::vector<Place>& places,
                                 Spread spread, size_t limit) {
  std::vector<Triple> found;
  if (!has_spread(fleet, places, spread)) return found;
  const auto narrow = [&](auto chosen, auto end) {
    std::vector<Place> rest;
    std::copy_if(chosen + 1, end, std::back_inserter(rest),
                 [&](Place other) { return are_compatible(fleet, *chosen, other, spread); });
    return rest;
  };
  for (auto first = places.begin(); first != places.end(); ++first) {
    const std::vector<Place> seconds = narrow(first, places.end());
    if (!has_spread(fleet, seconds, spread, 1)) continue;
    for (auto second = seconds.begin(); second != seconds.end(); ++second) {
      for (const Place third : narrow(second, seconds.end())) {
        const Triple triple{*first, *second, third};
        if (!has_spread(fleet, triple, spread)) continue;
        found.push_back(triple);
        if (found.size() == limit) return found;
      }
    }
  }
  return found;
}

unsigned cost_of(const TenantCost& cost, const Triple& triple) {
  const auto [first, second, third] = triple;
  return cost.of_host(first) + cost.of_host(second) + cost.of_host(third) +
         cost.of_pair(first, second) + cost.of_pair(first, third) + cost.of_pair(second, third);
}

// Branch and bound.
Triple cheapest_triple(const Fleet& fleet, const std::vector<Place>& places, Spread spread,
                       const TenantCost& cost, const Triple& known) {
  const std::vector<Candidate> candidates = list_candidates(places, cost);
  Triple best = known;
  unsigned least = cost_of(cost, known);
  for (auto first = candidates.begin(); first != candidates.end(); ++first) {
    if (kSeats * first->cost >= least) break;
    std::vector<Candidate> rest;
    for (auto other = first + 1; other != candidates.end(); ++other) {
      if (!are_compatible(fleet, first->place, other->place, spread)) continue;
      rest.push_back({other->place, other->cost + cost.of_pair(first->place, other->place)});
    }
    for (auto second = rest.begin(); second != rest.end(); ++second) {
      for (auto third = second + 1; third != rest.end(); ++third) {
        unsigned sum = first->cost + second->cost + third->cost;
        if (sum >= least) continue;
        sum += cost.of_pair(second->place, third->place);
        const Triple triple{first->place, second->place, third->place};
        if (sum >= least || !are_compatible(fleet, second->place, third->place, spread) ||
            !has_spread(fleet, triple, spread)) {
          continue;
        }
        best = triple;
        least = sum;
      }
    }
  }
  return best;
}

}  // namespace tercet::placement
