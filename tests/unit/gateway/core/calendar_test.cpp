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
  bool takes_a_fresh_uuid() {
    const int64_t stamp = (spec.born + world.scheduler.now()).time_since_epoch() / 1ms;
    const std::string key =
        fmt::format("{:08x}-{:04x}-7000-8000-{:012x}", stamp >> 16, stamp & 0xffff, answers.size());
    return call(key).body.find("\"seq\"") != std::string::npos;
  }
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

}  // namespace
}  // namespace tercet::gateway
