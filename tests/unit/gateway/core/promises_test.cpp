#include <algorithm>

#include "gateway/core/release_places.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

// Each holds under both rules of release.
class Promises : public Stage, public testing::WithParamInterface<ReleaseRule> {
 protected:
  Promises() { spec.timing.release = GetParam(); }

  // Two hosts have been slow by so much, which a schedule's grace of 2 s covers.
  void expect_last_median_late_by(Duration least) {
    const trace::Decided last = gateway->decisions_of(spec.id).back();
    if (spec.timing.is_scheduled()) {
      EXPECT_EQ(last.time, last.anchor);
      EXPECT_EQ(report().counters.late_medians, 0u);
      EXPECT_GT(report().leak.value.bits(), 0);
    } else {
      EXPECT_GE(last.time, last.anchor + least);
    }
  }
};

const auto kRules = testing::Values(ReleaseRule::kScheduled, ReleaseRule::kAtOnce);
INSTANTIATE_TEST_SUITE_P(, Promises, kRules);

TEST_P(Promises, RequestsAreAnsweredInOrderAtTheirAnchors) {
  EXPECT_EQ(call().field("seq"), 1);
  EXPECT_EQ(call().field("seq"), 2);
  EXPECT_EQ(report().counters.late_medians, 0u);
  EXPECT_EQ(report().counters.missed_ticks, 0u);
}

TEST_P(Promises, AnIdleGuestCostsNoSyncs) {
  call();
  pass_a_checkpoint();
  const uint64_t syncs = machines[0].host->counters().syncs;
  world.scheduler.run_for(20s);
  EXPECT_EQ(machines[0].host->counters().syncs, syncs);
}

TEST_P(Promises, DeliveryIsAtTheMiddleOfThreeDifferentProposals) {
  if (spec.timing.is_scheduled()) GTEST_SKIP() << "see TwoHostsBeyondTheLongGraceMoveTheMedian";
  world.fabric.slow_down("h0", {60ms, 0ms});
  world.fabric.slow_down("h1", {120ms, 0ms});
  send();
  world.scheduler.run_for(spec.timing.grace + 2 * spec.timing.tick);  // Until their offers lapse.
  const Heard& heard = call();

  trace::Decided decided = gateway->decisions_of(spec.id).at(1);
  std::ranges::sort(decided.proposals, {}, &trace::HeardProposal::time);
  ASSERT_EQ(decided.proposals.size(), 3u);
  EXPECT_EQ(decided.proposals[0].time, decided.anchor);
  const VirtualTime seen(Duration(heard.field("now_ns")));
  EXPECT_GT(seen, decided.proposals[0].time + 1ms);
  EXPECT_GE(seen, decided.proposals[1].time);
  EXPECT_LT(seen, decided.proposals[1].time + 1ms);
  EXPECT_LT(seen, decided.proposals[2].time);
}

TEST_P(Promises, ABatchTakesOneSyncAndCarriesItsOwnDecision) {
  call();
  const uint64_t syncs = machines[0].host->counters().syncs;
  for (int i = 0; i < 20; ++i) call();
  EXPECT_EQ(machines[0].host->counters().syncs, syncs + 20);
  for (const auto& decided : gateway->decisions_of(spec.id)) EXPECT_TRUE(decided.ahead);
}

TEST_P(Promises, EveryBatchIsDecidedAheadWhateverTheLullBeforeIt) {
  machines[2].process->loop.pause_for(1800ms);
  for (Duration lull = 0ms; lull < 2 * spec.timing.grace; lull += 2ms) {
    send();
    world.scheduler.run_for(spec.timing.tick);
    send();
    world.scheduler.run_for(lull);
  }
  call();
  for (const auto& decided : gateway->decisions_of(spec.id)) EXPECT_TRUE(decided.ahead);
  EXPECT_EQ(report().counters.missed_ticks, 0u);
}

TEST_P(Promises, OffersLapseSoThatTwoPausedHostsAreAskedToPropose) {
  call();
  for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(100ms);
  send();
  world.scheduler.run_for(spec.timing.grace + spec.timing.tick);
  call();
  const trace::Decided decided = gateway->decisions_of(spec.id).back();
  EXPECT_FALSE(decided.ahead);
  expect_last_median_late_by(50ms);
}

TEST_P(Promises, TwoHostsBehindASlowNetworkMoveTheMedianBeyondTheGrace) {
  for (const char* host : {"h0", "h1"}) world.fabric.slow_down(host, {40ms, 0ms});
  for (int i = 0; i < 100; ++i) {
    send();
    world.scheduler.run_for(spec.timing.tick);
  }
  call();
  expect_last_median_late_by(40ms);
}

