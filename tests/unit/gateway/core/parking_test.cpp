// While a replica is down and inputs wait, the guest runs on. See protocol::ParkingWatch.
#include "protocol/schedule/held_spans.h"

#include "stage.h"

namespace tercet::gateway {
namespace {

// A request takes the guest about `kWork` of its own time.
class Parking : public Stage, public testing::WithParamInterface<ReleaseRule> {
 protected:
  static constexpr Duration kWork = 3s;

  Parking() {
    spec.timing.release = GetParam();
    spec.format = assignment.format = test::tested_format();
  }

  void lose_a_seat() {
    kill_host(2);
    ASSERT_TRUE(reaches(GuestState::kPaused));
  }
  uint64_t slips_of(SlipKind kind) const {
    return report().counters.slips_by_kind[static_cast<size_t>(kind)];
  }
};

class ParkingOfABusyGuest : public Parking {
 protected:
  ParkingOfABusyGuest() {
    spec.mips = 1;
    spec.env = {"WORK=3000000"};
  }
};

class ParkingOfACallingGuest : public Parking {
 protected:
  ParkingOfACallingGuest() {
    spec.env = {"CALL_URL=http://outside/"};
    spec.allowed_calls = {"http://outside"};
  }

  // Returns how much longer the call took by the guest's clock than it really did.
  Duration answer_a_call_in_a_long_pause(const std::function<void()>& meanwhile) {
    send("caller", Await::kSaved);
    EXPECT_TRUE(world.scheduler.run_until([&] { return calls_placed == 1; }, 1s));
    const sim::Instant placed = world.scheduler.now();
    const CallHandler handler = last_call;
    lose_a_seat();
    meanwhile();
    const Duration took = world.scheduler.now() - placed;
    handler.on_end({.status = 200});
    world.scheduler.run_for(5s);
    EXPECT_TRUE(is_answered(send("", Await::kSaved)));
    start_gateway();
    world.scheduler.run_for(5s);
    start_host(2);
    EXPECT_TRUE(reaches(GuestState::kServing));
    world.scheduler.run_for(2s);
    return Duration(call("caller").field("call_ns")) - took;
  }
};

class PausesOfACallingGuest : public ParkingOfACallingGuest {
 protected:
  // By the guest's clock, of a call that is open through `pause`, and answered by its end.
  Duration time_a_call_across(const std::function<void()>& pause) {
    world.scheduler.run_for(1s);
    send("caller", Await::kSaved);
    EXPECT_TRUE(world.scheduler.run_until([&] { return calls_placed == 1; }, 1s));
    pause();
    world.scheduler.run_for(15s);
    return Duration(call("caller").field("call_ns"));
  }
  // Its way out, and the most that a pause may add.
  Duration longest_call() const {
    return 2 * (spec.timing.deadline + spec.timing.tick) + protocol::HeldSpans::kLeastDelay;
  }
};

const auto kReleaseRules = testing::Values(ReleaseRule::kScheduled, ReleaseRule::kAtOnce);
INSTANTIATE_TEST_SUITE_P(, Parking, kReleaseRules);
INSTANTIATE_TEST_SUITE_P(, ParkingOfABusyGuest, kReleaseRules);
INSTANTIATE_TEST_SUITE_P(, ParkingOfACallingGuest, kReleaseRules);
INSTANTIATE_TEST_SUITE_P(, PausesOfACallingGuest, kReleaseRules);

TEST_P(ParkingOfACallingGuest, DoesNotBeginWhileAResultWaits) {
  EXPECT_LT(answer_a_call_in_a_long_pause([] {}), 100ms);
}

TEST_P(ParkingOfACallingGuest, EndsWhenAResultComes) {
  const auto park_a_request = [&] {
    send("", Await::kSaved);
    world.scheduler.run_for(2s);
  };
  EXPECT_LT(answer_a_call_in_a_long_pause(park_a_request), 100ms);
}

TEST_P(ParkingOfACallingGuest, TakesAResultButNoMoreRequestsOnceItIsFull) {
  const Bytes body(kMaxBody, 'x');
  const auto saves_one_more = [&] {
    const Heard& heard = send("", Await::kSaved, body);
    return is_answered(heard, 5s) && heard.verdict != Verdict::kUnavailable;
  };
  send("", Await::kSaved);
  ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed == 1; }, 1s));
  lose_a_seat();
  world.scheduler.run_for(1s);
  for (size_t saved = 0; saves_one_more(); ++saved) ASSERT_LT(saved, 110u);

  last_call.on_end({.status = 200});
  world.scheduler.run_for(3s);
  const protocol::FollowerLog& log = *machines[0].host->log_of(spec.id);
  EXPECT_FALSE(log[log.last()].parks());
  EXPECT_FALSE(saves_one_more());
}

