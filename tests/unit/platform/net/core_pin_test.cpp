#include "platform/os/core_pin.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "common/base/clock.h"

namespace tercet::net {
namespace {

class PinPolicyTest : public testing::Test {
 protected:
  // Both are shares of the time.
  bool review(double waited, double ran = 0.05) {
    constexpr Duration kPeriod = 200ms;
    usage.at += kPeriod;
    usage.ran += std::chrono::duration_cast<Duration>(kPeriod * ran);
    usage.waited += std::chrono::duration_cast<Duration>(kPeriod * waited);
    return policy.review(usage);
  }

  PinPolicy::Usage usage;
  PinPolicy policy{usage};
};

TEST_F(PinPolicyTest, AnIdleOrBusyThreadIsNotPinned) {
  EXPECT_FALSE(review(0, 0.25));
  EXPECT_FALSE(review(0, 0.001));
  EXPECT_TRUE(review(0));
  EXPECT_FALSE(review(0, 0.001));
}

TEST_F(PinPolicyTest, APinLastsUntilSomethingElseTakesTheCore) {
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(review(0.005));
  EXPECT_FALSE(review(0.2));
  EXPECT_TRUE(review(0.005));
}

TEST_F(PinPolicyTest, WherePinsAlwaysDoHarmTheyAreSeldomTried) {
  int pinned_rounds = 0;
  bool is_pinned = false;
  for (int round = 0; round < 1000; ++round) {
    is_pinned = review(is_pinned ? 0.3 : 0.01);
    pinned_rounds += is_pinned;
  }
  EXPECT_GT(pinned_rounds, 5);
  EXPECT_LT(pinned_rounds, 25);
}

TEST_F(PinPolicyTest, AWaitThatWasUsualIsNotAcceptedForEver) {
  ASSERT_TRUE(review(0.3));
  int rounds = 0;
  while (rounds < 100 && review(0.3)) ++rounds;
  EXPECT_GT(rounds, 10);
  EXPECT_LT(rounds, 25);
}

class CorePinTest : public testing::Test {
 protected:
  static cpu_set_t own_cores() {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof cores, &cores);
    return cores;
  }
  static int count_own_cores() {
    const cpu_set_t cores = own_cores();
    return CPU_COUNT(&cores);
  }
  // As `taskset --all-tasks` does.
  static void confine_all_threads(const cpu_set_t& cores) {
    for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
      sched_setaffinity(std::stoi(thread.path().filename()), sizeof cores, &cores);
    }
  }

  void SetUp() override {
    const RealTime limit = real_now() + 60s;
    while (count_own_cores() > 1 && real_now() < limit) {
      for (const Duration until = thread_cpu_time() + 300us; thread_cpu_time() < until;) {
      }
      std::this_thread::sleep_for(4ms);
      pin->on_turn(real_now());
    }
    ASSERT_EQ(count_own_cores(), 1);
  }
  void TearDown() override { confine_all_threads(all_cores); }

  const cpu_set_t all_cores = own_cores();
  std::optional<CorePin> pin{std::in_place};
};

TEST_F(CorePinTest, TheProcessAndItsNewThreadsKeepAllTheirCores) {
  EXPECT_EQ(count_usable_cores(), CPU_COUNT(&all_cores));
  std::thread([&] {
    unpin_this_thread();
    EXPECT_EQ(count_own_cores(), CPU_COUNT(&all_cores));
  }).join();
  EXPECT_EQ(count_own_cores(), 1);
  pin.reset();
  EXPECT_EQ(count_own_cores(), CPU_COUNT(&all_cores));
}

TEST_F(CorePinTest, AProcessThatIsConfinedWhilePinnedStaysConfined) {
  confine_all_threads(own_cores());
  pin.reset();
  EXPECT_EQ(count_own_cores(), 1);
  EXPECT_EQ(count_usable_cores(), 1);
}

}  // namespace
}  // namespace tercet::net