class AScheduledProbe : public Stage {};

TEST_F(AScheduledProbe, TwoHostsBeyondTheLongGraceMoveTheMedian) {
  call();
  machines[0].process->loop.pause_for(2200ms);
  machines[1].process->loop.pause_for(2400ms);
  world.scheduler.run_for(spec.timing.grace + 2 * spec.timing.tick);  // Until their offers lapse.
  const Heard& heard = send();
  ASSERT_TRUE(is_answered(heard, 10s));

  const trace::Decided decided = gateway->decisions_of(spec.id).back();
  EXPECT_GT(decided.time, decided.anchor + 2s);
  EXPECT_GE(VirtualTime(Duration(heard.field("now_ns"))), decided.time);
  EXPECT_EQ(report().counters.late_medians, 1u);
}

TEST_P(Promises, HostsThatLogBatchesButDoNotRunThemLeaveTheMedianAlone) {
  for (const size_t host : {0, 1, 2}) machines[host].process->loop.pace.guest = 2s;
  for (int i = 0; i < 100; ++i) {
    send();
    world.scheduler.run_for(spec.timing.tick);
  }
  EXPECT_GT(gateway->decisions_of(spec.id).size(), 40u);
  EXPECT_EQ(report().counters.late_medians, 0u);
}

TEST_P(Promises, TwoHostsThatTakeBatchesButLogThemLateMoveTheMedianBeyondTheGrace) {
  machines[0].process->loop.pace.log = machines[1].process->loop.pace.log = 200ms;
  for (int i = 0; i < 20; ++i) {
    send();
    world.scheduler.run_for(spec.timing.tick);
  }
  ASSERT_TRUE(is_answered(answers.back(), 2s));
  expect_last_median_late_by(spec.timing.grace + 1ns);
}

TEST_P(Promises, AGatewayThatIsLateForEveryTickStillSeals) {
  const Heard& heard = send();
  for (int i = 0; i < 10 && !heard.verdict; ++i) {
    gateway_process->loop.pause_for(2 * spec.timing.grace);
    world.scheduler.run_for(2 * spec.timing.grace + 10us);
  }
  EXPECT_EQ(heard.verdict, Verdict::kReplied);
}

TEST_P(Promises, ALearnerOffersAsSoonAsItIsSeated) {
  change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.wants_swap; }));
  machines[1].process->loop.pause_for(1s);
  call();
  change([](Assignment& next) { next.seats[0] = std::exchange(next.learner, {})->member; });
  call();
  EXPECT_TRUE(gateway->decisions_of(spec.id).back().ahead);
}

TEST_P(Promises, OnePausedHostDelaysNothing) {
  struct Call {
    Duration wait;
    Duration taken_at;  // By the guest's clock.
    Duration left_at;   // In its round, less the place that was drawn for its step.
  };
  ReleasePlaces places(spec);
  // Every round starts at the same phase of the ticks, with every host caught up.
  static constexpr Duration kRound = 2s;
  const auto time_calls = [&] {
    const sim::Instant end = world.scheduler.now() + kRound;
    std::vector<Call> calls;
    for (int i = 0; i < 52; ++i) {
      const sim::Instant sent = world.scheduler.now();
      const Heard& heard = call();
      const Duration taken_at(heard.field("now_ns"));
      const VirtualTime step = step_of_release(spec.timing, VirtualTime(taken_at));
      calls.push_back({heard.when - sent, taken_at, heard.when - (end - kRound) - places.at(step)});
    }
    world.scheduler.run_for(end - world.scheduler.now());
    return calls;
  };
  time_calls();  // The guest's very first request costs it a few more instructions.
  const std::vector<Call> usual = time_calls();

  for (const int host : {0, 1, 2}) {
    machines[host].process->loop.pause_for(1s);
    const std::vector<Call> paused = time_calls();
    for (size_t i = 0; i < paused.size(); ++i) {
      SCOPED_TRACE(fmt::format("host {}, call {}", host, i));
      EXPECT_EQ(paused[i].taken_at, usual[i].taken_at + (host + 1) * kRound);
      if (spec.timing.is_scheduled()) {
        EXPECT_EQ(paused[i].left_at, usual[i].left_at);
        EXPECT_LE(paused[i].wait, spec.timing.tick + spec.timing.deadline + 2500us);
        continue;
      }
      EXPECT_LT(abs(paused[i].wait - usual[i].wait), 1ms);
      EXPECT_LT(paused[i].wait, 2 * spec.timing.tick + 1ms);
    }
  }
  EXPECT_EQ(report().counters.late_medians, 0u);
  EXPECT_EQ(report().counters.missed_ticks, 0u);
}

