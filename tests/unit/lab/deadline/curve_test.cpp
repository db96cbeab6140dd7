#include "lab/deadline/curve.h"

#include <gmock/gmock.h>

#include "common/spec/ladder.h"
#include "lab/deadline/plot.h"

namespace tercet::deadline {
namespace {

// An hour of a guest with a tick of 5 ms. The slips are at 4, 10, 20 and 40 ms.
GuestSamples hour_of(const std::string& guest, const std::vector<uint64_t>& without_h1) {
  const std::vector<uint64_t> none(4);
  const api::DeadlineTrialsView before{.tick_ms = 5,
                                       .deadline_ms = 10,
                                       .slip_refill_ms = 30'000,
                                       .epoch = 1,
                                       .deadlines_ms = {4, 10, 20, 40},
                                       .as_it_was = none,
                                       .without = {{"h1", none}, {"h2", none}}};
  api::DeadlineTrialsView after = before;
  after.counted_for_ms = 3'600'000;
  after.steps = 720'000;
  after.without.front().slips = without_h1;
  return {guest, before, after};
}

TEST(Curves, RecommendTheShortestDeadlineAtWhichTheWorstGuestKeepsHalfOfItsBudget) {
  const Curve curve =
      make_curve({hour_of("calm", {9, 9, 0, 0}), hour_of("shop", {900, 500, 59, 3})}).value();
  EXPECT_EQ(curve.recommended_deadline_ms, 20);
  ASSERT_EQ(curve.points.size(), 4u);
  const SlipRate& worst = curve.points[1].one_host_silent;
  EXPECT_NEAR(worst.slips_per_hour, 500, 1e-6);
  EXPECT_EQ(worst.guest + " " + worst.silent_host, "shop h1");
  EXPECT_FALSE(worst.within_budget);
  EXPECT_GT(worst.bits_per_second, curve.bound_bits_per_second);
  EXPECT_NEAR(leak_at({.tick = 5ms, .slip_refill = 30s}, curve.budget_per_hour / 3600),
              curve.bound_bits_per_second, 1e-9);
  EXPECT_LT(curve.points.back().one_host_silent.bits_per_second, 0.03);
}

TEST(Curves, RecommendNoDeadlineThatALongerOneContradicts) {
  EXPECT_EQ(make_curve({hour_of("shop", {0, 5, 100, 0})})->recommended_deadline_ms, 40);
  EXPECT_EQ(make_curve({hour_of("shop", {0, 5, 5, 100})})->recommended_deadline_ms, std::nullopt);
}

TEST(Curves, LeaveOutAGuestWhoseCountsBeganAgain) {
  GuestSamples moved = hour_of("moved", {900, 900, 900, 900});
  ++moved.after.epoch;
  EXPECT_FALSE(make_curve({moved}));
  const Curve curve = make_curve({moved, hour_of("shop", {0, 0, 0, 0})}).value();
  EXPECT_EQ(curve.guests_left_out, 1u);
  EXPECT_EQ(curve.recommended_deadline_ms, 4);
  EXPECT_THAT(plot_svg(curve), testing::Not(testing::ContainsRegex("nan|inf")));
}

}  // namespace
}  // namespace tercet::deadline
