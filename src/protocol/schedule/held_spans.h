// Collects the spans in which a guest's outputs are held, for the entries that grant that time.
//
// For example, the step at 80 ms misses its deadline, which is judged on the tick at 88, and leaves
// on the tick at 1,112. The span from 152 to 1,120 is held. If an entry is sealed on every tick,
// each carries its own 8 ms of that. If the guest is idle, the next entry carries all of it.
//
// Invariants:
//
//   1. A span is in the entry that grants its time, so no replica has run past it.
//   2. A guest with an open call can measure a span. So for a guest on a schedule, both ends follow
//      from counted slips, its own large bodies, the Bystanders or its gateway's failure. Where
//      entries cut a span does depend on the hosts, and replica::HeldClock hides that.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/model/held_span.h"

namespace tercet::protocol {

enum class HoldCause : uint8_t {
  kLateStep,
  kNoService,  // Results cannot be sealed: there is no quorum, or the guest is congested.
  kArchive,
  kReview,
  kBystanders,
  kCount,
};

// Every time is a whole number of ticks.
class HeldSpans {
 public:
  // A shorter delay is ordinary latency.
  static constexpr Duration kLeastDelay = 64ms;

  explicit HeldSpans(Duration tick) : least_delay_((kLeastDelay + tick - 1ns) / tick * tick) {}

  Duration least_delay() const { return least_delay_; }

  // Each does nothing if that cause has already begun, or ended. Causes may overlap.
  void begin(HoldCause cause, VirtualTime from);
  void end(HoldCause cause, VirtualTime until);
  void add(HeldSpan span) { add_to(ended_, span); }
  // Every output of this span waits for `wait`. All but least_delay() of each such wait is held, so
  // that the guest's clock is slow, and does not stand for as long as large bodies keep coming.
  void add_standing_wait(HeldSpan span, Duration wait);

  // What is held between the last horizon and this one, in order. None overlap.
  std::vector<HeldSpan> take(VirtualTime horizon);

 private:
  // Beyond so many between two entries, the oldest gap counts as held too.
  static constexpr size_t kMaxEnded = 16;

  void add_to(std::vector<HeldSpan>& spans, HeldSpan span) const;
  std::vector<HeldSpan> joined(std::vector<HeldSpan> spans, VirtualTime horizon) const;

  const Duration least_delay_;
  std::array<std::optional<VirtualTime>, static_cast<size_t>(HoldCause::kCount)> since_;
  std::vector<HeldSpan> ended_;
  std::vector<HeldSpan> standing_;
  VirtualTime horizon_;
};

}  // namespace tercet::protocol