TEST_P(Promises, NoInputIsAcknowledgedOnOneLog) {
  machines[0].process->loop.pace.log = machines[1].process->loop.pace.log = 2s;
  const Heard& heard = send("key", Await::kSaved);
  EXPECT_FALSE(is_answered(heard, 490ms));
  EXPECT_TRUE(is_answered(heard, 2s));
  EXPECT_EQ(heard.verdict, Verdict::kSaved);
}

TEST_P(Promises, NoUuid7IsAcknowledgedThatMayBeRefusedForItsAge) {
  const auto verdict_for = [&](Duration lead) {
    const int64_t stamp = (machines[0].process->loop.wall_time() + lead).time_since_epoch() / 1ms;
    const Heard& heard =
        send(fmt::format("{:08x}-{:04x}-7000-8000-000000000000", stamp >> 16, stamp & 0xffff),
             Await::kSaved);
    EXPECT_TRUE(is_answered(heard));
    return heard.verdict;
  };
  for (const Duration lead : {-50s, 0s, 50s}) EXPECT_EQ(verdict_for(lead), Verdict::kSaved);
  for (const Duration lead : {-70s, 70s, 600s}) EXPECT_EQ(verdict_for(lead), Verdict::kReplied);
}

TEST_P(Promises, NoOutputLeavesOnOneCopy) {
  machines[0].process->loop.pace.guest = machines[1].process->loop.pace.guest = 2s;
  const Heard& heard = send();
  EXPECT_FALSE(is_answered(heard, 490ms));
  EXPECT_TRUE(is_answered(heard, 8s));
  EXPECT_EQ(heard.verdict, Verdict::kReplied);
}

class PromisesOfCalls : public Promises {
 protected:
  PromisesOfCalls() { spec.env = {"CALL_URL=http://outside/"}; }
};
INSTANTIATE_TEST_SUITE_P(, PromisesOfCalls, kRules);

TEST_P(PromisesOfCalls, NoneIsRepeatedUnlessTwoSeatsHaveJustBeenHeard) {
  send();
  ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed > 0; }, 1s));
  world.scheduler.run_for(700ms);
  last_call.is_confirmed();
  world.scheduler.run_for(100ms);
  EXPECT_TRUE(last_call.is_confirmed());
  for (Machine& machine : machines) machine.process->loop.pause_for(2s);
  world.scheduler.run_for(200ms);
  for (int tries = 0; tries < 10; ++tries) {
    world.scheduler.run_for(100ms);
    EXPECT_FALSE(last_call.is_confirmed());
  }
}

TEST_P(PromisesOfCalls, NoneLeavesOnOneCopy) {
  machines[0].process->loop.pace.guest = machines[1].process->loop.pace.guest = 2s;
  send();
  const auto has_left = [&] { return calls_placed > 0; };
  EXPECT_FALSE(world.scheduler.run_until(has_left, 490ms));
  EXPECT_TRUE(world.scheduler.run_until(has_left, 8s));
}

class PromisesOfLogLines : public Promises {
 protected:
  PromisesOfLogLines() { spec.name = "hello"; }
};
INSTANTIATE_TEST_SUITE_P(, PromisesOfLogLines, kRules);

TEST_P(PromisesOfLogLines, NoneLeavesOnOneCopy) {
  machines[0].process->loop.pace.guest = machines[1].process->loop.pace.guest = 2s;
  send();
  const auto has_left = [&] { return !gateway->log_of(spec.id).empty(); };
  EXPECT_FALSE(world.scheduler.run_until(has_left, 490ms));
  EXPECT_TRUE(world.scheduler.run_until(has_left, 8s));
}

TEST_P(Promises, WhileAReplicaIsDownInputsAreSavedButNotDelivered) {
  kill_host(2);
  ASSERT_TRUE(reaches(GuestState::kPaused));
  const Heard& saved = send("key", Await::kSaved);
  const Heard& replied = send();
  EXPECT_FALSE(is_answered(replied, 3s));
  EXPECT_EQ(saved.verdict, Verdict::kSaved);

  start_host(2);
  ASSERT_TRUE(is_answered(replied));
  EXPECT_EQ(replied.field("seq"), 2);
}

TEST_P(Promises, ALearnerIsBuiltFromASnapshotAndSeatedWithNoPause) {
  call();
  pass_a_checkpoint();
  call();
  pass_a_checkpoint();
  change([](Assignment& next) { next.learner = {member(3), member(0).host}; });
  ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.wants_swap; }));
  change([](Assignment& next) { next.seats[0] = std::exchange(next.learner, {})->member; });
  kill_host(0);

  machines[1].process->loop.pause_for(1s);
  EXPECT_EQ(call().field("seq"), 3);
  EXPECT_EQ(report().counters.longest_pause, 0ns);
  EXPECT_GT(machines[1].host->counters().snapshot_bytes_supplied, 0u);
}

