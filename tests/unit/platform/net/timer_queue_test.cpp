#include "platform/loop/timer_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace tercet::net {
namespace {

// If each firing passed over those that had been set again, this would take an hour.
TEST(TimerQueue, ACrowdOfTimersThatSetThemselvesInThePastFiresOnceInEachTurn) {
  TimerQueue queue;
  std::vector<std::unique_ptr<Timer>> timers(500'000);
  size_t fired = 0;
  for (std::unique_ptr<Timer>& timer : timers) {
    timer = queue.make_timer([&fired, &timer] {
      ++fired;
      timer->set(RealTime{1s});
    });
    timer->set(RealTime{2s});
  }
  queue.fire_due(RealTime{3s});
  EXPECT_EQ(fired, timers.size());
  queue.fire_due(RealTime{3s});
  EXPECT_EQ(fired, 2 * timers.size());
}

}  // namespace
}  // namespace tercet::net
