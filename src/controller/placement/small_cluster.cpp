#include "controller/placement/small_cluster.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "controller/placement/triples.h"

namespace tercet::placement {

template <class Places>
SmallCluster::Set SmallCluster::set_of(const Places& places) const {
  Set set = 0;
  for (const Place place : places) set |= bits_[place];
  return set;
}

SmallCluster::SmallCluster(const Fleet& fleet) : fleet_(fleet), bits_(fleet.hosts().size()) {
  for (Place place = 0; place < fleet.hosts().size(); ++place) {
    if (fleet.host(place).capacity) members_.push_back(place);
  }
  std::ranges::sort(members_, {}, [&](Place place) { return fleet.host(place).id; });
  for (size_t bit = 0; bit < members_.size(); ++bit) bits_[members_[bit]] = Set{1} << bit;
  for (const Fleet::Host& host : fleet.hosts()) partners_.push_back(set_of(host.partners));
}

// The hosts that could not step in for a guest on `places`.
SmallCluster::Set SmallCluster::reach_of(const std::vector<Place>& places) const {
  Set reach = set_of(places);
  for (const Place place : places) reach |= partners_[place];
  return reach;
}

// The most triples that the hosts can hold: a Steiner system, or in three zones a Latin square.
std::vector<Triple> SmallCluster::blueprint() const {
  std::map<std::string_view, std::vector<Place>> zones;
  for (const Place place : members_) zones[fleet_.host(place).capacity->zone].push_back(place);

  std::vector<Triple> triples;
  if (zones.size() != kSeats || zones.contains("")) {
    for (const auto& [first, second, third] : steiner_triples(members_.size())) {
      triples.push_back({members_[first], members_[second], members_[third]});
    }
    return triples;
  }
  std::array<std::vector<Place>, kSeats> by_size;
  std::ranges::transform(zones, by_size.begin(), [](const auto& zone) { return zone.second; });
  std::ranges::stable_sort(by_size, {}, [](const auto& zone) { return zone.size(); });
  const auto& [rows, columns, symbols] = by_size;
  for (size_t row = 0; row < rows.size(); ++row) {
    for (size_t column = 0; column < columns.size(); ++column) {
      triples.push_back({rows[row], columns[column], symbols[(row + column) % symbols.size()]});
    }
  }
  return triples;
}

std::vector<Triple> SmallCluster::free_triples_of_blueprint(
    const std::vector<Place>& places) const {
  const Set allowed = set_of(places);
  std::vector<Triple> triples;
  for (const Triple& triple : blueprint()) {
    const Set hosts = set_of(triple);
    const Set partners = partners_[triple[0]] | partners_[triple[1]];
    if ((hosts & ~allowed) == 0 && (hosts & partners) == 0) triples.push_back(triple);
  }
  return triples;
}

bool SmallCluster::is_in_blueprint(const std::vector<Place>& seats) const {
  return std::ranges::any_of(blueprint(),
                             [&](const Triple& triple) { return set_of(triple) == set_of(seats); });
}

std::optional<Triple> SmallCluster::safest(const std::vector<Triple>& triples,
                                           const TenantCost& cost, const TieBreaker& lot) const {
  Set vacant = 0, last_slot = 0, empty = 0;
  for (const auto& [pressure, scrambled, place] : fleet_.vacancies()) {
    const Fleet::Host& host = fleet_.host(place);
    vacant |= bits_[place];
    if (host.guests.size() + 1 == host.capacity->slots) last_slot |= bits_[place];
    if (host.guests.empty()) empty |= bits_[place];
  }
  struct Guest {
    Set hosts, spares;
  };
  std::vector<Guest> guests;
  for (const auto& [id, footprint] : fleet_.guests()) {
    guests.push_back({set_of(footprint.seats), vacant & ~reach_of(footprint.seats)});
  }

  const double median = fleet_.median_pressure();
  const auto risk = [&](const Triple& triple) {
    const Set taken = set_of(triple);
    size_t stranded = (vacant & ~reach_of({triple.begin(), triple.end()})) == 0;
    for (const Guest& guest : guests) {
      const Set lost = (guest.hosts & taken) != 0 ? taken : taken & last_slot;
      stranded += (guest.spares & ~lost) == 0;
    }
    unsigned tenant_cost = cost_of(cost, triple);
    double pressure = 0;
    for (const Place place : triple) {
      const double own = lot.pressure(place);
      if (tenant_cost > 0 && own > median) tenant_cost = kUnevenCost;
      pressure += own * std::abs(own);
    }
    return std::tuple(stranded, (empty & ~taken) == 0, lot.cost(tenant_cost, triple), pressure,
                      triple);
  };
  std::vector<decltype(risk({}))> risks;
  std::ranges::transform(triples, std::back_inserter(risks), risk);
  if (risks.empty()) return std::nullopt;
  return std::get<Triple>(std::ranges::min(risks));
}

}  // namespace tercet::placement
