// A neighbour keeps a gateway's loop busy, so that inputs are read late and out of order.
#include "stage.h"

namespace tercet::gateway {
namespace {

class Arrivals : public Stage {
 protected:
  // What the guest saw of each request: its tick, and its place among the others.
  using Trace = std::vector<std::pair<int64_t, int64_t>>;

  sim::FakeLoop& loop() { return gateway_process->loop; }
  void run_until(RealTime time) { world.scheduler.run_for(time - loop().now()); }

  // The same arrivals each time: lulls, trickles and bursts, at every phase of the tick.
  Trace play(const std::function<Duration()>& busy_for) {
    run_until(round_up(loop().now() + 100ms, 100ms));
    const int64_t start = call().field("now_ns");
    run_until(round_up(loop().now(), 100ms));

    sim::Random arrivals(7);
    std::vector<const Heard*> heard(600);
    for (size_t each = 0; each < heard.size(); ++each) {
      const Duration longest_gap = std::array<Duration, 3>{40ms, 3ms, 200us}[each / 50 % 3];
      world.scheduler.run_for(arrivals.between(1us, longest_gap));
      loop().receive(busy_for(), [&, each] { heard[each] = &send("", Await::kReply, {}, each); });
    }
    world.scheduler.run_for(100ms);

    Trace trace;
    for (const Heard* each : heard) {
      trace.emplace_back((each->field("now_ns") - start + 1'000'000) / spec.timing.tick.count(),
                         each->field("seq") - heard[0]->field("seq"));
    }
    return trace;
  }
};

TEST_F(Arrivals, ANeighboursTrafficMovesNoInputsTickAndChangesNoOrder) {
  const Trace alone = play([] { return 0ns; });
  sim::Random neighbour(11);
  EXPECT_EQ(play([&] { return neighbour.between(0ns, 950us); }), alone);
  EXPECT_EQ(gateway->counters().late_inputs, 0u);
}

TEST_F(Arrivals, AnInputThatCameAfterATickIsNotInItsBatchThoughItWasReadFirst) {
  call();
  const RealTime tick = round_up(loop().now(), 2 * spec.timing.tick);
  const Heard *before = nullptr, *after = nullptr;
  run_until(tick - 100us);
  loop().receive(600us, [&] { before = &send(); });
  run_until(tick + 100us);
  loop().receive(0ns, [&] { after = &send(); });
  world.scheduler.run_for(100ms);
  EXPECT_GT(after->field("now_ns") - before->field("now_ns"), Duration(4ms).count());
}

TEST_F(Arrivals, TheOrderInABatchDoesNotShowWhetherTheKernelMergedTwoRequests) {
  for (const bool merged : {false, true}) {
    run_until(round_up(loop().now(), spec.timing.tick) + 1ms);
    const auto send_on = [&](uint64_t connection) {
      return &send("", Await::kReply, {}, connection);
    };
    const Heard* first = merged ? nullptr : send_on(1);
    world.scheduler.run_for(100us);
    const Heard* other = send_on(2);
    world.scheduler.run_for(100us);
    if (merged) first = send_on(1);
    const Heard* second = send_on(1);
    world.scheduler.run_for(100ms);
    EXPECT_EQ(second->field("seq"), first->field("seq") + 1);
    EXPECT_EQ(other->field("seq"), first->field("seq") + 2);
  }
}

TEST_F(Arrivals, AGatewayThatSealsLateCostsItsGuestNoSlip) {
  call();
  const RealTime tick = round_up(loop().now(), spec.timing.tick) + spec.timing.tick;
  run_until(tick - 100us);
  const Heard& heard = send();
  const Duration late = spec.timing.tick - 500us;
  loop().pause_for(late);
  // They take half of the deadline from then on.
  for (Machine& machine : machines)
    machine.process->loop.pause_for(late + spec.timing.deadline / 2);
  ASSERT_TRUE(is_answered(heard));
  EXPECT_EQ(report().counters.slips, 0u);
}

TEST_F(Arrivals, AnInputThatIsReadTooLateForItsTickIsServedAndCounted) {
  const Heard* heard = nullptr;
  loop().receive(3s, [&] { heard = &send(); });
  EXPECT_EQ(call().verdict, Verdict::kReplied);
  world.scheduler.run_for(4s);
  EXPECT_EQ(heard->verdict, Verdict::kReplied);
  EXPECT_EQ(gateway->counters().late_inputs, 1u);
}

}  // namespace
}  // namespace tercet::gateway