TEST_P(Promises, ASavedInputIsDeliveredOnceAfterEverythingLosesPower) {
  call();
  pass_a_checkpoint();
  ASSERT_TRUE(is_answered(send("key", Await::kSaved)));
  for (size_t host = 0; host < 3; ++host) kill_host(host);
  start_gateway();
  start_host(0);
  start_host(1);
  world.scheduler.run_for(3s);
  EXPECT_EQ(report().state, GuestState::kRecovering) << "either disk may be an old one";

  start_host(2);
  const Heard& repeated = call("key");
  EXPECT_TRUE(repeated.replayed);
  EXPECT_EQ(repeated.field("seq"), 2);
  EXPECT_EQ(call().field("seq"), 3);
}

TEST_P(Promises, AWipedHostCatchesUpBeforeItVotes) {
  call();
  pass_a_checkpoint();
  kill_host(0);
  machines[0].disk.restore({});
  ASSERT_TRUE(reaches(GuestState::kPaused));
  start_host(0);
  ASSERT_TRUE(reaches(GuestState::kServing));
  machines[1].process->loop.pause_for(1s);
  EXPECT_EQ(call().field("seq"), 2);
}

TEST_P(Promises, AFlippedBitInAnIdleReplicaIsFoundAndTheReplicaRebuilt) {
  call();
  pass_a_checkpoint();
  ASSERT_TRUE(machines[1].host->corrupt(spec.id));
  ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.counters.rebuilds == 1; }));
  EXPECT_EQ(call().field("seq"), 2);
}

TEST_P(Promises, AQuietGuestIsComparedOftenAndStoredSeldom) {
  ages = {};
  start_gateway();
  ASSERT_TRUE(reaches(GuestState::kServing));
  call();
  pass_a_checkpoint();
  const auto stored = [&] {
    sim::FakeDisk copy;
    copy.restore(machines[0].disk.image());
    return storage::SnapshotFile::open(copy, spec.id,
                                       storage::ReplicaKey::read_all(copy)->keys[spec.id])
        .value()
        ->checkpoint();
  };
  const Checkpoint first = stored();
  ASSERT_FALSE(first.is_genesis());

  call();
  pass_a_checkpoint();
  ASSERT_TRUE(machines[1].host->corrupt(spec.id));
  ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.counters.rebuilds == 1; }));
  EXPECT_EQ(call().field("seq"), 3);
  EXPECT_EQ(stored(), first);
  world.scheduler.run_for(protocol::kSnapshotAge + 500ms);
  EXPECT_GT(stored().index, first.index);
}

TEST_P(Promises, AGuestThatWasNeverCalledHasItsMemoryHashedToo) {
  pass_a_checkpoint();
  for (size_t host = 0; host < 3; ++host) {
    EXPECT_EQ(storage::SnapshotFile::list(machines[host].disk)->size(), 1u);
  }
}

TEST_P(Promises, AHostsDiskUseIsBounded) {
  const std::string long_key(200, 'k');
  uint64_t after_warming_up = 0;
  for (int round = 0; round < 12; ++round) {
    for (int i = 0; i < 300; ++i) call(long_key);
    if (round == 4) after_warming_up = machines[0].disk.bytes_used();
  }
  EXPECT_LT(machines[0].disk.bytes_used(), after_warming_up * 3 / 2);
}

// Or it would go on whichever tick a host's news happened to wake the frontend.
TEST_P(Promises, WhatOverflowsABatchIsSealedOnTheNextTick) {
  for (size_t i = 0; i < kMaxBatchInputs / 2; ++i) send();
  call();
  const auto batches = gateway->decisions_of(spec.id);
  ASSERT_EQ(batches.size(), 2u);
  EXPECT_EQ(batches[1].anchor - batches[0].anchor, spec.timing.tick);
}

TEST_P(Promises, AReplicaWaitsRatherThanPileUpSnapshotsThatItsDiskCannotTake) {
  call();
  machines[0].process->loop.pace.bulk = 100h;
  for (int round = 0; round < 10 && report().state == GuestState::kServing; ++round) {
    for (int i = 0; i < 4000; ++i) send(fmt::format("{} of {}", i, round));
    pass_a_checkpoint();
  }
  EXPECT_EQ(report().state, GuestState::kPaused);
  // Just after it has fallen behind, it is given a moment to catch up.
  world.scheduler.run_for(1s);
  EXPECT_EQ(report().replicas[0].state, ReplicaState::kDown);
}

}  // namespace
}  // namespace tercet::gateway
