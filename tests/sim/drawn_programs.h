// Payment handlers that are drawn from calls, sleeps, queues, tickers, locks and large commits meet
// upgrades, full stores, restores and faults of nodes. No card pays twice, and each charge is
// booked once, with its true status or as unknown.
//
// In a third of the seeds the program also crashes, or its tenant overrides a refusal. A plain call
// may then go unbooked, but a stored call may not.
#pragma once

#include <cstdint>

namespace tercet::sim {

uint64_t drawn_programs(uint64_t seed, bool tracing);

}  // namespace tercet::sim
