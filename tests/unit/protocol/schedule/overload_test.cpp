// A whole Schedule, in front of hosts that are only a queue with a speed.
#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "protocol/schedule/schedule.h"

namespace tercet::protocol {
namespace {

// In requests a tick. The hosts' capacity is then 2,500 a second.
constexpr double kCapacity = 20;

class Overload : public testing::Test {
 protected:
  struct Outcome {
    int refused = 0;
    double served = 0;  // As a share of kCapacity.
    Duration p99{};
  };

  Overload() {
    Entry first{.index = 1};
    schedule.begin_epoch(first);
    schedule.on_tick(kHealthy, now);
    schedule.admission().set_voting_seats(0b111);
  }

  // Both `load` and `speed` are shares of kCapacity. Hosts with no speed say nothing.
  Outcome run(Duration span, double load, double speed = 1) {
    Outcome outcome;
    std::vector<Duration> latencies;
    for (const VirtualTime end = now + span; now < end;) {
      int admitted = 0;
      for (int left = std::poisson_distribution(load * kCapacity)(random); left > 0; --left) {
        ++(schedule.refusal(now - timing.tick) ? outcome.refused : admitted);
      }
      unanswered.insert(unanswered.end(), admitted, now);
      queue.emplace_back(now, admitted);
      if (speed > 0) work(speed * kCapacity);
      const VirtualTime due = schedule.release_outputs(now, now, VirtualTime::max());
      for (; !unanswered.empty() && unanswered.front() < due; unanswered.pop_front()) {
        latencies.push_back(now - unanswered.front() + timing.tick + timing.deadline);
      }
      now += timing.tick;
      if (schedule.next_tick(kHealthy, now).value_or(end) <= now) schedule.on_tick(kHealthy, now);
    }
    std::ranges::sort(latencies);
    if (!latencies.empty()) outcome.p99 = latencies[latencies.size() * 99 / 100];
    outcome.served = latencies.size() / (kCapacity * (span / timing.tick));
    return outcome;
  }

  void work(double requests) {
    const VirtualTime saved = now - path;
    for (; !queue.empty() && queue.front().first <= saved; queue.pop_front()) {
      requests -= queue.front().second;
      queue.front().second = -requests;
      if (requests < 0) break;
    }
    const VirtualTime reached = queue.empty() ? now + timing.tick : queue.front().first;
    schedule.on_reached(reached);
    const auto running = reached <= saved ? std::optional(reached) : std::nullopt;
    for (Slot slot = 0; slot < kSeats; ++slot) {
      schedule.admission().on_progress(slot, {saved, running}, now);
    }
  }

  int64_t owed() const { return schedule.budget().owed(now); }
  uint64_t cuts_and_lifts() const { return schedule.budget().slips_of(SlipKind::kOverload); }