TEST_P(PausesOfACallingGuest, DoNotCountAgainstACallThatIsMadeBehindAResult) {
  send("", Await::kSaved);
  ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed == 1; }, 1s));
  lose_a_seat();
  last_call.on_end({.status = 200});
  const Heard& behind = send();
  world.scheduler.run_for(4s);
  start_host(2);
  ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed == 2; }, 5s));
  last_call.on_end({.status = 200});
  ASSERT_TRUE(is_answered(behind, 5s));
  const Duration took(behind.field("call_ns"));
  EXPECT_LT(took, 2s);
}

TEST_P(PausesOfACallingGuest, DoNotCountTheStallOfTwoHosts) {
  const auto pause = [&] {
    for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(4s);
    last_call.on_end({.status = 200});
  };
  EXPECT_LE(time_a_call_across(pause), longest_call());
}

TEST_P(PausesOfACallingGuest, DoNotCountTheLossOfItsQuorum) {
  const auto pause = [&] {
    for (const size_t host : {0, 1}) kill_host(host);
    world.scheduler.run_for(2s);
    last_call.on_end({.status = 200});
    world.scheduler.run_for(2s);
    for (const size_t host : {0, 1}) start_host(host);
  };
  EXPECT_LE(time_a_call_across(pause), longest_call());
}

TEST_P(PausesOfACallingGuest, DoNotCountAFreezeOfItsGateway) {
  const auto pause = [&] {
    gateway_process->loop.pause_for(1500ms);
    gateway_process->loop.after(300ms, [&] { last_call.on_end({.status = 200}); });
  };
  EXPECT_LE(time_a_call_across(pause), longest_call());
}

TEST_P(PausesOfACallingGuest, KeepAThawedGatewayFromSendingUntilANewEntryIsSaved) {
  send("", Await::kSaved);
  ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed == 1; }, 1s));
  std::optional<bool> at_the_thaw;
  gateway_process->loop.pause_for(300ms);
  gateway_process->loop.after(100ms, [&] { at_the_thaw = last_call.is_current(); });
  ASSERT_TRUE(world.scheduler.run_until([&] { return at_the_thaw.has_value(); }, 1s));
  EXPECT_EQ(at_the_thaw, false);
  EXPECT_TRUE(world.scheduler.run_until([&] { return last_call.is_current(); }, 100ms));
}

TEST_P(PausesOfACallingGuest, DoNotCountAChangeOfGateway) {
  const auto pause = [&] {
    gateway_process->loop.stop();
    world.scheduler.run_for(4s);
    start_gateway();
    ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed == 2; }, 5s));
    last_call.on_end({.status = 200});
  };
  EXPECT_LE(time_a_call_across(pause), longest_call());
}

TEST_P(PausesOfACallingGuest, DoNotHideTheTimeThatAPartnerTookBeforeThat) {
  const auto pause = [&] {
    world.scheduler.run_for(9s);
    start_gateway();
    ASSERT_TRUE(world.scheduler.run_until([&] { return calls_placed == 2; }, 5s));
    last_call.on_end({.status = 200});
  };
  EXPECT_GT(time_a_call_across(pause), 7900ms);
}

TEST_P(ParkingOfABusyGuest, LetsItAnswerWhatItHasTaken) {
  const Heard& taken = send();
  world.scheduler.run_for(100ms);
  lose_a_seat();
  const Heard& waiting = send();
  ASSERT_TRUE(is_answered(taken, kWork + 1s));
  EXPECT_EQ(taken.verdict, Verdict::kReplied);
  EXPECT_FALSE(is_answered(waiting, 1s));

  start_host(2);
  ASSERT_TRUE(is_answered(waiting, kWork + 2s));
  EXPECT_EQ(waiting.field("seq"), 2);
  EXPECT_GT(Duration(waiting.field("now_ns") - taken.field("now_ns")), kWork + 500ms);
}

