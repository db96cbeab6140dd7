// The times that a guest's schedule may use: its deadline, and the rungs that lengthen it.
//
// Every one of them comes from a short list. So a time of release says only which of the list it
// was, and slips.h can count what that tells. docs/schedule.md has the argument.
#pragma once

#include <algorithm>

#include "common/spec/spec.h"

namespace tercet {

// What a guest makes in this much of a step leaves at that step's deadline. What it makes later in
// the step leaves a tick after. So its own work can use up no more of a deadline than this.
constexpr Duration head_of_step(const Timing& timing) { return timing.tick / 4; }
// The step at whose deadline something leaves that was made at this time.
constexpr VirtualTime step_of_release(const Timing& timing, VirtualTime made) {
  return round_down(made - head_of_step(timing), timing.tick) + timing.tick;
}

// A large entry takes longer to send, check and sync than the deadline allows for. So its step is
// due later: by 8 ms for each MiB beyond the first 64 KiB. Its size follows from the clients'
// arrivals, so that tells nothing.
constexpr Duration time_for_inputs(size_t bytes) {
  constexpr int64_t kWithinTheDeadline = 64 << 10;
  return std::max<int64_t>(0, bytes - kWithinTheDeadline) * Duration(8ms) / (1 << 20);
}

// With a tick of 8 ms, rungs 1 to 6 add 8, 16, 32, ... 256 ms to the deadline. A wait that doubled
// for ever would double every outage, so rungs 7 to 13 add one more *stride* of 256 ms each.
using Rung = unsigned;
Duration stride(const Timing& timing);
Rung top_rung(const Timing& timing);
Duration wait_on(const Timing& timing, Rung rung);
// The highest rung that adds no more than this.
Rung rung_within(const Timing& timing, Duration wait);
// The lowest that adds at least this, or else the top one.
Rung rung_of_at_least(const Timing& timing, Duration wait);

// What is left of a guest's speed after so many slowdowns. Four of them halve it.
uint32_t slowed_mips(uint32_t mips, unsigned slowdown);
constexpr unsigned kSixthsToHalve = 4;

// Where a guest stands. Each entry of its log carries this, so that it outlives a gateway.
struct LadderState {
  uint64_t slips = 0;   // Those charged since it was deployed, its start included.
  VirtualTime paid_at;  // When all of them will have been paid off.
  Rung rung = 0;
  VirtualTime held_until;  // It keeps that rung until then.
  VirtualTime slowed_until;
  VirtualTime unused;                                // Format 3 has a field here.
  Duration deadline{};                               // On rung 0.
  Since<Format::kFourth, VirtualTime> leak_paid_at;  // See protocol::LeakMeter.
  // A seat's grace is the top rung's. Only a gateway of the last release leaves this out.
  Since<Format::kFourth, bool> has_long_grace;

  bool operator==(const LadderState&) const = default;
  TERCET_FIELDS(slips, paid_at, rung, held_until, slowed_until, unused, deadline, leak_paid_at,
                has_long_grace)
};

// How late a seat may be in logging a batch, and still propose its anchor.
Duration grace_on(const Timing& timing, const LadderState& ladder);

}  // namespace tercet
