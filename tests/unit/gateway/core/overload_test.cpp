// Hosts that are offered three times what they can run, by clients that never retry.
#include <gtest/gtest-spi.h>

#include "stage.h"

namespace tercet::gateway {
namespace {

constexpr int kCapacity = 190;  // In requests a second, at the pace below.
constexpr Duration kLongestP99 = 250ms;

class OverloadedHosts : public Stage {
 protected:
  struct Outcome {
    double served = 0;  // In requests a second.
    size_t refused = 0;
    Duration p50{}, p99{};
  };

  OverloadedHosts() { spec.env = {"WORK=100000"}; }

  void SetUp() override {
    Stage::SetUp();
    for (Machine& machine : machines) {
      machine.process->loop.pace.guest_piece = 20us;
      machine.process->loop.pace.cpu_percent = 2;
    }
  }

  // The requests of each `period` come together.
  Outcome offer(int per_second, Duration span, Duration period = 1ms) {
    std::vector<std::pair<sim::Instant, const Heard*>> sent;
    for (Duration passed = period; passed <= span; passed += period) {
      while (std::ssize(sent) < passed * per_second / 1s) {
        sent.emplace_back(world.scheduler.now(), &send());
      }
      world.scheduler.run_for(period);
    }
    Outcome outcome;
    std::vector<Duration> took;
    for (const auto& [at, heard] : sent) {
      EXPECT_TRUE(is_answered(*heard, 10s));
      if (heard->verdict == Verdict::kUnavailable) {
        ++outcome.refused;
      } else {
        took.push_back(heard->when - at);
      }
    }
    std::ranges::sort(took);
    outcome.served = took.size() / to_seconds(span);
    outcome.p50 = took.at(took.size() / 2);
    outcome.p99 = took.at(took.size() * 99 / 100);
    return outcome;
  }
};

TEST_F(OverloadedHosts, AnswerWhatIsAdmittedPromptlyAndAreAsBeforeOnceTheLoadFalls) {
  const Outcome before = offer(10, 3s);
  offer(3 * kCapacity, 10s);
  const Outcome during = offer(3 * kCapacity, 10s);
  EXPECT_LE(during.p99, kLongestP99);
  EXPECT_GE(during.served, 0.8 * kCapacity);
  offer(10, 10s);
  const Outcome after = offer(10, 3s);
  EXPECT_EQ(after.refused, 0u);
  EXPECT_LE(after.p50, before.p50 + 5ms);
}

TEST_F(OverloadedHosts, AnswerWhatIsAdmittedOfBurstsPromptly) {
  offer(10, 3s);
  offer(3 * kCapacity, 10s, 500ms);
  const Outcome during = offer(3 * kCapacity, 10s, 500ms);
  ASSERT_GT(during.refused, 0u);
  EXPECT_LE(during.p99, kLongestP99);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(OverloadedHosts, OpenBugAnswerWhatIsAdmittedOfTheFirstBurstsPromptly) {
  offer(10, 3s);
  const Outcome first = offer(3 * kCapacity, 3s, 500ms);
  ASSERT_LT(first.p99, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(first.p99, kLongestP99), "kLongestP99");
}

TEST_F(OverloadedHosts, TakeBurstsWholeAgainOnceTheyCanRunThem) {
  ASSERT_GT(offer(3 * kCapacity, 10s, 250ms).refused, 0u);
  offer(kCapacity / 2, 20s, 500ms);
  EXPECT_EQ(offer(kCapacity / 2, 5s, 500ms).refused, 0u);
}

TEST_F(OverloadedHosts, RefuseNothingOfBurstsThatTheyCanRunHoweverLongEachTakes) {
  EXPECT_EQ(offer(kCapacity * 3 / 4, 10s, 1s).refused, 0u);
}

TEST_F(OverloadedHosts, TakeLightBurstsWholeAgainThoughWhatIsRefusedIsRepeated) {
  constexpr size_t kBurst = kCapacity / 5;
  size_t refused = 0;
  // Each request that was refused comes again with the next burst, as its Retry-After says.
  const auto burst = [&](size_t fresh) {
    std::vector<const Heard*> sent(fresh + refused);
    for (const Heard*& heard : sent) heard = &send();
    world.scheduler.run_for(1s);
    refused = std::ranges::count(sent, Verdict::kUnavailable, &Heard::verdict);
  };
  for (int second = 0; second < 3; ++second) burst(kBurst);
  ASSERT_EQ(refused, 0u);
  refused = offer(3 * kCapacity, 2s, 10ms).refused;
  ASSERT_GT(refused, 0u);
  for (int second = 0; second < 30; ++second) burst(kBurst);
  EXPECT_EQ(refused, 0u);
}

// The hosts are quick, and the guest's own clock allows about as much as they did above.
class OverloadedGuest : public OverloadedHosts, public testing::WithParamInterface<ReleaseRule> {
 protected:
  OverloadedGuest() {
    spec.mips = 20;
    spec.timing.release = GetParam();
  }
  void SetUp() override { Stage::SetUp(); }  // NOLINT(bugprone-parent-virtual-call)
};
INSTANTIATE_TEST_SUITE_P(Released, OverloadedGuest,
                         testing::Values(ReleaseRule::kScheduled, ReleaseRule::kAtOnce));

TEST_P(OverloadedGuest, KeepsItsRateAndRefusesNothingJustAfterTheLoadFalls) {
  for (const int times : {2, 10}) {
    const Outcome before = offer(kCapacity / 2, 3s);
    offer(times * kCapacity, 4s);
    offer(times * kCapacity, 4s);
    const Outcome during = offer(times * kCapacity, 10s);
    EXPECT_GE(during.served, 0.9 * kCapacity);
    EXPECT_LE(during.p99, kLongestP99);
    const Outcome after = offer(kCapacity / 2, 1s);
    EXPECT_EQ(after.refused, 0u);
    EXPECT_LE(after.p50, before.p50 + 5ms);
  }
}

TEST_P(OverloadedGuest, IsGivenUnderTwoSecondsOfWorkOfItsFirstBurst) {
  offer(kCapacity / 2, 1s);
  const Outcome first = offer(10 * kCapacity, 1s, 1s);
  EXPECT_GE(first.served, kCapacity);
  EXPECT_LE(first.p99, 2s);
}

// Each request takes 50 ms of its clock, and no reply has shown that yet.
class DearGuest : public OverloadedHosts {
 protected:
  DearGuest() { spec.mips = 2; }
  void SetUp() override { Stage::SetUp(); }  // NOLINT(bugprone-parent-virtual-call)
};

// What stays unsealed is refused after 2 s, and a large request could overtake it.
TEST_F(DearGuest, HasWhatIsAdmittedSavedAtOnceHoweverLongItsQueue) {
  world.scheduler.run_for(2s);
  std::vector<const Heard*> sent;
  for (int each = 0; each < 400; ++each, world.scheduler.run_for(500us))
    sent.push_back(&send(fmt::format("key{}", each), Await::kSaved));
  world.scheduler.run_for(100ms);
  EXPECT_EQ(std::ranges::count(sent, Verdict::kSaved, &Heard::verdict), 400);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(DearGuest, OpenBugIsGivenOnlyAFewOfItsFirstBurst) {
  world.scheduler.run_for(2s);
  const size_t admitted = 1500 - offer(3000, 500ms).refused;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted, 128u), "admitted");
}

using StarvedGateway = OverloadedHosts;

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
// A simulated gateway works in no time, so stalls stand in for the lumps of a neighbour's flood.
TEST_F(StarvedGateway, OpenBugKeepsAQuietGuestsWaitShortBesideAFlood) {
  constexpr Duration kLongestP90 = 300ms;
  for (Machine& machine : machines) machine.process->loop.pace = {};
  ASSERT_LT(offer(30, 1s).p99, 50ms);
  gateway_process->loop.pace.reaction = 20ms;
  std::vector<Duration> took;
  std::vector<sim::Instant> sent;
  const size_t first = answers.size();
  for (int each = 0; each < 300; ++each) {
    if (each % 7 == 0) gateway_process->loop.pause_for(200ms);
    sent.push_back(world.scheduler.now());
    gateway_process->loop.defer([this] { send(); });
    world.scheduler.run_for(33ms);
  }
  world.scheduler.run_for(3s);
  for (size_t each = 0; each < sent.size(); ++each) {
    ASSERT_EQ(answers.at(first + each).verdict, Verdict::kReplied);
    took.push_back(answers[first + each].when - sent[each]);
  }
  std::ranges::sort(took);
  const Duration p90 = took[took.size() * 9 / 10];
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p90, kLongestP90), "kLongestP90");
}

}  // namespace
}  // namespace tercet::gateway
