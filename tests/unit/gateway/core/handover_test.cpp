// A planned move, in which the test passes on what the controller would.
#include "stage.h"

namespace tercet::gateway {
namespace {

class Handovers : public Stage {
 protected:
  Handovers() { assignment.format = test::tested_format(); }

  GuestReport quiesce() {
    bool has_drained = false;
    gateway->quiesce(spec.id, [&] { has_drained = true; });
    EXPECT_TRUE(world.scheduler.run_until([&] { return has_drained; }, 1s));
    return report();
  }
  void move() {
    const GuestReport last = quiesce();
    assignment.takeover = {
        .saved = last.saved.value,
        .is_clean = last.is_handed_over.value,
        .longest_lag = std::ranges::max(last.replicas, {}, &ReplicaReport::lag).lag};
    start_gateway();
  }
};

TEST_F(Handovers, AreNotStalledByOnePausedHost) {
  call();
  machines[0].process->loop.pause_for(1500ms);
  move();
  for (int calls = 0; calls < 50; ++calls) ASSERT_TRUE(is_answered(send(), 80ms)) << calls;
  world.scheduler.run_for(3s);
  EXPECT_LT(report().counters.longest_pause, 10ms);
}

TEST_F(Handovers, LeaveASeatThatStaysSilentToBeFoundDown) {
  machines[0].process->loop.pause_for(1h);
  move();
  world.scheduler.run_for(protocol::kMaxGap + 100ms);
  EXPECT_EQ(report().replicas[0].state, ReplicaState::kDown);
  EXPECT_FALSE(is_answered(send()));
}

TEST_F(Handovers, GiveASilentSeatOnlyWhatIsLeftOfItsBound) {
  call();
  machines[0].process->loop.pause_for(1h);
  call();
  world.scheduler.run_for(1200ms);
  move();
  EXPECT_TRUE(is_answered(send(), 200ms));
  world.scheduler.run_for(900ms);
  EXPECT_FALSE(is_answered(send()));
}

TEST_F(Handovers, DeliverNothingIfASeatWasDown) {
  call();
  machines[0].process->loop.pause_for(1h);
  call();
  ASSERT_TRUE(reaches(GuestState::kPaused));
  move();
  EXPECT_FALSE(is_answered(send(), 5s));
}

TEST_F(Handovers, DeliverNothingIfASeatHasDiedSince) {
  move();
  kill_host(0);
  EXPECT_FALSE(is_answered(send(), 5s));
}

TEST_F(Handovers, LetTheOldGatewayFinishAfterTheHostsHaveHeardOfThem) {
  const Heard& under_way = send();
  for (Machine& machine : machines)
    machine.host->set_replica_configs({{spec, Epoch{assignment.epoch.value + 1}}});
  ASSERT_TRUE(is_answered(under_way));
  EXPECT_EQ(under_way.verdict, Verdict::kReplied);
  world.scheduler.run_for(1s);
  send();
  EXPECT_TRUE(reaches(GuestState::kDeposed));
}

TEST_F(Handovers, KeepASlipThatNoSeatHasLogged) {
  call();
  for (Machine& machine : machines) machine.process->loop.pause_for(200ms);
  send();
  world.scheduler.run_for(100ms);
  const GuestReport last = report();
  ASSERT_GT(last.slips, 0u);
  for (size_t host = 0; host < kSeats; ++host) kill_host(host);
  assignment.takeover = {.is_excused = true, .slips = last.slips, .slip_debt = last.slip_debt};
  start_gateway();
  for (size_t host = 0; host < kSeats; ++host) start_host(host);
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_GT(report().slip_debt, last.slip_debt - 2s);
}

TEST_F(Handovers, PassWaitingRequestsOnWithTheTokensThatTheyCameWith) {
  std::optional<Arrival> passed;
  Gateway former(
      gateway_process->loop, gateway_process->network,
      {.pass_on = [&](auto, auto, auto&&, auto, auto&&, Arrival arrival) { passed = arrival; }});
  former.assign(spec, assignment);
  former.submit(spec.id, {}, Await::kReply, [](const Answer&) {}, {.token = 11});
  former.unassign(spec.id);
  EXPECT_EQ(passed.value().token, 11u);
}

// It computes for ten seconds, and so needs an entry on every tick.
class HandoversOfABusyGuest : public Handovers {
 protected:
  HandoversOfABusyGuest() {
    spec.env = {"WORK=10000000"};
    spec.mips = 1;
  }
};

TEST_F(HandoversOfABusyGuest, SaveNothingBeyondWhatTheyReportUnlessTheMoveIsGivenUp) {
  send();
  world.scheduler.run_for(100ms);
  const GuestReport last = quiesce();
  EXPECT_TRUE(last.is_handed_over.value);
  world.scheduler.run_for(500ms);
  EXPECT_EQ(report().saved, last.saved);
  gateway->resume(spec.id);
  world.scheduler.run_for(100ms);
  EXPECT_GT(report().saved.value, last.saved.value);
  EXPECT_FALSE(report().is_handed_over.value);
}

}  // namespace
}  // namespace tercet::gateway
