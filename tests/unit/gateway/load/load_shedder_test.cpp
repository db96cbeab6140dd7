#include "gateway/load/load_shedder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <queue>

#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

using enum LoadShedder::Choice;

class LoadShedderTest : public testing::Test {
 protected:
  static constexpr GuestId kBusy{1};
  static constexpr GuestId kQuiet{2};

  RealTime now() const { return process.loop.now(); }
  LoadShedder::Choice ask(GuestId guest, Duration wait, bool opens_connection = false) {
    const auto choice = shedder.choose(guest, {wait, opens_connection}, now());
    if (choice == kRefuse) {
      ++resting;
      shedder.refuse_in_turn(
          guest, [this] { --resting; }, now());
    }
    return choice;
  }
  // Offers a request every `gap`, and returns the part refused.
  double refused(Duration length, const std::function<Duration(Duration elapsed)>& wait_after,
                 Duration gap = 100us, GuestId guest = kBusy) {
    double offered = 0, taken = 0;
    for (Duration elapsed{}; elapsed < length; elapsed += gap, ++offered) {
      taken += ask(guest, wait_after(elapsed)) == kTake;
      world.scheduler.run_for(gap);
    }
    return 1 - taken / offered;
  }
  static auto always(Duration wait) {
    return [wait](Duration) { return wait; };
  }

  sim::World world;
  sim::Process process{world, "g"};
  int resting = 0;
  LoadShedder shedder{process.loop};
};

TEST_F(LoadShedderTest, TheQueueThatAStallLeavesBehindRefusesNothing) {
  EXPECT_EQ(refused(4s, [](Duration elapsed) { return 1s - elapsed / 4; }), 0);
}

TEST_F(LoadShedderTest, StallsDoNotKeepAnOverloadGoing) {
  ASSERT_GT(refused(1s, always(1s)), 0);
  const auto stalling = [](Duration elapsed) {
    return elapsed % 1s < 900ms ? 0ns : 2 * (1s - elapsed % 1s);
  };
  EXPECT_EQ(refused(5s, stalling), 0);
}

TEST_F(LoadShedderTest, InAStandingQueueJustThoseThatWaitedTooLongAreRefused) {
  refused(500ms, always(1s));
  const auto swinging = [](Duration elapsed) { return elapsed % 10ms < 2ms ? 70ms : 60ms; };
  EXPECT_NEAR(refused(3s, swinging), 0.19, 0.015);  // A fifth, less up to 200 a second.
}

TEST_F(LoadShedderTest, AGuestWithFewRequestsIsNeverRefusedAndGetsNewConnections) {
  for (const RealTime end = now() + 1min; now() < end; world.scheduler.run_for(5ms)) {
    ASSERT_EQ(ask(kQuiet, 1s, true), kTake);
  }
}

TEST_F(LoadShedderTest, AGuestIsNotRefusedForAnothersQueue) {
  refused(1s, always(1s));
  EXPECT_EQ(ask(kQuiet, 40ms, true), kTake);
  EXPECT_EQ(refused(1s, always(40ms), 100us, kQuiet), 0);
}

TEST_F(LoadShedderTest, RefusalsEndWithTheQueueAndThenAllIsForgiven) {
  EXPECT_GT(refused(3s, always(1s)), 0);
  EXPECT_EQ(refused(3s, always(0ms)), 0);
  EXPECT_EQ(refused(100ms, always(1s)), 0);
}

TEST_F(LoadShedderTest, AClientThatClosedItsSideIsServedUnlessItHasWaitedLong) {
  EXPECT_EQ(shedder.choose(kQuiet, {.abandoned_after = 10ms}, now()), kTake);
  EXPECT_EQ(shedder.choose(kQuiet, {.abandoned_after = 1s}, now()), kRefuseAndClose);
}

TEST_F(LoadShedderTest, RefusalsThatHaveBeenEarnedLeaveAtOnce) {
  refused(500ms, always(1s));
  const auto seldom_long = [](Duration elapsed) { return elapsed % 2ms == 0ms ? 70ms : 60ms; };
  refused(1s, seldom_long);
  EXPECT_GT(refused(1s, seldom_long), 0.02);
  EXPECT_EQ(resting, 0);
}

TEST_F(LoadShedderTest, OtherRefusalsRestWhileAQueueStandsButNoLongerThanTheLongestRest) {
  refused(3s, always(1s));
  EXPECT_NEAR(resting, LoadShedder::kLongestRest / 100us, 300);
  world.scheduler.run_for(400ms);
  EXPECT_EQ(resting, 0);
}

TEST_F(LoadShedderTest, AFloodKeepsItsNewConnectionsUntilItsRefusalsOutlastTheLongestRest) {
  const auto connect = [&] {
    ask(kBusy, 1s);  // It may be among the few that are spared.
    return ask(kBusy, 1s, true);
  };
  refused(LoadShedder::kLongestRest, always(1s));
  EXPECT_EQ(connect(), kRefuse);
  refused(LoadShedder::kLongestRest, always(1s));
  EXPECT_EQ(connect(), kRefuseAndClose);
}

// A thread whose clients each send again as soon as they are answered.
class EagerClients : public LoadShedderTest {
 protected:
  static constexpr Duration kReply = 40us;
  static constexpr Duration kRefusal = 25us;
  static constexpr Duration kDeadline = 20ms;

  struct Waiting {
    RealTime since;

    bool operator<(const Waiting& other) const { return since > other.since; }
  };
  struct Outcome {
    double goodput = 0;  // As a part of the capacity.
    std::vector<Duration> replies, refusals;
  };

  void connect(int clients) {
    while (clients-- > 0) line.push({now()});
    run(2s);
  }

  void run(Duration length) {
    outcome = {};
    for (const RealTime end = now() + length; now() < end;) {
      world.scheduler.run_for(!line.empty() && line.top().since <= now() ? serve() : kReply);
    }
    outcome.goodput = to_seconds(kReply) * outcome.replies.size() / to_seconds(length);
    std::ranges::sort(outcome.replies);
    std::ranges::sort(outcome.refusals);
  }

  Duration serve() {
    const Waiting first = line.top();
    line.pop();
    const auto choice = shedder.choose(kBusy, {now() - first.since}, now());
    if (choice == kTake) {
      outcome.replies.push_back(now() + kDeadline - first.since);
      line.push({now() + kDeadline});
      return kReply;
    }
    const Task refuse = [this, first] {
      outcome.refusals.push_back(now() - first.since);
      line.push({now()});
    };
    if (choice == kRefuse) shedder.refuse_in_turn(kBusy, refuse, now());
    return kRefusal;
  }

  std::priority_queue<Waiting> line;
  Outcome outcome;
};

TEST_F(EagerClients, AFewTooManyAreAnsweredOrRefusedPromptly) {
  connect(2300);
  run(3s);
  EXPECT_GE(outcome.goodput, 0.8);
  EXPECT_LT(outcome.replies.at(outcome.replies.size() * 99 / 100), 100ms);
  EXPECT_LT(outcome.refusals.at(outcome.refusals.size() / 2), 100ms);
  EXPECT_LT(outcome.refusals.back(), 250ms);
}

TEST_F(EagerClients, FarTooManyMakeOnlyTheRefusalsLate) {
  connect(6000);
  run(5s);
  EXPECT_GE(outcome.goodput, 0.8);
  EXPECT_LT(outcome.replies.at(outcome.replies.size() * 99 / 100), 100ms);
  EXPECT_LT(outcome.refusals.at(outcome.refusals.size() / 2), LoadShedder::kLongestRest);
}

}  // namespace
}  // namespace tercet::gateway
