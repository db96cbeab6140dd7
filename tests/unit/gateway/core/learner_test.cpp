#include "common/model/seat_change.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class Learners : public Stage {
 protected:
  // 5,000 requests a second, of 600 bytes each.
  void be_busy_for(Duration span) {
    for (Duration at = 0ns; at < span; at += 200us) {
      gateway_process->loop.after(at, [this] { send("", Await::kReply, body_); });
    }
  }
  void replace_first_host() {
    kill_host(0);
    change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  }
  // The learner must never seem slow or stalled meanwhile.
  Duration time_to_build() {
    const sim::Instant began = world.scheduler.now();
    const auto ends = [&] {
      return report().wants_swap || learner_is_stalled() ||
             report().replicas.at(3).state == ReplicaState::kSlow;
    };
    world.scheduler.run_until(ends, 10s);
    EXPECT_TRUE(report().wants_swap);
    return world.scheduler.now() - began;
  }
  bool learner_is_stalled() const {
    return report().replicas.at(3).state == ReplicaState::kStalled;
  }

 private:
  const Bytes body_ = Bytes(600, 'x');
};

// A gateway need not see every version of an assignment.
TEST_F(Learners, ThatWereSeatsAMomentAgoAreNotConvictedOfProposing) {
  change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  time_to_build();
  call();
  change([](Assignment& next) {
    next.seats[0] = member(3);
    next.learner = {member(0), member(3).host};
  });
  // It is too far behind to offer, so it would propose for each batch.
  world.fabric.slow_down("h0", {40ms, 0ms});
  be_busy_for(500ms);
  world.scheduler.run_for(1s);
  EXPECT_EQ(report().counters.divergences, 0);
  EXPECT_TRUE(report().wants_swap);
}

// Given up and named again, of which its host has heard nothing yet.
TEST_F(Learners, AreNotBuiltOnAReplicaThatItsHostIsYetToDelete) {
  const auto name = [&](uint64_t version) {
    change([&](Assignment& next) { next.learner = {member(3), member(0).host, version}; });
  };
  machines[3].host->set_replica_configs({{spec, assignment.epoch, 5}});
  name(5);
  time_to_build();
  name(7);
  world.scheduler.run_for(300ms);
  EXPECT_FALSE(report().wants_swap);

  machines[3].host->set_replica_configs({});
  machines[3].host->set_replica_configs({{spec, assignment.epoch, 7}});
  EXPECT_TRUE(comes_to([](const GuestReport& now) { return now.wants_swap; }));
}

// The swap also ends the leaver's replica config, and its host may hear of that first.
TEST_F(Learners, TakeOverWithNoPauseFromALeaverThatHasAlreadyGone) {
  change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  time_to_build();
  machines[0].host->set_replica_configs({});
  call();
  call();
  EXPECT_EQ(report().state, GuestState::kServing);
}

TEST_F(Learners, ThatAreGivenUpLeaveALeaverThatHasGoneToBeFoundOut) {
  change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  time_to_build();
  machines[0].host->set_replica_configs({});
  call();
  change([](Assignment& next) { next.learner.reset(); });
  send();
  EXPECT_TRUE(reaches(GuestState::kPaused));
}

TEST_F(Learners, WaitForASlowSeatToRecoverUnlessOthersWaitForThem) {
  world.scheduler.run_for(10s);
  machines[0].process->loop.pause_for(10s);
  call();
  world.scheduler.run_for(300ms);
  machines[3].host->set_replica_configs({{spec, assignment.epoch, 5}});
  change([](Assignment& next) { next.learner = {member(3), member(0).host, 5}; });
  change([](Assignment& next) { next.hurried_learner = 4; });
  world.scheduler.run_for(500ms);
  EXPECT_FALSE(report().wants_swap);
  change([](Assignment& next) { next.hurried_learner = 5; });
  world.scheduler.run_for(100ms);
  EXPECT_TRUE(report().wants_swap);
}

TEST_F(Learners, TakeAnIdleSeatOfASilentHostBeforeItIsDown) {
  call();
  world.scheduler.run_for(10s);
  machines[0].process->loop.pause_for(1min);
  ASSERT_TRUE(comes_to(
      [](const GuestReport& now) { return now.replicas[0].state != ReplicaState::kVoting; }));
  ASSERT_EQ(report().replicas[0].state, ReplicaState::kSlow);
  change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  time_to_build();
  EXPECT_EQ(report().replicas[0].state, ReplicaState::kSlow);
  EXPECT_EQ(report().state, GuestState::kServing);
}

