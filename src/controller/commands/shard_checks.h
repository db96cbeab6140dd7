// Keeps a service's name, and the names of its shards, for that service alone. A stranger among
// its shards would be sent its customers' requests.
#pragma once

#include "controller/past/held_names.h"
#include "controller/state/cluster_state.h"
#include "controller/state/requests.h"

namespace tercet::controller {

// Of the settings alone.
Result<> check_shard(const GuestSpec& spec);

// For every new guest, be it a shard or not. `replaced` may be null.
Outcome<> check_fits_services(const GuestSpec& spec, const Guest* replaced,
                              const ClusterState& state, const HeldNames* held);

}  // namespace tercet::controller
