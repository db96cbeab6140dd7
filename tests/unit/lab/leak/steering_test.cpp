#include "lab/leak/steering.h"

#include <gtest/gtest.h>

#include "lab/leak/pipelined_pairs.h"
#include "lab/load/random.h"

namespace tercet::leak {
namespace {

// How many of the bursts went over a threshold that scatters by a tenth.
int overruns_of(Steering& steering, int bursts, double threshold) {
  load::Random random(1);
  int overruns = 0;
  for (int burst = 0; burst < bursts; ++burst) {
    const bool overran = steering.amount() > threshold * (0.95 + 0.1 * random.fraction());
    steering.observe(overran);
    overruns += overran;
  }
  return overruns;
}

TEST(Steering, FindsAThresholdAndGoesOverItAsOftenAsItMeansTo) {
  Steering steering(1000, 1e7, 0.5);
  overruns_of(steering, 100, 50'000);
  EXPECT_NEAR(steering.amount(), 50'000, 5000);
  EXPECT_NEAR(overruns_of(steering, 1000, 50'000), 500, 20);
}

TEST(PairAim, FindsEitherEndOfTheSpanInWhichPairsAreSplitAndFollowsIt) {
  constexpr Duration kSpan = 200us;
  for (const Pairing::End end : {Pairing::End::kFirst, Pairing::End::kLast}) {
    PairAim aim(8ms, end);
    for (const Duration first : {5ms, 1ms}) {
      for (int pair = 0; pair < 1000; ++pair) {
        aim.observe(aim.phase(), aim.phase() >= first && aim.phase() < first + kSpan);
      }
      EXPECT_LT(abs(aim.phase() - first - (end == Pairing::End::kLast ? kSpan : 0us)), 10us);
    }
  }
}

TEST(Steering, StaysAtTheThresholdOnABudget) {
  Steering steering(1000, 1e7, 0.004);
  EXPECT_NEAR(overruns_of(steering, 18'000, 50'000), 72, 15);
  EXPECT_NEAR(steering.amount(), 47'500, 2500);
}

TEST(Steering, FollowsAThresholdThatDoubles) {
  Steering steering(1000, 1e7, 0.004);
  overruns_of(steering, 1000, 50'000);
  overruns_of(steering, 2000, 100'000);
  EXPECT_NEAR(steering.amount(), 95'000, 5000);
}

}  // namespace
}  // namespace tercet::leak
