// The gateways' loads and guests as they will be after the moves that have been decided.
#pragma once

#include <map>
#include <vector>

#include "controller/policy/observation.h"

namespace tercet::controller {

class GatewayForecast {
 public:
  explicit GatewayForecast(const Observation& seen) : seen_(seen) {}

  GatewayLoad load_of(const GatewayId& gateway) const {
    const auto found = loads_.find(gateway);
    return found == loads_.end() ? seen_.load_of(gateway) : found->second;
  }
  GatewayLoad load_of(const std::vector<GatewayId>& gateways) const {
    GatewayLoad total;
    for (const GatewayId& gateway : gateways) total = total + load_of(gateway);
    return total;
  }
  const GatewayId& gateway_of(GuestId guest) const {
    const auto found = gateways_.find(guest);
    return found == gateways_.end() ? seen_.guests.at(guest).assignment().gateway : found->second;
  }
  void move(const Guest& guest, const GatewayId& to) {
    const GatewayId& from = gateway_of(guest.id());
    loads_[from] = load_of(from) - GatewayLoad{1, guest.load()};
    loads_[to] = load_of(to) + GatewayLoad{1, guest.load()};
    gateways_[guest.id()] = to;
  }

 private:
  const Observation& seen_;
  std::map<GatewayId, GatewayLoad> loads_;
  std::map<GuestId, GatewayId> gateways_;
};

}  // namespace tercet::controller
