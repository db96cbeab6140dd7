#include "unit/gateway/core/stage.h"

namespace tercet::gateway {
namespace {

// All the nodes claim to be on one machine, as those of `tercet up` do.
class Calendars : public Stage {
 protected:
  void step_hosts(std::initializer_list<size_t> hosts, Duration by) {
    for (const size_t host : hosts) machines[host].process->loop.step_wall_clock(by);
  }
  void replace_gateway(Duration calendar_error) {
    start_gateway();
    gateway_process->loop.step_wall_clock(calendar_error);
    ASSERT_TRUE(reaches(GuestState::kServing));
  }
  void restart_hosts_after(Duration outage) {
    gateway_process->loop.stop();
    for (size_t host = 0; host < machines.size(); ++host) kill_host(host);
    world.scheduler.run_for(outage);
    for (size_t host = 0; host < machines.size(); ++host) start_host(host);
  }

  Duration guests_clock() { return Duration(call().field("now_ns")); }
  std::string uuid(Duration lead = 0s) const {
    const int64_t stamp = (spec.born + world.scheduler.now() + lead).time_since_epoch() / 1ms;
    return fmt::format("{:08x}-{:04x}-7000-8000-{:012x}", stamp >> 16, stamp & 0xffff,
                       answers.size());
  }
  static bool was_taken(const Heard& heard) {
    return heard.body.find("\"seq\"") != std::string::npos;
  }
  bool takes_a_fresh_uuid() { return was_taken(call(uuid())); }
};

TEST_F(Calendars, AWrongGatewayAndHostNeitherAgeAKeyNorRefuseAFreshOne) {
  call("a");
  step_hosts({0}, 48h);
  replace_gateway(48h);
  EXPECT_TRUE(call("a").replayed);
  EXPECT_TRUE(takes_a_fresh_uuid());
  EXPECT_LT(guests_clock(), 1s);
}

TEST_F(Calendars, AllOfThemWrongForAWhileLeaveNoTrace) {
  call("a");
  for (const Duration error : {48h, -48h}) {
    step_hosts({0, 1, 2}, error);
    replace_gateway(error);
    EXPECT_TRUE(call("a").replayed);
    EXPECT_FALSE(takes_a_fresh_uuid());
    pass_a_checkpoint();
    step_hosts({0, 1, 2}, -error);
    EXPECT_TRUE(takes_a_fresh_uuid());
  }
  EXPECT_LT(guests_clock(), 10s);
}

TEST_F(Calendars, AnOutageMovesTheGuestsClockButAgesNoKey) {
  call("a");
  restart_hosts_after(48h);
  replace_gateway(0s);
  EXPECT_LT(abs(guests_clock() - 48h), 1s);
  EXPECT_TRUE(takes_a_fresh_uuid());

  // The next gateway finds the outage in a log that has been cut since.
  pass_a_checkpoint();
  replace_gateway(0s);
  pass_a_checkpoint();
  EXPECT_TRUE(call("a").replayed);
}

class BriefKeys : public Calendars {
 protected:
  BriefKeys() { spec.key_lifetime = 1min; }
};

TEST_F(BriefKeys, GoOnAgeingThroughIdlenessAndAChangeOfGateway) {
  call("a");
  world.scheduler.run_for(59s);
  replace_gateway(0s);
  EXPECT_TRUE(call("a").replayed);
  world.scheduler.run_for(1100ms);
  EXPECT_FALSE(call("a").replayed);
}

// Its parameter is how much the gateway's monotonic clock gains, in parts per million.
class DriftingSleep : public BriefKeys, public testing::WithParamInterface<int> {
 protected:
  void sleep() {
    constexpr Duration kDays = 11 * 24h;
    call("a");
    pass_a_checkpoint();
    gateway_process->loop.set_drift(GetParam());
    gateway_process->loop.pause_for(kDays);
    for (Machine& machine : machines) machine.process->loop.pause_for(kDays + 50ms);
    world.scheduler.run_for(kDays);
  }
  // As a client does after a 503.
  const Heard& insist(const std::string& key) {
    for (int tries = 1;; ++tries) {
      const Heard& heard = send(key);
      EXPECT_TRUE(is_answered(heard, 10s));
      if (heard.verdict != Verdict::kUnavailable || tries == 3) return heard;
      world.scheduler.run_for(1s);
    }
  }
};

TEST_P(DriftingSleep, RefusesNoFreshKeyForGood) {
  sleep();
  const std::string key = uuid();
  EXPECT_TRUE(was_taken(insist(key)));
  EXPECT_TRUE(call(key).replayed);
}

TEST_P(DriftingSleep, DelaysNoOtherKeyAndLetsNoneFromAnotherTimeIn) {
  sleep();
  const std::array heard{&send("b"), &send(uuid(1h)), &send(uuid(-1h))};
  for (const Heard* each : heard) {
    ASSERT_TRUE(is_answered(*each, 10s));
    EXPECT_EQ(each->verdict, Verdict::kReplied);
    EXPECT_EQ(was_taken(*each), each == heard[0]);
  }
}

INSTANTIATE_TEST_SUITE_P(Gateways, DriftingSleep, testing::Values(-999, 999));

TEST_F(Calendars, AGatewayThatStaysWrongPutsOffOnlyTheRefusalOfAKeyFromItsOwnTime) {
  gateway_process->loop.step_wall_clock(48h);
  EXPECT_TRUE(takes_a_fresh_uuid());
  const Heard& early = send(uuid(48h));
  ASSERT_TRUE(is_answered(early));
  EXPECT_EQ(early.verdict, Verdict::kUnavailable);
  world.scheduler.run_for(5s);
  EXPECT_FALSE(was_taken(call(uuid(48h))));
}

}  // namespace
}  // namespace tercet::gateway
