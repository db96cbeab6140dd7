// The timing rules: what a replica proposes, what three proposals decide, and when outputs leave.
#pragma once

#include <optional>
#include <span>

#include "common/model/spec.h"

namespace tercet::protocol {

// What a replica proposes for a batch that it takes at `now`, by the guest's clock, while decided
// work has been waiting `run_lag` for it.
VirtualTime propose(const Timing& timing, VirtualTime anchor, VirtualTime now, Duration run_lag);

// Whether seats propose in advance. A shorter grace would not outlast the offer's own journey.
bool takes_offers(const Timing& timing);

// The median of all the seats' proposals, if those heard so far determine it. There is at most
// one from each seat, and none from a learner.
std::optional<VirtualTime> median(const Timing& timing, std::span<const VirtualTime> heard);

// When replicas send an output that the guest made at `made`.
VirtualTime output_tick(const Timing& timing, VirtualTime made);

// From a batch's sealing to its anchor.
Duration anchor_delay(const Timing& timing);

}  // namespace tercet::protocol
