#include "stage.h"

namespace tercet::gateway {
namespace {

class Halts : public Stage {
 protected:
  Halts() { spec.name = "../tests/cluster/guests/mortal"; }

  // Asks only that it be saved. The status is 202 if that is all that the client hears.
  const uint16_t& post(ByteView key, ByteView target = "/") {
    uint16_t& status = statuses.emplace_back();
    gateway->submit(spec.id, {key, {"POST", target}}, Await::kSaved, [&](const Answer& answer) {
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

}  // namespace
}  // namespace tercet::gateway
