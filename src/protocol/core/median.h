// The timing rules: what a replica proposes, what three proposals decide, and when outputs leave.
#pragma once

#include <optional>
#include <span>

#include "common/spec/ladder.h"

namespace tercet::protocol {

// How a seat stands when it takes a batch.
struct Lateness {
  VirtualTime anchor;  // The batch's.
  VirtualTime now;     // By the guest's clock.
  Duration lag{};      // How long the oldest entry has waited that the seat has yet to deal with.
  LadderState ladder;  // As the batch gives it.
};

VirtualTime propose(const Timing& timing, const Lateness& seat);

// The median of three seats' proposals, if those heard so far determine it. Of four, the earliest
// three count. There is at most one from each seat, and none from a learner.
std::optional<VirtualTime> median(const Timing& timing, std::span<const VirtualTime> heard);

// When replicas send an output that the guest made at `made`, under `--release at-once`.
VirtualTime output_tick(const Timing& timing, VirtualTime made);

// From a batch's sealing to its anchor.
Duration anchor_delay(const Timing& timing);

}  // namespace tercet::protocol
