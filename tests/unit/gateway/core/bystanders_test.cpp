// Real bystanders answer the roll call, and a real guest's replies wait for that.
#include <gtest/gtest-spi.h>

#include "controller/core/bystander.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class WithBystanders : public Stage {
 protected:
  static constexpr Duration kPromptReply = 22ms;
  static constexpr Duration kUsualSync = 200us;

  struct Post {
    sim::FakeDisk disk;
    std::unique_ptr<sim::Process> process;
    std::unique_ptr<controller::Bystander> bystander;
  };

  void SetUp() override {
    Stage::SetUp();
    std::vector<BystanderAddress> addresses;
    for (size_t post = 0; post < posts.size(); ++post) addresses.push_back(start_bystander(post));
    gateway->set_cluster_timing(spec.timing.deadline, addresses);
    world.scheduler.run_for(100ms);
    call();
    ASSERT_EQ(gateway->counters().bystanders, posts.size());
  }
  void TearDown() override {
    Stage::TearDown();
    for (size_t post = 0; post < posts.size(); ++post) kill_bystander(post);
  }

  BystanderAddress start_bystander(size_t number) {
    const std::string id = fmt::format("c{}", number);
    Post& post = posts.at(number);
    auto& process = *(post.process = std::make_unique<sim::Process>(world, id));
    post.bystander =
        controller::Bystander::open(process.loop, process.network, id + ":2", &post.disk).value();
    return {id, post.bystander->address()};
  }
  void kill_bystander(size_t number) {
    Post& post = posts.at(number);
    if (post.process) post.process->loop.stop();
    post.bystander.reset();
    post.process.reset();
  }
  static void pause(auto& nodes, Duration lasts) {
    for (auto& node : nodes) node.process->loop.pause_for(lasts);
  }
  static void set_syncs(auto& nodes, Duration most) {
    for (auto& node : nodes) node.process->loop.pace.log = most;
  }
  Duration time_a_reply() {
    const sim::Instant start = world.scheduler.now();
    const Duration took = call().when - start;
    world.scheduler.run_for(3ms);
    return took;
  }
  void send_steadily(Duration span) {
    for (Duration sent = 0ms; sent < span; sent += 5ms, world.scheduler.run_for(5ms)) send();
  }

  std::array<Post, 3> posts;
};

TEST_F(WithBystanders, AStallOfTheSharedDiskDelaysOnlyTheReplyThatItCatches) {
  for (int stall = 0; stall < 10; ++stall) {
    // Each sync takes from a quarter of that, so the seats' end at different times before those.
    set_syncs(machines, 40ms);
    set_syncs(posts, 160ms);
    EXPECT_GT(time_a_reply(), 40ms);
    set_syncs(machines, kUsualSync);
    set_syncs(posts, kUsualSync);
    world.scheduler.run_for(160ms);
    EXPECT_LE(time_a_reply(), kPromptReply);
  }
  EXPECT_EQ(report().slips, 0u);
  EXPECT_EQ(report().leak.value.bits(), 0);
}

TEST_F(WithBystanders, AStallOfTheGatewaysNetworkIsNoSlip) {
  for (const Duration lasts : {15ms, 40ms, 100ms, 400ms}) {
    send_steadily(50ms);
    pause(machines, lasts);
    pause(posts, lasts);
    send_steadily(lasts * 3 / 2 + 40ms);
    EXPECT_LE(time_a_reply(), kPromptReply);
  }
  EXPECT_EQ(report().slips, 0u);
  EXPECT_GT(gateway->counters().late_roll_calls, 60u);
}

TEST_F(WithBystanders, AStallOfTheGuestsOwnHostsIsStillCharged) {
  for (const size_t host : {0, 1}) machines.at(host).process->loop.pause_for(40ms);
  time_a_reply();
  EXPECT_EQ(report().slips, 1u);
  EXPECT_GT(report().leak.value.bits(), 0);
}

// One telling of a scene in which the bystanders stall at random.
class AmidStalls final : public WithBystanders {
 public:
  AmidStalls() { WithBystanders::SetUp(); }
  ~AmidStalls() override { WithBystanders::TearDown(); }

  // When each reply left, how long it is said to have been held, and its body.
  auto observe(uint64_t seed, std::optional<size_t> slow_host) {
    const RealTime now = gateway_process->loop.now();
    world.scheduler.run_for(round_up(now + 1s, spec.timing.tick) + 1ms - now);
    sim::Random stalls(seed);
    sim::Random attacker(~seed);
    for (int step = 0; step < 400; ++step, world.scheduler.run_for(spec.timing.tick)) {
      if (stalls.percent(4)) pause(posts, 500us + 2ms * (stalls.spread(2ms, 700ms) / 2ms));
      if (stalls.percent(40)) send();
      if (slow_host && attacker.percent(10))
        machines.at(*slow_host).process->loop.pause_for(attacker.spread(1ms, 120ms));
    }
    world.scheduler.run_for(3s);
    EXPECT_GT(gateway->counters().late_roll_calls, 0u);
    std::vector<std::tuple<sim::Instant, Duration, std::string>> seen;
    for (const Heard& heard : answers) seen.emplace_back(heard.when, heard.held, heard.body);
    return seen;
  }

 private:
  void TestBody() override {}
};

TEST(Bystanders, LetNoHostMoveAWait) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const auto calm = AmidStalls().observe(seed, std::nullopt);
    EXPECT_EQ(AmidStalls().observe(seed, seed % 3), calm) << seed;
  }
}

TEST_F(WithBystanders, OneThatAnswersIsEnough) {
  for (const size_t post : {0, 1}) posts.at(post).process->loop.pause_for(1h);
  for (int reply = 0; reply < 300; ++reply) ASSERT_LE(time_a_reply(), kPromptReply);
  EXPECT_EQ(gateway->counters().bystanders, 1u);
}

