// The ladder: what each rung allows a guest's hosts, and takes from the guest.
//
// A guest on rung 0 has the settings that it was deployed with. One that has spent its budget of
// slips climbs a rung with each further slip, and each rung makes the next slip harder to cause.
// docs/schedule.md has the argument.
#pragma once

#include "common/model/debt.h"
#include "common/model/spec.h"

namespace tercet {

using Rung = unsigned;

// A guest's place on the ladder. Each entry of its log carries it, so it outlives a gateway.
struct LadderState {
  VirtualTime paid_at;  // When all of its slips so far will have been paid off.
  Rung rung = 0;
  uint64_t slips = 0;           // Since it was deployed, its start included.
  VirtualTime hiccups_paid_at;  // See protocol::SlipBudget.
  VirtualTime overruns_paid_at;

  TERCET_FIELDS(paid_at, rung, slips, hiccups_paid_at, overruns_paid_at)
};

// As in the table of docs/schedule.md.
enum class SlipKind : uint8_t {
  kLateStep,
  kLateSave,
  kResumption,  // A change of gateway, or a quorum that is lost or returns.
  kLateMedian,
  kCongestion,
  kClockJump,
  kOverflow,
  kUpgrade,
};
constexpr size_t kSlipKinds = 8;

// A guest's budget of slips. Its levels are the rungs.
Debt::Terms slip_terms(const Timing& timing);
// What it means for a guest that its slips take `debt` to pay off.
uint32_t slips_left(const Timing& timing, Duration debt);
Rung rung_for(const Timing& timing, Duration debt);

// From the start of a step to the release of what the guest made in it.
Duration deadline_on(const Timing& timing, Rung rung);
// How late a seat may be in logging a batch, and still propose its anchor.
Duration grace_on(const Timing& timing, Rung rung);
// How often the guest's speed and its admitted rate are halved, this far beyond its budget.
unsigned slowdown_on(Rung rung);
// On this rung a guest is suspended, so that nothing more can slip until it comes down.
Rung top_rung(const Timing& timing);

// What is late waits twice as long, then four times, and so on. But a wait that doubled for ever
// would double every outage, so from this length on it grows in equal steps.
constexpr Duration kLongestLadderStep = 320ms;

// A change of gateway is one slip if sealing resumes within this many ticks of the log's recovery.
constexpr int kTicksToResume = 4;

// The most that a guest's slips can tell anybody in a time t is `burst_bits + bits_per_second * t`.
// That holds even against an attacker who chooses the moment and the size of each.
struct LeakBound {
  double burst_bits = 0;
  double bits_per_second = 0;

  TERCET_FIELDS(burst_bits, bits_per_second)
};
LeakBound leak_bound(const Timing& timing);
// The bits a second that slips can tell if they come at this rate. The budget is left aside.
double leak_at(const Timing& timing, double slips_per_second);

}  // namespace tercet
