#include "stage.h"

namespace tercet::gateway {
namespace {

class Halts : public Stage {
 protected:
  Halts() { spec.name = "../tests/cluster/guests/mortal"; }

  // Asks only that it be saved. The status is 202 if that is all that the client hears.
  const uint16_t& post(ByteView key, ByteView target = "/", ByteView body = {}) {
    uint16_t& status = statuses.emplace_back();
    gateway->submit(
        spec.id, {key, {"POST", target, {}, body}}, Await::kSaved, [&](const Answer& answer) {
          status = answer.verdict == Verdict::kSaved ? 202 : answer.reply.response.status;
        });
    return status;
  }

  std::deque<uint16_t> statuses;
};

TEST_F(Halts, TheInputsOfTheFatalBatchGetTheirTrueOutcomes) {
  post("before");
  post("fatal", "/trap");
  post("after");
  world.scheduler.run_for(1s);
  EXPECT_EQ(statuses, (std::deque<uint16_t>{200, 502, 503}));
}

TEST_F(Halts, ANewGatewayAcknowledgesNothingThoughTheReplicasAreSlowToRepeatTheHalt) {
  post("before");
  post("fatal", "/trap");
  pass_a_checkpoint();
  for (Machine& machine : machines) machine.process->loop.pace.guest = 300ms;
  start_gateway();
  const uint16_t& fresh = post("after");
  const uint16_t& repeated = post("before");
  world.scheduler.run_for(3s);
  EXPECT_EQ(fresh, 503);
  EXPECT_EQ(repeated, 200);
}

// A held guest keeps whatever its gateway does not dismiss.
TEST_F(Halts, ARepeatOfAnInputOfTheFatalBatchGetsTheSameOutcome) {
  post("before");
  post("fatal", "/trap");
  post("after");
  world.scheduler.run_for(1s);
  post("after");
  world.scheduler.run_for(1s);
  EXPECT_EQ(statuses, (std::deque<uint16_t>{200, 502, 503, 503}));
}

TEST_F(Halts, AnInputThatHasHadIts202IsNeverSaidToBeDropped) {
  kill_host(2);
  world.scheduler.run_for(1s);
  post("fatal", "/trap");
  post("saved");
  world.scheduler.run_for(1s);
  ASSERT_EQ(statuses, (std::deque<uint16_t>{202, 202}));
  start_host(2);
  ASSERT_TRUE(reaches(GuestState::kHalted));
  for (Machine& machine : std::span(machines).first(3)) machine.process->loop.pace.guest = 300ms;
  start_gateway();
  const uint16_t& collected = post("saved");
  const uint16_t& fresh = post("fresh");
  world.scheduler.run_for(5s);
  EXPECT_EQ(collected, 409);
  EXPECT_EQ(fresh, 503);
}

TEST_F(Halts, RepeatsAreAnsweredThoughWhatIsKeptMakesABacklog) {
  const Bytes upload(kMaxBody, 'x');
  post("before", "/doze");
  world.scheduler.run_for(100ms);
  for (int count = 0; count < 8; ++count) post(std::to_string(count), "/", upload);
  world.scheduler.run_for(100ms);
  for (int count = 8; count < 17; ++count) post(std::to_string(count), "/", upload);
  world.scheduler.run_for(3s);
  ASSERT_EQ(statuses, std::deque<uint16_t>(18, 202));
  statuses.clear();
  post("before", "/doze");
  post("0", "/", upload);
  post("fresh");
  world.scheduler.run_for(1s);
  EXPECT_EQ(statuses, (std::deque<uint16_t>{200, 409, 503}));
}

class BackupsOfAGuestThatHalts : public Halts {
 protected:
  // The guest halts a second later, and has not taken the request.
  Index order_snapshot_while_a_request_waits() {
    post("before", "/doze");
    world.scheduler.run_for(100ms);
    send("waits");
    world.scheduler.run_for(100ms);
    return gateway->order_snapshot(spec.id, 0).value();
  }
};

TEST_F(BackupsOfAGuestThatHalts, AreMadeAgainIfARequestThatWaitedHasHad503) {
  const Index snapshot = order_snapshot_while_a_request_waits();
  ASSERT_TRUE(is_answered(answers.back(), 3s));
  EXPECT_FALSE(gateway->conclude_backup(spec.id, snapshot));

  const Index later = gateway->order_snapshot(spec.id, 0).value();
  const uint16_t& fresh = post("fresh");
  world.scheduler.run_for(1s);
  EXPECT_EQ(fresh, 503);
  EXPECT_TRUE(gateway->conclude_backup(spec.id, later));

  start_gateway();
  ASSERT_TRUE(reaches(GuestState::kHalted));
  EXPECT_FALSE(gateway->conclude_backup(spec.id, snapshot));
}

TEST_F(BackupsOfAGuestThatHalts, LeaveTheOutcomeOfARequestThatWaitsInThemUnknown) {
  ASSERT_TRUE(gateway->conclude_backup(spec.id, order_snapshot_while_a_request_waits()));
  const Heard& waiting = answers.back();
  const Heard& later = send("later");
  ASSERT_TRUE(is_answered(waiting, 15s));
  EXPECT_EQ(waiting.verdict, Verdict::kUnknown);
  EXPECT_EQ(later.verdict, Verdict::kReplied);
}

TEST_F(Halts, ARequestWhoseOutcomeWasUnknownIsReportedAsOneThatMayBeKept) {
  ASSERT_TRUE(is_answered(send("first")));
  ASSERT_FALSE(report().has_acknowledged.value);
  // A job takes at least a quarter of its pace, which is longer than the wait for a reply.
  for (Machine& machine : machines) machine.process->loop.pace.guest = 1min;
  const Heard& waiting = send("slow");
  ASSERT_TRUE(is_answered(waiting, 15s));
  ASSERT_EQ(waiting.verdict, Verdict::kUnknown);
  EXPECT_TRUE(report().has_acknowledged.value);
}

}  // namespace
}  // namespace tercet::gateway
