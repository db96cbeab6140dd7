// Every way in which the hosts' pace can show.
//
// A slip is one item in a guest's list: a tick, a kind, and one of that kind's sizes. Whatever the
// guest and its clients observe follows from that list, and from what the leak meter has charged:
// see leak_costs.h. protocol::SlipBudget checks each slip's size against the table below.
#pragma once

#include <array>
#include <string_view>

#include "common/spec/leak_costs.h"

namespace tercet {

enum class SlipKind : uint8_t {
  kLateStep,     // Outputs wait.
  kLateSave,     // Acknowledgements wait.
  kResumption,   // Sealing begins or resumes, and outputs wait. Or a pause's hold is cut short.
  kLateMedian,   // An input is delivered after its anchor.
  kCongestion,   // Inputs are refused, or the guest is frozen, or both.
  kLongEnd,      // One of those five, or a late archive, outlasted its sizes and ends now.
  kQuorumLost,   // Sealing stops.
  kNewGateway,   // Another gateway has the log.
  kClockJump,    // The guest's clock skips time in which it had work.
  kOverflow,     // Too many outputs are held, and some are dropped.
  kUpgrade,      // It begins, once two hosts have loaded the module.
  kOverrun,      // Only a gateway of an earlier release reports this,
  kStraggler,    // this,
  kNewDeadline,  // and this.
  kOverload,     // A limit on its requests is cut to what its hosts can run, or lifted.
  kLateArchive,  // Calls wait for the archive, and so do replies if the guest asks for that.
};

// A congestion is looked at again after each stride.
constexpr uint32_t kCongestionCauses = 4;
constexpr uint32_t kCongestionLengths = 5;  // One to four strides, or longer.

// What is left of the admitted rate after a cut. A first cut may be deep, and later ones are fine.
constexpr std::array kCutShares = {0.09, 0.2, 0.31, 0.44, 0.57, 0.68, 0.77, 0.84, 0.91};
// The one other size of such a slip: the limit is lifted.
constexpr uint32_t kLifted = kCutShares.size();

struct SlipType {
  SlipKind kind;
  std::string_view name;
  uint32_t (*sizes)(const Timing&);
};

// The rung on which a wait ends, or that it outlasted the top one.
uint32_t sizes_of_a_wait(const Timing& timing);
// See size_of_late_median().
uint32_t sizes_of_a_late_median(const Timing& timing);
template <uint32_t kCount>
constexpr uint32_t fixed_sizes(const Timing&) {
  return kCount;
}

// In the order of SlipKind.
constexpr std::array kSlipTypes = {
    SlipType{SlipKind::kLateStep, "late-step", sizes_of_a_wait},
    SlipType{SlipKind::kLateSave, "late-save", sizes_of_a_wait},
    SlipType{SlipKind::kResumption, "resumption", sizes_of_a_wait},
    SlipType{SlipKind::kLateMedian, "late-median", sizes_of_a_late_median},
    SlipType{SlipKind::kCongestion, "congestion",
             fixed_sizes<kCongestionCauses * kCongestionLengths>},
    SlipType{SlipKind::kLongEnd, "long-end", fixed_sizes<6>},  // The kind that ends.
    SlipType{SlipKind::kQuorumLost, "quorum-lost", fixed_sizes<1>},
    SlipType{SlipKind::kNewGateway, "new-gateway", fixed_sizes<1>},
    SlipType{SlipKind::kClockJump, "clock-jump", fixed_sizes<1>},
    SlipType{SlipKind::kOverflow, "overflow", fixed_sizes<1>},
    SlipType{SlipKind::kUpgrade, "upgrade", fixed_sizes<1>},
    SlipType{SlipKind::kOverrun, "overrun", fixed_sizes<1>},
    SlipType{SlipKind::kStraggler, "straggler", fixed_sizes<2>},
    SlipType{SlipKind::kNewDeadline, "new-deadline", fixed_sizes<16>},
    SlipType{SlipKind::kOverload, "overload", fixed_sizes<kLifted + 1>},
    SlipType{SlipKind::kLateArchive, "late-archive", sizes_of_a_wait},
};
constexpr size_t kSlipKinds = kSlipTypes.size();

constexpr const SlipType& type_of(SlipKind kind) {
  return kSlipTypes.at(static_cast<size_t>(kind));
}

// A late seat proposes a time on a grid that is about as coarse as it is late. So after any anchor
// there are few such times, and this numbers them. Empty for any other time.
std::optional<uint32_t> size_of_late_median(const Timing& timing, VirtualTime anchor,
                                            VirtualTime time);

// A guest's debt of slips is one duration: how long they will yet take to pay off, one after
// another. While it owes over `slip_burst` of them, it keeps the rung that it is on.
int64_t slips_owed(const Timing& timing, Duration debt);
uint32_t slips_left(const Timing& timing, Duration debt);
// No slip adds to a debt beyond this. By default that is one slip over the burst, so no trouble
// holds a rung for longer than a refill. A small burst, which is a strict budget, has more room.
Duration most_debt(const Timing& timing);

// The bits a second that slips can tell if they come at this rate. The budget is left aside.
double leak_at(const Timing& timing, double slips_per_second);

}  // namespace tercet