TEST_P(ParkingOfABusyGuest, EndsForAThirdReplicaThatCannotGainOnIt) {
  for (int request = 0; request < 20; ++request) send("", Await::kSaved);
  world.scheduler.run_for(100ms);
  lose_a_seat();
  send("", Await::kSaved);
  world.scheduler.run_for(2s);
  start_host(2);
  machines[2].process->loop.pace.guest_piece = 40ms;  // Half the guest's speed.
  EXPECT_TRUE(
      world.scheduler.run_until([&] { return report().state == GuestState::kServing; }, 30s));
}

TEST_P(Parking, GoesOnBesideAThirdReplicaThatOnlyWaitsForItsDisk) {
  machines[2].process->loop.pace.log = 2200ms;
  const protocol::FollowerLog& log = *machines[0].host->log_of(spec.id);
  Duration stopped{}, longest{};
  for (int request = 0; request < 600; ++request) {
    send("", Await::kSaved);
    world.scheduler.run_for(50ms);
    const bool runs_on = report().state == GuestState::kServing || log[log.last()].parks();
    stopped = runs_on ? 0ns : stopped + 50ms;
    longest = std::max(longest, stopped);
  }
  EXPECT_LT(longest, 2500ms);
}

TEST_P(Parking, LeavesTheGuestOnItsRungForAsLongAsItOwesOverItsBurst) {
  if (GetParam() == ReleaseRule::kAtOnce) return;
  for (int change = 0; change < 33; ++change) {
    start_gateway();
    ASSERT_TRUE(reaches(GuestState::kServing));
    call();
  }
  lose_a_seat();
  send();
  world.scheduler.run_for(4s);
  EXPECT_GT(report().rung, 0);
}

TEST_P(Parking, DoesNotMoveTheInputsOfAShortAbsence) {
  const int64_t before = call().field("now_ns");
  lose_a_seat();
  const Heard& waiting = send();
  world.scheduler.run_for(500ms);
  start_host(2);
  ASSERT_TRUE(is_answered(waiting, 2s));
  EXPECT_LT(Duration(waiting.field("now_ns") - before), 100ms);
}

TEST_P(Parking, OutlastsSnapshotsAGatewayAndALossOfPower) {
  lose_a_seat();
  for (const char* key : {"first", "second"}) ASSERT_TRUE(is_answered(send(key, Await::kSaved)));
  pass_a_checkpoint();
  pass_a_checkpoint();
  const protocol::FollowerLog& log = *machines[0].host->log_of(spec.id);
  for (Index index = log.first(); index <= log.last(); ++index) {
    ASSERT_TRUE(log[index].inputs.empty()) << "only a snapshot holds them now";
  }
  for (size_t host = 0; host < 2; ++host) kill_host(host);
  start_gateway();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  ASSERT_TRUE(reaches(GuestState::kServing));
  world.scheduler.run_for(1s);

  const Heard& second = call("second");
  EXPECT_TRUE(second.replayed);
  EXPECT_EQ(second.field("seq"), 2);
  EXPECT_EQ(call().field("seq"), 3);
}

TEST_P(Parking, IsWeighedInEachEntryUnderAnyGateway) {
  const auto weight = [&] {
    const protocol::FollowerLog& log = *machines[0].host->log_of(spec.id);
    return log[log.last()].parked.value;
  };
  const Bytes body(100'000, 'x');
  lose_a_seat();
  for (size_t saved = 1; saved <= 3; ++saved) {
    ASSERT_TRUE(is_answered(send("", Await::kSaved, body)));
    pass_a_checkpoint();
    EXPECT_EQ(weight() / body.size(), saved);
    start_gateway();
    ASSERT_TRUE(reaches(GuestState::kPaused));
  }
}

TEST_P(Parking, IsOneLateMedianHoweverLongItLasts) {
  lose_a_seat();
  world.scheduler.run_for(2s);
  for (int request = 0; request < 30; ++request) {
    ASSERT_TRUE(is_answered(send("", Await::kSaved), 50ms));
    world.scheduler.run_for(1s);
  }
  start_host(2);
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_EQ(call().field("seq"), 31);
  if (GetParam() == ReleaseRule::kAtOnce) return;
  EXPECT_EQ(slips_of(SlipKind::kLateMedian), 1u);
  EXPECT_EQ(slips_of(SlipKind::kLongEnd), 1u);
  EXPECT_EQ(report().counters.slips, 2 + slips_of(SlipKind::kLateStep));
}

}  // namespace
}  // namespace tercet::gateway
