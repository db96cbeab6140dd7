#include "platform/os/real_stopwatch.h"

#include <gtest/gtest.h>

namespace tercet::net {
namespace {

TEST(RealStopwatchTest, TheLapAfterALongOneIsMeasuredHoweverManyShortOnesCameBefore) {
  RealStopwatch stopwatch;
  for (int lap = 0; lap < 100; ++lap) stopwatch.restart();
  const auto compute_for_a_lap = [&] {
    stopwatch.restart();
    for (const Duration until = thread_cpu_time() + 1ms; thread_cpu_time() < until;) {
    }
    EXPECT_GE(stopwatch.elapsed(), RealStopwatch::kLongLap);
    return stopwatch.computed();
  };
  EXPECT_EQ(compute_for_a_lap(), 0ns);
  for (int lap = 0; lap < 40; ++lap) EXPECT_GE(compute_for_a_lap(), 1ms);
}

}  // namespace
}  // namespace tercet::net