  static constexpr Schedule::Hosts kHealthy{.can_seal = true};
  const Timing timing;
  const Duration usual_p99 = timing.tick + timing.deadline;
  Schedule schedule{timing, {}};
  VirtualTime now;
  Duration path{};  // How long it takes to save an entry.
  std::mt19937 random{1};
  std::deque<std::pair<VirtualTime, double>> queue;  // Steps, and the requests left of each.
  std::deque<VirtualTime> unanswered;
};

TEST_F(Overload, RefusesNothingForStallsOrRunsOfThem) {
  for (int noise = 0; noise < 24; ++noise) {
    ASSERT_EQ(run(1min, 0.5).refused, 0);
    for (int stalls = 1 + noise % 4; stalls > 0; --stalls) {
      const double length = 20 * std::pow(75, std::uniform_real_distribution()(random));
      ASSERT_EQ(run(static_cast<int>(length) * 1ms, 0.5, 0).refused, 0);
      ASSERT_EQ(run(40ms + random() % 200 * 1ms, 0.5).refused, 0);
    }
  }
  EXPECT_EQ(cuts_and_lifts(), 0u);
}

TEST_F(Overload, RefusesNothingForOutagesEveryThreeSeconds) {
  for (const Duration stall : {30ms, 60ms, 600ms, 1500ms, 100ms, 200ms}) {
    EXPECT_EQ(run(stall, 0.5, 0).refused, 0);
    EXPECT_EQ(run(3s - stall, 0.5).refused, 0);
  }
}

TEST_F(Overload, RefusesNothingForASlowNetworkOrDisk) {
  for (const Duration delay : {40ms, 96ms, 200ms, 800ms, 0ms}) {
    path = delay;
    EXPECT_EQ(run(1min, 0.7).refused, 0);
  }
}

// To hosts that are slower than the guest's clock, a garbage collection looks like this.
TEST_F(Overload, RefusesNothingOfASteadyLoadForAQueueThatPasses) {
  run(5s, 0.5);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(run(600ms, 0.5, 0.25).refused, 0);
    EXPECT_EQ(run(2s, 0.5).refused, 0);
  }
}

TEST_F(Overload, ASlowdownThatIsTooBriefForACutIsSoonOver) {
  run(5s, 0.5);
  run(600ms, 0.5, 0.25);
  ASSERT_EQ(cuts_and_lifts(), 0u);
  run(5s, 0.5);
  EXPECT_EQ(run(1s, 0.5).refused, 0);
  run(3s, 0.3);
  EXPECT_EQ(run(1s, 0.3).p99, usual_p99);
}

TEST_F(Overload, ACutForHostsThatWereSlowOnlyBrieflyIsSoonOver) {
  run(5s, 0.5);
  run(1200ms, 0.5, 0.25);
  ASSERT_EQ(cuts_and_lifts(), 1u);
  run(5s, 0.5);
  EXPECT_EQ(run(1s, 0.5).refused, 0);
  run(3s, 0.3);
  EXPECT_EQ(run(1s, 0.3).p99, usual_p99);
}

TEST_F(Overload, FollowsACapacityThatFallsAndRises) {
  run(30s, 2);
  run(2s, 2, 0.5);
  EXPECT_LT(run(30s, 2, 0.5).p99, 250ms);
  run(40s, 2);
  EXPECT_GT(run(30s, 2).served, 0.8);
}

TEST_F(Overload, AnswersPromptlyAfterALullInAFlood) {
  run(30s, 3);
  run(700ms, 1e-9);
  const Outcome after = run(10s, 3);
  EXPECT_GT(after.served, 0.7);
  EXPECT_LT(after.p99, 250ms);
}

// An open bug, so the p99 is expected to fail. This test fails once the bug is gone.
TEST_F(Overload, OpenBugAnswersPromptlyAfterALullAsLongAsARetryWaits) {
  static constexpr Duration kLongestP99 = 250ms;
  run(30s, 3);
  run(1200ms, 1e-9);
  const Outcome after = run(10s, 3);
  ASSERT_GT(after.served, 0.7);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(after.p99, kLongestP99), "kLongestP99");
}

class OverloadAt : public Overload, public testing::WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(TimesTheCapacity, OverloadAt, testing::Values(1.05, 1.3, 3, 10));

TEST_P(OverloadAt, ServesMostOfTheCapacityPromptlyForLongAndPaysOffItsSlips) {
  run(10s, GetParam());
  for (int minute = 0; minute < 20; ++minute) {
    const Outcome outcome = run(1min, GetParam());
    ASSERT_GT(outcome.served, 0.8);
    ASSERT_LT(outcome.p99, 250ms);
    ASSERT_LE(owed(), timing.slip_burst / 2);
  }
}

TEST_P(OverloadAt, IsAsBeforeSoonAfterTheLoadFalls) {
  for (const Duration flood : {10s, 120s}) {
    run(flood, GetParam());
    run(9s, 0.3);
    const Outcome after = run(1s, 0.3);
    EXPECT_EQ(after.refused, 0);
    EXPECT_EQ(after.p99, usual_p99);
  }
}

}  // namespace
}  // namespace tercet::protocol
