// A gateway that is short of CPU is stopped for several ticks at a time, wherever it happens to be.
#include "stage.h"

namespace tercet::gateway {
namespace {

class Stalls : public Stage, protected trace::Sink {
 protected:
  static constexpr Duration kStall = 40ms;

  sim::FakeLoop& loop() { return gateway_process->loop; }

  // Returns as its batch is sealed.
  const Heard& send_and_seal() {
    call();
    world.scheduler.run_for(100ms);
    gateway->set_trace_sink(this);
    const Heard& heard = send();
    EXPECT_TRUE(world.scheduler.run_until([&] { return has_sealed; }, 1s));
    gateway->set_trace_sink(nullptr);
    return heard;
  }
  void record(GuestId, const trace::Event& event) override {
    if (!std::holds_alternative<trace::Sealed>(event)) return;
    has_sealed = true;
    loop().leap(stall_before_sending);
  }
  void pause_hosts(Duration duration) {
    for (Machine& machine : machines) machine.process->loop.pause_for(duration);
  }
  uint64_t slips_until(const Heard& heard) {
    EXPECT_TRUE(is_answered(heard));
    EXPECT_EQ(heard.verdict, Verdict::kReplied);
    return report().counters.slips;
  }

  Duration stall_before_sending{};
  bool has_sealed = false;
};

TEST_F(Stalls, OneBetweenSealingAndSendingCostsNoSlip) {
  stall_before_sending = kStall;
  const Heard& heard = send_and_seal();
  pause_hosts(spec.timing.deadline / 2);
  EXPECT_EQ(slips_until(heard), 0u);
}

TEST_F(Stalls, AfterItTheHostsHaveNoLongerThanUsual) {
  stall_before_sending = kStall;
  const Heard& heard = send_and_seal();
  pause_hosts(spec.timing.deadline);
  EXPECT_EQ(slips_until(heard), 1u);
}

TEST_F(Stalls, OneOverTheDeadlineCostsNoSlipIfTheCopiesAreThereWhenItEnds) {
  const Heard& heard = send_and_seal();
  // The loop reads its sockets before it fires a timer.
  loop().receive(spec.timing.deadline, [] {});
  world.scheduler.run_for(10us);
  loop().pause_for(kStall);
  EXPECT_EQ(slips_until(heard), 0u);
}

TEST_F(Stalls, HostsThatAreSlowerStillDoCostASlip) {
  const Heard& heard = send_and_seal();
  pause_hosts(kStall + 1ms);
  world.scheduler.run_for(10us);
  loop().pause_for(kStall);
  EXPECT_EQ(slips_until(heard), 1u);
}

TEST_F(Stalls, OneDoesNotUseUpTheTimeForReadingTheHosts) {
  const Heard& heard = send_and_seal();
  pause_hosts(spec.timing.deadline + 1ms);
  loop().receive(kStall, [] {});
  world.scheduler.run_for(spec.timing.deadline + 2us);
  loop().pause_for(kStall);
  EXPECT_EQ(slips_until(heard), 0u);
}

}  // namespace
}  // namespace tercet::gateway
