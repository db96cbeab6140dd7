#include "protocol/meters/catch_up_monitor.h"

#include <gtest/gtest.h>

#include <functional>

namespace tercet::protocol {
namespace {

class CatchUp : public testing::Test {
 protected:
  static constexpr Duration kStep = 100ms;
  static constexpr Duration kForEver = 10min;
  static constexpr Index kTarget = 10;

  void SetUp() override { begin(0); }
  void begin(unsigned given_up) {
    monitor = CatchUpMonitor(given_up);
    work = {};
    monitor.begin(now);
    monitor.on_following(kTarget);
  }
  // Does `each_step` until the replica has stalled, for `limit` at most. Returns how long that was.
  Duration lasts(const std::function<void()>& each_step, Duration limit = kForEver) {
    const RealTime start = now;
    while (!monitor.has_stalled(now) && now - start < limit) {
      now += kStep;
      each_step();
    }
    return now - start;
  }
  void compute(int percent, bool needed = true) {
    work.cpu_time += kStep * percent / 100;
    monitor.on_work(work, needed, now);
  }
  void chase(Duration backlog) {
    monitor.on_replay({.executed = kTarget, .time_run = kStep, .backlog = backlog}, now);
  }

  RealTime now;
  CatchUpMonitor monitor;
  Work work;
};

TEST_F(CatchUp, WorkOnAGoodHostMayTakeAnyTime) {
  EXPECT_EQ(lasts([&] { compute(50); }), kForEver);
}

TEST_F(CatchUp, AStarvedHostIsFoundOutWithinASecond) {
  EXPECT_LT(lasts([&] { compute(5); }), 1s);
}

TEST_F(CatchUp, ALongReplayIsNotThrownAwayForAHiccup) {
  lasts([&] { compute(100); }, 20s);
  const Duration borne = lasts([&] { compute(0); });
  EXPECT_GT(borne, 10s);
  EXPECT_LT(borne, 30s);
}

TEST_F(CatchUp, AnUnfinishedStandbyIsWaitedForAsLongAsItsWorkIsWorth) {
  const auto starves_once_called = [&](Duration built_for) {
    begin(0);
    lasts([&] { compute(100); }, built_for);
    const CatchUpMonitor as_standby = std::exchange(monitor, CatchUpMonitor());
    monitor.carry_over(as_standby);
    monitor.begin(now);
    return lasts([&] { compute(5); });
  };
  EXPECT_LE(starves_once_called(300ms), 1200ms);
  EXPECT_LE(starves_once_called(600ms), 900ms);
  EXPECT_GT(starves_once_called(20s), 20s);
}

TEST_F(CatchUp, WhenEveryHostIsStarvedALaterLearnerIsKept) {
  begin(2);
  EXPECT_LT(lasts([&] { compute(5); }), 1s);
  begin(5);
  EXPECT_EQ(lasts([&] { compute(5); }), kForEver);
}

TEST_F(CatchUp, AReplicaThatOnlyKeepsPaceWithItsGuestHasStalled) {
  const auto keep_pace = [&] {
    chase(300ms);
    compute(100, /*needed=*/false);
  };
  EXPECT_LT(lasts(keep_pace), 2s);
}

TEST_F(CatchUp, AReplicaThatGainsOnItsGuestHasNot) {
  Duration backlog = 10s;
  EXPECT_EQ(lasts([&] { chase(backlog -= kStep / 2); }, 19s), 19s);
}

TEST_F(CatchUp, AReplicaThatIsNeededMayHoldItsGroundButNotLoseIt) {
  Duration backlog = 3s;
  const auto run_losing = [&](Duration each_step) {
    return lasts([&] {
      chase(backlog += each_step);
      compute(100);
    });
  };
  EXPECT_EQ(run_losing(0ms), kForEver);
  EXPECT_LT(run_losing(kStep / 2), 10s);
}

TEST_F(CatchUp, AReplicaThatKeepsStartingOverHasStalled) {
  const auto start_over = [&] {
    monitor.on_following(kTarget);
    compute(100);
  };
  EXPECT_LT(lasts(start_over), 5s);
}

}  // namespace
}  // namespace tercet::protocol