TEST_F(WithBystanders, ALoneSurvivorIsNotWaitedFor) {
  for (const size_t post : {0, 1}) kill_bystander(post);
  world.scheduler.run_for(10ms);
  posts[2].process->loop.pause_for(400ms);
  EXPECT_LE(time_a_reply(), kPromptReply);
}

TEST_F(WithBystanders, NoReplyWaitsForOnesThatWereKilled) {
  for (size_t post = 0; post < posts.size(); ++post) kill_bystander(post);
  for (int reply = 0; reply < 100; ++reply) ASSERT_LE(time_a_reply(), kPromptReply);
  start_bystander(0);
  send_steadily(2s);
  EXPECT_EQ(gateway->counters().bystanders, 1u);
}

TEST_F(WithBystanders, OnesThatFallSilentAreWaitedForBrieflyAndThenNoMore) {
  pause(posts, 10s);
  const sim::Instant given_up = world.scheduler.now() + Bystanders::kLongestWait;
  while (world.scheduler.now() < given_up) ASSERT_LE(time_a_reply(), Bystanders::kPrompt + 16ms);
  for (int reply = 0; reply < 300; ++reply) ASSERT_LE(time_a_reply(), kPromptReply);
  send_steadily(10s);
  pause(posts, 60ms);
  EXPECT_GT(time_a_reply(), 60ms) << "they are heeded again";
  EXPECT_EQ(report().slips, 0u);
}

TEST_F(WithBystanders, OnesThatFallSilentHoldUpABusyGuestAsBriefly) {
  pause(posts, 10s);
  const size_t first = answers.size();
  const sim::Instant began = world.scheduler.now();
  send_steadily(1s);
  world.scheduler.run_for(100ms);
  for (size_t at = first; at < answers.size(); ++at) {
    ASSERT_EQ(answers[at].verdict, Verdict::kReplied);
    ASSERT_LE(answers[at].when - began, (at - first) * 5ms + Bystanders::kPrompt + 16ms);
  }
  EXPECT_EQ(report().leak.value.bits(), 0);
}

// Either of the late hosts could have ended the wait, by being on time.
TEST_F(WithBystanders, AWaitThatOneHostDecidesIsCharged) {
  pause(posts, 10s);
  for (const size_t host : {0, 1}) machines.at(host).process->loop.pause_for(80ms);
  EXPECT_GT(time_a_reply(), 90ms);
  EXPECT_EQ(report().slips, 0u);
  EXPECT_EQ(report().leak.value.tries_with_one_copy, 1u);
  EXPECT_GT(report().leak.value.bits(), 0);
}

TEST_F(WithBystanders, OnesThatAreAlwaysSlowAreNotWaitedFor) {
  for (const char* post : {"c0", "c1", "c2"}) world.fabric.slow_down(post, {50ms, 0ms});
  send_steadily(1s);
  for (int reply = 0; reply < 100; ++reply) ASSERT_LE(time_a_reply(), kPromptReply);
}

TEST_F(WithBystanders, ADistantClusterNeedsNoLongerDeadline) {
  world.fabric.slow_down("g", {10ms, 0ms});
  send_steadily(10s);
  EXPECT_EQ(report().slips, 0u);
  EXPECT_LE(time_a_reply(), 60ms);
}

TEST_F(WithBystanders, AnIdleGatewayCallsNoRoll) {
  size_t messages = 0;
  world.fabric.tap = [&](const std::string&, const std::string& to, ByteView) {
    messages += to.starts_with("c");
  };
  world.scheduler.run_for(10s);
  EXPECT_EQ(messages, 0u);
  call();
  EXPECT_EQ(messages, posts.size());
  world.fabric.tap = nullptr;
}

class WithBystandersAndADeepDebt : public WithBystanders {
 protected:
  WithBystandersAndADeepDebt() { spec.leak_debt = {time_to_pay_off(70)}; }

  Duration time_a_reply_amid_others() {
    send_steadily(1s);
    const sim::Instant start = world.scheduler.now();
    const Heard& heard = send();
    send_steadily(1s);
    return heard.when - start;
  }
};

TEST_F(WithBystandersAndADeepDebt, ABusyGuestWaitsLongerOnceTheyAreGone) {
  EXPECT_LE(time_a_reply_amid_others(), 256ms + kPromptReply);
  gateway->set_cluster_timing(spec.timing.deadline, {});
  const Duration took = time_a_reply_amid_others();
  EXPECT_GE(took, 256ms + 76ms);
  EXPECT_LE(took, 256ms + 64ms + kPromptReply);
  EXPECT_EQ(report().slips, 0u);
}

TEST_F(WithBystandersAndADeepDebt, ASilenceCostsNoMoreBits) {
  pause(posts, 10s);
  for (const size_t host : {0, 1}) machines.at(host).process->loop.pause_for(80ms);
  EXPECT_LT(time_a_reply(), Bystanders::kLongestWait + 100ms + 256ms);
  EXPECT_EQ(report().leak.value.bits(), 0);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(WithBystandersAndADeepDebt, OpenBugOnesThatFallSilentAddLittleToItsWait) {
  pause(posts, 10s);
  const Duration first_reply = time_a_reply();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(first_reply, 256ms + 100ms), "first_reply");
}

class WithBystandersAndAStrictBudget : public WithBystanders {
 protected:
  WithBystandersAndAStrictBudget() { spec.timing.slip_burst = 1; }
};

TEST_F(WithBystandersAndAStrictBudget, AGuestDoesNotWaitForThem) {
  pause(posts, 100ms);
  EXPECT_LE(time_a_reply(), kPromptReply);
}

}  // namespace
}  // namespace tercet::gateway
