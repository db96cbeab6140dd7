// What the controller does about nodes that have more to do than they can: all of them at once,
// one gateway, or one host.
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

// Twelve guests of one tenant on four gateways. Guests 0 and 1 share h1, 2 and 3 share h2, and so
// on, and each has two more hosts to itself. h31 to h40 are empty.
class Pressed : public Stage {
 protected:
  static constexpr int kGuests = 12;

  void SetUp() override {
    machine_of["g1"] = machine_of["h40"] = "m";
    machine_of["h3"] = machine_of["h39"] = "n";
    start_cluster(40, 4);
    for (int n = 0; n < kGuests; ++n) {
      ASSERT_TRUE(add(name(n), {host(1 + n / 2), host(7 + 2 * n), host(8 + 2 * n)}));
    }
    wait(10s);
  }

  static std::string name(int number) { return fmt::format("guest{}", number); }
  static HostId host(int number) { return {fmt::format("h{}", number)}; }
  Host& node(int number) { return hosts.at(host(number).value); }
  Outcome<GuestStatus> add(const std::string& name, std::vector<HostId> on = {}) {
    return ask<GuestStatus>([&](auto done) {
      leader().deploy({{.name = name, .tenant = on.empty() ? "other" : "acme"}, "module", on},
                      done);
    });
  }
  // The six shared hosts.
  void saturate(bool is_so) {
    for (int n = 1; n <= 6; ++n) node(n).waiting = is_so ? 3 : 0;
    if (is_so) wait(1s);
    for (int n = 1; n <= 6; ++n) node(n).slow = is_so;
  }
  size_t guests_on(const std::string& gateway) { return gateways.at(gateway).guests.size(); }
  uint64_t handovers() {
    uint64_t count = 0;
    for (int n = 0; n < kGuests; ++n) count += record(name(n)).assignment.epoch.value - 1;
    return count;
  }
};

using AStorm = Pressed;

TEST_F(AStorm, MovesOnlyTheSeatsThatGoDownThoughGatewaysFalter) {
  saturate(true);
  wait(2s);
  EXPECT_EQ(learners_added, 0u);
  swaps_held = true;  // So that those seats stay down, and the storm goes on.
  for (auto& [id, gateway] : gateways) gateway.unreachable = {"h1", "h2", "h3"};
  EXPECT_TRUE(eventually([&] { return learners_added == 6; }, 300ms));
  cut_from_etcd("g2");
  ASSERT_TRUE(add("makes-etcd-change", {host(36), host(37), host(38)}));
  wait(5s);
  for (const char* id : {"g1", "g3", "g4"}) {
    gateways.at(id).process.loop.pause_for(1100ms);
    wait(2s);
  }
  EXPECT_EQ(handovers(), 0u);
  EXPECT_EQ(learners_added, 6u);
  for (int n = 0; n < kGuests; ++n) {
    const std::optional<Learner> learner = record(name(n)).assignment.learner;
    EXPECT_EQ(learner ? learner->replaces : HostId{}, n < 6 ? host(1 + n / 2) : HostId{}) << n;
  }

  swaps_held = false;
  const auto have_moved = [&] {
    for (int n = 0; n < 6; ++n) {
      if (sits_on(name(n), host(1 + n / 2).value)) return false;
    }
    return true;
  };
  EXPECT_TRUE(eventually(have_moved, 300ms)) << "without waiting for the storm to end";
  EXPECT_EQ(handovers(), 0u);
  for (int n = 6; n < kGuests; ++n) EXPECT_TRUE(sits_on(name(n), host(1 + n / 2).value)) << n;
}

TEST_F(AStorm, DoesNotLeaveGuestsOnAGatewayThatIsCutOffFromHostsThatAreWell) {
  saturate(true);
  const size_t count = guests_on("g1");
  for (int n = 7; n <= 40; ++n) gateways.at("g1").unreachable.insert(host(n).value);
  EXPECT_TRUE(eventually([&] { return handovers() == count; }, 2s));
}

TEST_F(AStorm, DoesNotHoldUpTheRepairOfAHostThatIsKilledOrFrozen) {
  saturate(true);
  wait(3s);
  kill("h1");
  EXPECT_TRUE(eventually([&] { return !sits_on("guest0", "h1"); }, 300ms));
  node(2).process.loop.pause_for(1min);
  // Its seats are down only after 2 s.
  EXPECT_TRUE(eventually([&] { return !sits_on("guest2", "h2"); }, 1700ms));
}

TEST_F(AStorm, GivesASilentHostLongerIfItsMachineIsHeardButNotForEver) {
  saturate(true);
  wait(3s);
  node(3).process.loop.pause_for(1900ms);
  wait(3s);
  EXPECT_EQ(learners_added, 0u);
  node(3).process.loop.pause_for(1min);
  EXPECT_TRUE(eventually([&] { return !sits_on("guest4", "h3"); }, 2700ms));
}

TEST_F(AStorm, DoesNotHoldUpTheGuestsOfAMachineThatVanishes) {
  saturate(true);
  wait(3s);
  ASSERT_GT(guests_on("g1"), 0u);
  const size_t count = guests_on("g1");
  gateways.at("g1").process.loop.pause_for(1min);
  node(40).process.loop.pause_for(1min);
  EXPECT_TRUE(eventually([&] { return handovers() == count; }, 800ms));
}

