#include "common/base/clock.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

TEST(Clock, RealSecondsBeginWithTheCalendars) {
  // A thread can be put off between any two readings, but not every time.
  Duration nearest = 1s;
  for (int reading = 0; reading < 100; ++reading) {
    const Duration apart = (wall_now().time_since_epoch() - real_now().time_since_epoch()) % 1s;
    nearest = std::min({nearest, apart, 1s - apart});
  }
  EXPECT_LT(nearest, 500us);
}

TEST(Clock, TheKernelIsGivenTimesOfItsOwnClock) {
  const auto kernel_now = [] { return std::chrono::steady_clock::now().time_since_epoch(); };
  const Duration before = kernel_now();
  const timespec given = to_timespec(real_now());
  EXPECT_LE(before, given.tv_sec * 1s + given.tv_nsec * 1ns);
  EXPECT_GE(kernel_now(), given.tv_sec * 1s + given.tv_nsec * 1ns);
}

}  // namespace
}  // namespace tercet