class FarLearners : public Learners {
 protected:
  void SetUp() override {
    Learners::SetUp();
    world.fabric.slow_down("h3", {75ms, 0ms});
  }
};

// Its clients wait for their replies, so no new entries set the pace.
TEST_F(FarLearners, AreFedALongLogInAFewRoundTrips) {
  be_busy_for(1900ms);
  world.scheduler.run_for(1900ms);
  replace_first_host();
  EXPECT_LT(time_to_build(), 1s);
}

TEST_F(FarLearners, CatchUpWithAGuestThatStaysBusy) {
  be_busy_for(4s);
  world.scheduler.run_for(1900ms);
  replace_first_host();
  EXPECT_LT(time_to_build(), 1s);
}

class LearnersOfALargeNewGuest : public Learners {
 protected:
  void SetUp() override {
    spec.name = "payments";
    spec.env = {"STATE_MIB=32"};
    spec.memory_mib = 128;
    ages = {};
    Learners::SetUp();
  }
};

TEST_F(LearnersOfALargeNewGuest, StartItAfreshAndReplayItsLogUntilItHasASnapshot) {
  for (int checkpoints = 0; checkpoints < 3; ++checkpoints) {
    call();
    pass_a_checkpoint();
  }
  EXPECT_EQ(report().snapshot_mib, 32);
  replace_first_host();
  EXPECT_LT(time_to_build(), 2s);
  EXPECT_EQ(report().counters.divergences, 0);
  for (const int seat : {1, 2})
    EXPECT_EQ(machines[seat].host->counters().snapshot_bytes_supplied, 0);
}

TEST_F(LearnersOfALargeNewGuest, HaveASnapshotToFetchWithinMinutesThoughItIsIdle) {
  call();
  EXPECT_TRUE(world.scheduler.run_until([&] { return report().snapshot_mib >= 32; }, 125s));
}

class LearnersOfALargeGuest : public Learners {
 protected:
  void SetUp() override {
    spec.name = "payments";
    spec.env = {"STATE_MIB=64"};
    spec.memory_mib = 128;
    Learners::SetUp();
    call();
    pass_a_checkpoint();
    ASSERT_TRUE(gateway->order_snapshot(spec.id, 0));
    call();
    pass_a_checkpoint();
  }
};

TEST_F(LearnersOfALargeGuest, AreNotStalledWhileTheSnapshotComes) {
  machines[3].process->loop.pace.bulk = 8ms;
  replace_first_host();
  EXPECT_GT(time_to_build(), 2s);
}

TEST_F(LearnersOfALargeGuest, GetTheSnapshotWhileTheModuleLoads) {
  kill_host(3);
  start_host(3);
  machines[3].process->loop.pace.cpu_costs = {{"host: loaded a module", 1h}};
  replace_first_host();
  const auto has_come = [&] {
    return machines[1].host->counters().snapshot_bytes_supplied +
               machines[2].host->counters().snapshot_bytes_supplied >
           64 << 20;
  };
  EXPECT_TRUE(world.scheduler.run_until(has_come, 10s));
  EXPECT_FALSE(learner_is_stalled());
}

TEST_F(LearnersOfALargeGuest, AreStalledSoonAfterItStopsComing) {
  machines[3].process->loop.pace.bulk = 8ms;
  replace_first_host();
  world.scheduler.run_for(1s);
  machines[3].process->loop.pace.bulk = 1h;
  EXPECT_TRUE(world.scheduler.run_until([&] { return learner_is_stalled(); }, 1500ms));
}

using Standbys = Stage;

TEST_F(Standbys, OneThatHasCaughtUpDoesNotKeepItsGatewayAwake) {
  change([](Assignment& next) { next.standby = {member(3)}; });
  // One that is to take a fourth seat is admitted. In format 3 it only runs along.
  const ReplicaState caught_up =
      pending_change(assignment) ? ReplicaState::kVoting : ReplicaState::kStandingBy;
  ASSERT_TRUE(comes_to([=](const GuestReport& now) { return now.standby == caught_up; }));
  world.scheduler.run_for(1s);
  ASSERT_EQ(report().standby, caught_up);
  const RealTime before = gateway_process->loop.now();
  call();
  EXPECT_GT(gateway_process->loop.asked_to_doze_until, before);
}

}  // namespace
}  // namespace tercet::gateway