TEST_F(AStorm, NorThoseOfAGatewayThatStaysSilentBeyondTheBoundOnAPause) {
  saturate(true);
  wait(3s);
  const size_t count = guests_on("g1");
  gateways.at("g1").process.loop.pause_for(1min);
  EXPECT_TRUE(eventually([&] { return handovers() == count; }, 1700ms));
}

TEST_F(AStorm, HoldsBalancingBackForAWhileAfterwards) {
  saturate(true);
  start_gateway("g5");
  wait(15s);
  saturate(false);
  wait(30s);
  EXPECT_EQ(handovers(), 0u);
  EXPECT_TRUE(eventually([&] { return guests_on("g5") > 0; }, 20s));
}

TEST_F(AStorm, ThatDoesNotEndIsRepairedSlowly) {
  saturate(true);
  wait(29s);
  EXPECT_EQ(learners_added, 0u);
  wait(2s);
  EXPECT_THAT(learners_added, testing::AllOf(testing::Ge(1u), testing::Le(3u)));
}

using AGateway = Pressed;

TEST_F(AGateway, ThatKeepsMissingTicksLosesAGuestASecondAndGetsNoNewOnes) {
  const size_t count = guests_on("g1");
  ASSERT_GE(count, 3u);
  gateways.at("g1").waiting = 0.05;
  wait(9s);
  EXPECT_EQ(handovers(), 0u);
  ASSERT_TRUE(eventually([&] { return handovers() == 1; }, 5s));
  wait(900ms);
  EXPECT_EQ(handovers(), 1u);
  ASSERT_TRUE(eventually([&] { return guests_on("g1") == 0; }));
  gateways.at("g1").waiting = 0;
  ASSERT_TRUE(add("next"));
  wait(30s);
  EXPECT_EQ(guests_on("g1"), 0u);
  EXPECT_EQ(handovers(), count);
}

TEST_F(AGateway, ThatWasEmptiedIsFilledAgainOnceTheOthersMissTicksToo) {
  gateways.at("g1").waiting = 0.05;
  ASSERT_TRUE(eventually([&] { return guests_on("g1") == 0; }, 30s));
  for (auto& [id, gateway] : gateways) gateway.waiting = 0.05;
  EXPECT_TRUE(eventually([&] { return guests_on("g1") > 0; }, 30s));
}

TEST_F(AGateway, KeepsItsGuestsIfMostOthersMissTicksToo) {
  for (const char* id : {"g1", "g2", "g3"}) gateways.at(id).waiting = 0.05;
  wait(1min);
  EXPECT_EQ(handovers(), 0u);
}

using AHost = Pressed;

TEST_F(AHost, ThatStaysHotGivesUpItsBusiestGuestUnlessTheOperatorPutItThere) {
  ASSERT_TRUE(add("busy"));
  const std::string hot = record("busy").assignment.seats[0].host.value;
  // The first was placed by lot, so the placement rule may bar some pairs.
  for (int n = 7; !add("neighbour", {HostId{hot}, host(n), host(n + 2)}); n += 4) ASSERT_LT(n, 27);
  hosts.at(hot).busy = node(1).busy = 2;
  hosts.at(hot).effort.busiest = record("busy").spec.id;
  node(1).effort.busiest = record("guest1").spec.id;
  wait(9s);
  EXPECT_EQ(learners_added, 0u);
  wait(25s);
  EXPECT_EQ(learners_added, 1u);
  EXPECT_FALSE(sits_on("busy", hot));
}

using ASeat = Pressed;

TEST_F(ASeat, ThatComesBackBeforeItsLearnerIsReadyStays) {
  swaps_held = true;
  for (auto& [id, gateway] : gateways) gateway.unreachable = {"h7"};
  ASSERT_TRUE(eventually([&] { return learners_added == 1; }));
  for (auto& [id, gateway] : gateways) gateway.unreachable.clear();
  swaps_held = false;
  wait(3s);
  EXPECT_TRUE(sits_on("guest0", "h7"));
  EXPECT_FALSE(record("guest0").assignment.learner);
}

TEST_F(ASeat, ThatRecoversDuringAChangeOfLeaderStays) {
  swaps_held = node(7).slow = true;
  ASSERT_TRUE(eventually([&] { return learners_added == 1; }));
  wait(100ms);
  kill(leader_id());
  swaps_held = node(7).slow = false;
  wait(5s);
  EXPECT_TRUE(sits_on("guest0", "h7"));
  EXPECT_FALSE(record("guest0").assignment.learner);
}

using ALeader = Pressed;

TEST_F(ALeader, ThatWakesDatesAReportByWhenItWasMade) {
  const std::string id = leader_id();
  kill(id == "c1" ? "c2" : "c1");
  Gateway& gateway = gateways.at(record("guest0").assignment.gateway.value);
  GuestReport report = gateway.reports.at(record("guest0").spec.id);
  controllers.at(id).process.loop.pause_for(1500ms);
  wait(50ms);
  report.slip_debt = 100s;
  gateway.agent->report(report);
  gateway.process.loop.after(1ms, [&] { gateway.process.loop.pause_for(1min); });
  wait(1500ms);
  EXPECT_THAT(status("guest0").slip_debt,
              testing::AllOf(testing::Gt(98400ms), testing::Lt(98600ms)));
}

}  // namespace
}  // namespace tercet::controller
