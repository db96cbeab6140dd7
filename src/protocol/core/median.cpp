#include "protocol/core/median.h"

#include <algorithm>
#include <array>

#include "common/base/check.h"
#include "common/base/replication.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {

// A late proposal is rounded up to a grid that is about as coarse as the seat is late. So a late
// median is one of a few values, and the batches that follow it get the same one.
VirtualTime propose(const Timing& timing, const Lateness& seat) {
  const VirtualTime sealed = seat.anchor - anchor_delay(timing);
  const Duration behind = std::max({0ns, seat.now - sealed, std::min(seat.lag, kMaxGap)});
  if (timing.rule != TimingRule::kAnchored) return seat.anchor + behind;
  if (behind <= grace_on(timing, seat.ladder)) return seat.anchor;

  Duration grid = timing.tick;
  while (2 * grid <= std::min(behind, stride(timing))) grid *= 2;
  return round_up(seat.anchor + behind, grid);
}

std::optional<VirtualTime> median(const Timing& timing, std::span<const VirtualTime> heard) {
  static_assert(kSeats == 3, "the median of more seats needs other rules than these");
  TERCET_CHECK(heard.size() <= timing.seats() || timing.can_have_seats(heard.size()));
  if (heard.size() >= kSeats) {
    std::array<VirtualTime, kSeats> earliest;
    std::partial_sort_copy(heard.begin(), heard.end(), earliest.begin(), earliest.end());
    return earliest[1];
  }
  if (heard.size() == timing.seats()) return heard[0];
  // Whatever the third seat says, it is on one side of an equal pair.
  const bool equal_pair = heard.size() == kQuorum && heard[0] == heard[1];
  if (equal_pair && timing.rule == TimingRule::kAnchored) return heard[0];
  return std::nullopt;
}

VirtualTime output_tick(const Timing& timing, VirtualTime made) {
  if (timing.rule != TimingRule::kAnchored) return made;
  return round_down(made, timing.tick) + timing.tick;
}

Duration anchor_delay(const Timing& timing) {
  return timing.rule == TimingRule::kNone ? 0ns : timing.delay;
}

}  // namespace tercet::protocol
