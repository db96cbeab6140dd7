// The gateways of a cluster on paper. Guests are given to them by the controller's own policy. All
// guests are idle, and no gateway fails or shares a machine with a host.
#pragma once

#include <map>
#include <vector>

#include "controller/policy/observation.h"

namespace tercet::plan {

class PaperGateways {
 public:
  explicit PaperGateways(size_t count);

  // For a guest that is about to be put into `fleet`. Empty if there are no gateways.
  GatewayId assign(GuestId id, const placement::Footprint& footprint,
                   const placement::Fleet& fleet);
  void remove(GuestId id);

 private:
  std::map<GatewayId, cluster::GatewayRecord> records_;
  std::map<GatewayId, controller::GatewayLoad> loads_;
  std::map<GuestId, controller::Guest> guests_;
};

}  // namespace tercet::plan
