#include "common/spec/ladder.h"

#include <algorithm>

#include "common/base/check.h"

namespace tercet {
namespace {

constexpr Duration kShortestStride = 200ms;
constexpr Rung kStridesOnTopRung = 8;

// The rung that adds one stride.
Rung last_doubling(const Timing& timing) {
  Rung rung = 1;
  for (Duration wait = timing.tick; wait < kShortestStride; wait *= 2) ++rung;
  return rung;
}

}  // namespace

Duration stride(const Timing& timing) { return timing.tick * (1 << (last_doubling(timing) - 1)); }

Rung top_rung(const Timing& timing) { return last_doubling(timing) + kStridesOnTopRung - 1; }

Duration wait_on(const Timing& timing, Rung rung) {
  if (rung == 0) return 0ns;
  TERCET_CHECK(rung <= top_rung(timing));
  const Rung last = last_doubling(timing);
  return rung <= last ? timing.tick * (1 << (rung - 1)) : stride(timing) * (rung - last + 1);
}

Rung rung_within(const Timing& timing, Duration wait) {
  Rung rung = 0;
  while (rung < top_rung(timing) && wait_on(timing, rung + 1) <= wait) ++rung;
  return rung;
}

Rung rung_of_at_least(const Timing& timing, Duration wait) {
  return wait <= 0ns ? 0 : std::min(rung_within(timing, wait - 1ns) + 1, top_rung(timing));
}

Duration grace_on(const Timing& timing, const LadderState& ladder) {
  const Rung rung = ladder.has_long_grace.value ? top_rung(timing) : ladder.rung;
  return timing.grace + wait_on(timing, rung);
}

uint32_t slowed_mips(uint32_t mips, unsigned slowdown) {
  // 1024 times 2^(-n/4), in integers, since every replica must get the very same speed.
  constexpr std::array<uint64_t, 4> kQuarters = {1024, 861, 724, 609};
  const auto stepped = static_cast<uint32_t>(mips * kQuarters[slowdown % 4] / 1024);
  return std::max(1u, stepped >> std::min(slowdown / 4, 31u));
}

}  // namespace tercet
