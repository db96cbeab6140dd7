// Decides between hosts that are about equally empty. Otherwise a guest that is stopped and
// deployed again would always get the hosts that it has just left, and a lucky place could be had
// at will.
#pragma once

#include <fmt/core.h>

#include <optional>

#include "common/base/hash.h"
#include "controller/placement/steiner.h"
#include "controller/placement/tenant_rules.h"

namespace tercet::placement {

class TieBreaker {
 public:
  // With no seed, nothing is drawn.
  TieBreaker(const Fleet& fleet, std::optional<uint64_t> seed) : fleet_(fleet), seed_(seed) {
    if (fleet.vacancies().empty()) return;
    const Fleet::Host& emptiest = fleet.host(std::get<Place>(*fleet.vacancies().begin()));
    if (emptiest.guests.size() + kLastSlots < emptiest.capacity->slots) replicas_ = kReplicas;
  }

  // The host's own pressure, give or take what one replica would add to it.
  double pressure(Place place) const {
    const Fleet::Host& host = fleet_.host(place);
    if (!seed_) return host.pressure();
    const double part = 0x1p-64 * static_cast<double>(checksum(host.id.value, *seed_)) - 0.5;
    return host.pressure() + part * replicas_ / host.capacity->slots;
  }
  // A cost that is not zero, and a random few more. Where every choice breaks a rule of
  // tenant_rules.h, the one that breaks it least would otherwise be taken each time.
  unsigned cost(unsigned exact, const Triple& triple) const {
    if (!seed_ || exact == 0 || exact == kUnevenCost) return exact;
    return exact +
           checksum(fmt::format("{} {} {}", triple[0], triple[1], triple[2]), *seed_) % kCosts;
  }

 private:
  static constexpr unsigned kCosts = 6;
  // A guest that has just stopped leaves its hosts one replica emptier than the rest.
  static constexpr double kReplicas = 2;
  // A cluster can be filled only if its last slots are taken evenly. Then the lot only breaks ties.
  static constexpr size_t kLastSlots = 2;

  const Fleet& fleet_;
  const std::optional<uint64_t> seed_;
  double replicas_ = 0.01;
};

}  // namespace tercet::placement
