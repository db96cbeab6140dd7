// A large module takes longer to fetch and translate than a failover should. So the hosts that
// would take over a guest's seats, its standbys, have the module ready beforehand. They hold no
// replica and no place under the placement rule, and the guest knows nothing of them.
#pragma once

#include <map>
#include <vector>

#include "controller/policy/observation.h"

namespace tercet::controller {

// A smaller program is fetched and translated in under a tenth of a second.
constexpr uint64_t kSmallestProgramWithStandbys = 16 << 20;

// The guests for which each host stands by. Some may have been stopped.
using StandbyDuties = std::map<HostId, std::vector<GuestId>>;

bool needs_standbys(const Guest& guest);
// At most one for each seat. Those that it has are kept for as long as no other host is better.
std::vector<HostId> choose_standbys(const Observation& seen, const Guest& guest,
                                    const StandbyDuties& duties);

}  // namespace tercet::controller
