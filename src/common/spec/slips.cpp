#include "common/spec/slips.h"

#include <algorithm>
#include <cmath>

namespace tercet {
namespace {

static_assert([] {
  size_t place = 0;
  return std::ranges::all_of(
      kSlipTypes, [&](const SlipType& type) { return static_cast<size_t>(type.kind) == place++; });
}());

// A seat that is from one to two grids late proposes a multiple of that grid, which is then at most
// three grids after the anchor. The coarsest grid is a stride, and goes on as far as the ladder.
constexpr uint32_t kPointsOfAFineGrid = 3;
constexpr uint32_t kPointsOfTheCoarsestGrid = 8;

// Of each slip, when slips come this many ticks apart.
double bits_a_slip(const Timing& timing, double ticks_a_slip) {
  double sizes = 0;
  for (const SlipType& type : kSlipTypes) sizes += type.sizes(timing);
  return std::log2(M_E * (ticks_a_slip + 1) * sizes);
}

}  // namespace

uint32_t sizes_of_a_wait(const Timing& timing) { return top_rung(timing) + 2; }

uint32_t sizes_of_a_late_median(const Timing& timing) {
  uint32_t sizes = kPointsOfTheCoarsestGrid + 1;  // The last is for a time on no grid.
  for (Duration grid = timing.tick; grid < stride(timing); grid *= 2) sizes += kPointsOfAFineGrid;
  return sizes;
}

std::optional<uint32_t> size_of_late_median(const Timing& timing, VirtualTime anchor,
                                            VirtualTime time) {
  uint32_t finer_sizes = 0;
  for (Duration grid = timing.tick; grid <= stride(timing); grid *= 2) {
    const uint32_t points = grid < stride(timing) ? kPointsOfAFineGrid : kPointsOfTheCoarsestGrid;
    const int64_t point = (time - round_down(anchor, grid)) / grid;
    if (time == round_down(time, grid) && point >= 1 && point <= points) {
      return finer_sizes + point - 1;
    }
    finer_sizes += points;
  }
  return std::nullopt;
}

int64_t slips_owed(const Timing& timing, Duration debt) {
  return debt <= 0ns ? 0 : (debt - 1ns) / timing.slip_refill + 1;
}

uint32_t slips_left(const Timing& timing, Duration debt) {
  return std::max<int64_t>(0, timing.slip_burst - slips_owed(timing, debt));
}

Duration most_debt(const Timing& timing) {
  constexpr int64_t kRoomOfAStrictBudget = 32;
  return std::max(int64_t{timing.slip_burst} + 1, kRoomOfAStrictBudget) * timing.slip_refill;
}

// There are at most (e (T + n) K / n)^n lists of up to n slips, of K sizes in all, in T ticks.
double leak_at(const Timing& timing, double slips_per_second) {
  if (slips_per_second <= 0) return 0;
  return slips_per_second * bits_a_slip(timing, 1 / slips_per_second / to_seconds(timing.tick));
}

}  // namespace tercet
