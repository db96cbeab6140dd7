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
    if (distinct.size() == kSeats && places.size() > kMostSeats) break;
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
  // A pair's cost takes a walk through two lists of tenants, and is needed for many triples.
  const size_t count = candidates.size();
  std::vector<std::optional<unsigned>> pair_costs(count * count);
  const auto of_pair = [&](size_t one, size_t other) {
    std::optional<unsigned>& cached = pair_costs[one * count + other];
    if (!cached) cached = cost.of_pair(candidates[one].place, candidates[other].place);
    return *cached;
  };
  for (size_t first = 0; first < count && kSeats * candidates[first].cost < least; ++first) {
    std::vector<std::pair<size_t, unsigned>> rest;  // With what each would add to the first.
    for (size_t other = first + 1; other < count; ++other) {
      if (are_compatible(fleet, candidates[first].place, candidates[other].place, spread))
        rest.emplace_back(other, candidates[other].cost + of_pair(first, other));
    }
    for (auto second = rest.begin(); second != rest.end(); ++second) {
      if (candidates[first].cost + second->second >= least) continue;
      for (auto third = second + 1; third != rest.end(); ++third) {
        unsigned sum = candidates[first].cost + second->second + third->second;
        if (sum >= least) continue;
        sum += of_pair(second->first, third->first);
        const Triple triple{candidates[first].place, candidates[second->first].place,
                            candidates[third->first].place};
        if (sum >= least || !are_compatible(fleet, triple[1], triple[2], spread) ||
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
