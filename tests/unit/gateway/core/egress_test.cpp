#include "gateway/core/scheduled_egress.h"

#include <gtest/gtest.h>

#include "gateway/core/bystanders.h"
#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

// The hosts have run all that there is, so only the outputs' own times count.
class EgressTest : public testing::Test, private protocol::Sequencer::Effects {
 protected:
  struct Left {
    uint64_t id = 0;
    size_t size = 0;
    VirtualTime leaves;
    Duration wait;  // From its step.
  };

  EgressTest() {
    process.loop.leap(start.time_since_epoch() - process.loop.now().time_since_epoch());
    protocol::Entry first{.index = 1};
    schedule.begin_epoch(first);
    schedule.on_tick({.can_seal = true}, start);
    schedule.on_executed(1, {});
    egress.poll();
  }

  // Replies are numbered from zero.
  void hold(Duration made, size_t size = 1, OutputKind kind = OutputKind::kReply) {
    egress.take({kind, held++, start + 1s + made, large.slice(large.view().substr(0, size))});
    egress.poll();
  }
  void note(const Output& output, RealTime leave_at, Duration) {
    const VirtualTime now = sequencer.clock().virtual_time(leave_at);
    left.push_back(
        {output.id, output.payload.size(), now, now - step_of_release(spec.timing, output.at)});
  }
  uint64_t slips() const { return schedule.budget().slips() - 1; }

  sim::World world;
  sim::Process process{world, "g"};
  const VirtualTime start{2000h};
  const GuestSpec spec{.timing = {.tick = 5ms}};
  const SharedBytes large{Bytes(ScheduledEgress::kMaxHeldBytes / 4, 'x')};
  protocol::Sequencer sequencer{spec, {}, "", {1s, 0s}, *this};
  protocol::Schedule& schedule = *sequencer.schedule();
  UsageMeter usage{process.loop};
  const GuestSpec usual_spec;
  PendingRequests pending{usual_spec, usage};
  Bystanders bystanders{process.loop, process.network};
  ScheduledEgress egress{spec,
                         process.loop,
                         sequencer,
                         pending,
                         bystanders,
                         {std::bind_front(&EgressTest::note, this), [](VirtualTime, RealTime) {},
                          [this] { egress.poll(); }}};
  uint64_t held = 0;
  std::vector<Left> left;

 private:
  void send(const Member&, protocol::Session, const protocol::ToFollower&) override {}
  InputId first_awaited() const override { return 0; }
  bool awaits(OutputKind, uint64_t) const override { return true; }
  void on_voted(Output) override {}
  void on_adopted(ByteView) override {}
  protocol::CalendarVote calendar_vote(const Assignment&) const override { return {}; }
  Digest draw_entropy() override { return {}; }
};

TEST_F(EgressTest, ReleasesAStepTogetherInTheOrderOfMakingAtItsDeadline) {
  for (const Duration made : {1ms, 2ms, 0ms}) hold(made);
  world.scheduler.run_for(2s);
  ASSERT_EQ(left.size(), 3u);
  EXPECT_EQ(std::tuple(left[0].id, left[1].id, left[2].id), std::tuple(2u, 0u, 1u));
  EXPECT_EQ(left[1].leaves, left[0].leaves);
  EXPECT_GT(left[2].leaves, left[0].leaves + spec.timing.tick / 2) << "it is past the step's head";
  for (const Left& each : left) {
    EXPECT_GE(each.wait, spec.timing.deadline);
    EXPECT_LT(each.wait, spec.timing.deadline + spec.timing.tick / 2);
  }
  EXPECT_EQ(slips(), 0u);
}

TEST_F(EgressTest, ChargesAnOutputThatIsVotedAfterItsStepHasLeft) {
  world.scheduler.run_for(2s);
  hold(0ms);
  world.scheduler.run_for(1s);
  EXPECT_EQ(left.size(), 1u);
  EXPECT_EQ(slips(), 1u);
}

TEST_F(EgressTest, ChargesNothingForAStepThatAStalledGatewayHasYetToJudge) {
  schedule.on_executed(1, start + 1s);
  world.scheduler.run_for(990ms);
  schedule.on_executed(1, {});
  world.scheduler.run_for(100ms);
  // Work is expected at 1.1 s, but the gateway stalls before it has set its timer for that.
  schedule.on_executed(1, start + 1100ms);
  world.scheduler.run_for(200ms);
  egress.poll();
  schedule.on_executed(1, {});
  hold(100ms);
  world.scheduler.run_for(1s);
  EXPECT_EQ(left.size(), 1u);
  EXPECT_EQ(slips(), 0u);
}

TEST_F(EgressTest, DropsWholeStepsForAFixedTimeWhenItHoldsTooMuch) {
  for (const Duration made : {0ms, 1ms, 5ms, 6ms}) hold(made, large.size());
  hold(100ms, 1, OutputKind::kLog);
  hold(200ms, 1, OutputKind::kCall);
  hold(324ms);
  hold(325ms);
  world.scheduler.run_for(2s);
  std::vector<size_t> sizes;
  for (const Left& each : left) sizes.push_back(each.size);
  EXPECT_EQ(sizes, (std::vector<size_t>{large.size(), large.size(), 0, 0, 1, 0, 1}));
  EXPECT_EQ(slips(), 1u);
}

TEST_F(EgressTest, KeepsNoMoveWaitingForANoticeOfLongWork) {
  hold(0ms, 1, OutputKind::kLongWork);
  EXPECT_TRUE(egress.is_empty());
  hold(1ms);
  EXPECT_FALSE(egress.is_empty());
}

TEST_F(EgressTest, BoundsLogLinesToo) {
  for (int step = 0; step < 20; ++step) hold(step * 5ms, large.size(), OutputKind::kLog);
  world.scheduler.run_for(2s);
  EXPECT_EQ(left.size(), 3u);
}

}  // namespace
}  // namespace tercet::gateway
