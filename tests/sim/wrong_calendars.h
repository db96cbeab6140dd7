// Stories of machines whose calendars are wrong by days, with all the nodes on them.
#pragma once

#include <cstdint>

namespace tercet::sim {

// One of three or more, from before the deployment or from later on. No client notices, and the
// guest's clock does not jump.
uint64_t one_wrong_calendar(uint64_t seed, bool tracing);

// All at once, in a cluster of any number of machines. Fresh UUIDv7s may be refused until they are
// corrected, but no key is forgotten.
uint64_t all_calendars_wrong(uint64_t seed, bool tracing);

}  // namespace tercet::sim
