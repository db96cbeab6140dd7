#include "net/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <deque>
#include <functional>
#include <thread>

namespace tercet::net {
namespace {

// A descriptor that is readable for ever.
struct Busy final : Poller::Watcher {
  Busy(Poller& poller, Priority priority, std::function<void()> work)
      : work(std::move(work)), watch(poller, descriptor.get(), *this, priority) {
    watch.want(true, false);
  }
  void on_ready(bool, bool) override { work(); }

  std::function<void()> work;
  Descriptor descriptor{eventfd(1, 0)};
  Poller::Watch watch;
};

TEST(PollerTest, AnUrgentSocketDoesNotQueueBehindACrowd) {
  Poller poller;
  std::deque<Busy> sockets;
  int ordinary = 0, urgent = 0;
  while (sockets.size() < 500)
    sockets.emplace_back(poller, Priority::kOrdinary, [&] { ++ordinary; });
  sockets.emplace_back(poller, Priority::kUrgent, [&] { ++urgent; });
  while (ordinary < 400) poller.wait(RealTime::max());
  EXPECT_GE(urgent, 10);
}

TEST(PollerTest, AnOrdinarySocketDoesNotQueueBehindThoseOfLowPriority) {
  Poller poller;
  std::deque<Busy> sockets;
  int low = 0, ordinary = 0;
  while (sockets.size() < 500) {
    sockets.emplace_back(poller, Priority::kOrdinary, [&] { ++low; });
    sockets.back().watch.set_priority(Priority::kLow);
  }
  sockets.emplace_back(poller, Priority::kOrdinary, [&] { ++ordinary; });
  while (low < 400) poller.wait(RealTime::max());
  EXPECT_GE(ordinary, 10);
}

TEST(PollerTest, ACrowdIsMeasuredForAsLongAsItLasts) {
  for (const Priority priority : {Priority::kOrdinary, Priority::kLow}) {
    Poller poller;
    std::deque<Busy> sockets;
    int served = 0;
    while (sockets.size() < 200) {
      sockets.emplace_back(poller, priority, [&] {
        ++served;
        std::this_thread::sleep_for(100us);
      });
    }
    while (served < 500) poller.wait(RealTime::max());
    EXPECT_GE(poller.crowd().wait, 150 * 100us);
    EXPECT_NEAR(poller.crowd().size, 200, 50);
    sockets.clear();
    for (int turn = 0; turn < 2; ++turn) poller.wait(RealTime{});
    EXPECT_EQ(poller.crowd().wait, 0ns);
  }
}

TEST(PollerTest, SlowSocketsYieldToADeadlineAndEachStillHasItsTurn) {
  Poller poller;
  std::deque<Busy> sockets;
  std::vector<size_t> served;
  while (sockets.size() < 3) {
    sockets.emplace_back(poller, Priority::kOrdinary, [&, number = sockets.size()] {
      served.push_back(number);
      std::this_thread::sleep_for(1ms);
    });
  }
  poller.wait(RealTime{});
  EXPECT_EQ(served.size(), 1);
  sockets.pop_back();
  while (served.size() < 3) poller.wait(RealTime{});
  EXPECT_EQ(served, (std::vector<size_t>{0, 1, 0}));
}

}  // namespace
}  // namespace tercet::net
