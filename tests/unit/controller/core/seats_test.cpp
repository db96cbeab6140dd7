#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using cluster::GuestRecord;
using testing::HasSubstr;

class Seats : public Stage {
 protected:
  // Guests "0", "1"... share h1 and nothing else.
  void crowd_first_host(int guests, int spare_hosts) {
    start_cluster(1 + 2 * guests + spare_hosts);
    const auto host = [](int number) { return HostId{fmt::format("h{}", number)}; };
    for (int n = 0; n < guests; ++n) {
      ASSERT_TRUE(deploy(std::to_string(n), {host(1), host(2 + 2 * n), host(3 + 2 * n)}));
    }
    guests_ = guests;
  }
  bool all_leave_first_host(Duration patience = 10s) {
    return eventually(
        [&] {
          for (int n = 0; n < guests_; ++n) {
            if (sits_on(std::to_string(n), "h1")) return false;
          }
          return true;
        },
        patience);
  }
  std::optional<Learner> learner() { return record("0").assignment.learner; }
  bool gets_learner() {
    return eventually([&] { return learner().has_value(); });
  }

 private:
  int guests_ = 0;
};

TEST_F(Seats, ALostHostsReplicasAreRebuiltInParallel) {
  crowd_first_host(10, 10);
  swaps_held = true;
  kill("h1");
  ASSERT_TRUE(eventually([&] { return learners_added == 10; }, 30ms));
  swaps_held = false;
  EXPECT_TRUE(all_leave_first_host(30ms));
  EXPECT_EQ(record("0").assignment.epoch.value, 1u);
}

TEST_F(Seats, ALearnerAndItsReplicaConfigTellOfTheVersionThatNamedIt) {
  crowd_first_host(1, 1);
  swaps_held = true;
  kill("h1");
  ASSERT_TRUE(gets_learner());
  wait(100ms);
  EXPECT_EQ(learner()->named_in, record("0").assignment.version);
  EXPECT_EQ(hosts.at("h4").configs.at(0).version, learner()->named_in);
}

TEST_F(Seats, OneSpareHostTakesThemOneAfterTheOther) {
  crowd_first_host(4, 1);
  kill("h1");
  EXPECT_TRUE(all_leave_first_host(300ms));
}

TEST_F(Seats, WithNoHostToTakeItStatusSaysWhyAndItResumesByItself) {
  crowd_first_host(1, 0);
  EXPECT_EQ(leader().status()->guests_without_spare, 1u);
  kill("h1");
  wait(1s);
  EXPECT_EQ(status("0").state, GuestState::kPaused);
  EXPECT_THAT(status("0").reason, HasSubstr("no host can take over from h1"));
  start_host("h4");
  EXPECT_TRUE(eventually([&] { return status("0").state == GuestState::kServing; }));
}

TEST_F(Seats, WhenEveryHostSharesAGuestWithTheLostOneItsSeatsAreVacated) {
  crowd_first_host(10, 0);
  swaps_held = true;
  kill("h1");
  ASSERT_TRUE(eventually([&] { return learners_added == 10; }, 30ms));
  EXPECT_THAT(status("0").replicas,
              testing::Each(testing::Field(&ReplicaReport::host, testing::Ne(HostId{"h1"}))));
  swaps_held = false;
  EXPECT_TRUE(all_leave_first_host(30ms));
}

TEST_F(Seats, ALearnerKeepsOffTheSlowHostsMachineIfItCan) {
  for (int n = 4; n <= 12; ++n) machine_of[fmt::format("h{}", n)] = "h1";
  crowd_first_host(1, 10);
  swaps_held = hosts.at("h1").slow = true;
  ASSERT_TRUE(gets_learner());
  EXPECT_EQ(learner()->member.host.value, "h13");
}

TEST_F(Seats, ALostHostsLearnersAreNotAllSentToTheEmptiestMachine) {
  for (int n = 22; n <= 31; ++n) machine_of[fmt::format("h{}", n)] = "empty";
  crowd_first_host(10, 10);
  for (int n = 32; n <= 41; ++n) start_host(fmt::format("h{}", n), /*slots=*/2);
  wait(1s);
  for (int n = 32; n <= 38; n += 3) {
    const auto host = [&](int next) { return HostId{fmt::format("h{}", n + next)}; };
    ASSERT_TRUE(deploy(fmt::format("ballast-{}", n), {host(0), host(1), host(2)}));
  }
  swaps_held = true;
  kill("h1");
  ASSERT_TRUE(eventually([&] { return learners_added == 10; }, 30ms));
  int on_empty = 0;
  for (int n = 0; n < 10; ++n) {
    const HostId host = record(std::to_string(n)).assignment.learner.value().member.host;
    on_empty += machine_of[host.value] == "empty";
  }
  EXPECT_EQ(on_empty, 2);
}

TEST_F(Seats, AfterALearnerThatCannotBeReachedTheNextKeepsOffItsMachine) {
  for (int n = 4; n <= 12; ++n) machine_of[fmt::format("h{}", n)] = "far";
  crowd_first_host(1, 12);
  ASSERT_TRUE(deploy("so-that-far-hosts-are-the-emptiest", {{"h13"}, {"h14"}, {"h15"}}));
  for (auto& [id, gateway] : gateways) {
    for (int n = 4; n <= 12; ++n) gateway.unreachable.insert(fmt::format("h{}", n));
  }
  kill("h1");
  ASSERT_TRUE(gets_learner());
  const HostId first = learner()->member.host;
  ASSERT_EQ(machine_of[first.value], "far");
  ASSERT_TRUE(eventually([&] { return !learner() || learner()->member.host != first; }));
  EXPECT_NE(machine_of[learner().value().member.host.value], "far");
}

TEST_F(Seats, ASlowSeatIsNeverVacated) {
  crowd_first_host(3, 0);
  hosts.at("h1").slow = true;
  wait(3s);
  EXPECT_EQ(learners_added, 0u);
}

TEST_F(Seats, AVacatedSeatKeepsItsDiskAndIsRestoredForARecovery) {
  crowd_first_host(3, 0);
  swaps_held = recoveries_held = true;
  kill("h1");
  ASSERT_TRUE(gets_learner());
  start_host("h1");
  wait(1s);
  const auto is_vacated = [&] { return record("0").assignment.seats[0].is_vacated(); };
  EXPECT_TRUE(is_vacated());
  EXPECT_TRUE(hosts.at("h1").hosts(record("0").spec.id));
  kill(record("0").assignment.gateway.value);
  EXPECT_TRUE(eventually([&] { return !is_vacated() && !learner(); }, 1s));
}

TEST_F(Seats, OnlyANodeThatIsDownCanBeForgotten) {
  crowd_first_host(1, 1);
  const auto forget = [&] { return ask([&](auto done) { leader().forget("h1", done); }); };
  EXPECT_EQ(forget().error().kind, Refusal::Kind::kConflict);
  swaps_held = true;
  kill("h1");
  wait(1s);
  ASSERT_TRUE(forget());
  wait(100ms);
  EXPECT_EQ(leader().status()->hosts.size(), 3u);
  start_host("h1");
  wait(1s);
  EXPECT_TRUE(hosts.at("h1").configs.empty());
}

TEST_F(Seats, AForgottenHostThatComesBackAfterAllTakesItsSeatAgain) {
  crowd_first_host(1, 0);
  kill("h1");
  wait(1s);
  ASSERT_TRUE(ask([&](auto done) { leader().forget("h1", done); }));
  start_host("h1");
  EXPECT_TRUE(eventually([&] { return status("0").state == GuestState::kServing; }));
  EXPECT_EQ(learners_added, 0u);
}

TEST_F(Seats, ANewGuestDoesNotTakeTheLastRoomOfOneWhoseSeatIsForgotten) {
  start_cluster(4, 1);
  ASSERT_TRUE(deploy("old", {{"h1"}, {"h2"}, {"h3"}}));
  recoveries_held = true;
  kill("g1");
  start_gateway("g1");
  wait(1s);
  kill("h1");
  wait(1s);
  ASSERT_TRUE(ask([&](auto done) { leader().forget("h1", done); }));
  kill("h4");
  wait(1s);
  start_host("h5");
  start_host("h6");
  wait(1s);
  const Outcome<GuestStatus> greedy = deploy("new", {{"h2"}, {"h5"}, {"h6"}});
  ASSERT_FALSE(greedy);
  EXPECT_THAT(greedy.error().message, testing::HasSubstr("needs that room"));

  recoveries_held = false;
  EXPECT_TRUE(eventually([&] { return sits_on("old", "h5") || sits_on("old", "h6"); }));
}

TEST_F(Seats, TwoLostSeatsAreReplacedInTurn) {
  crowd_first_host(1, 2);
  kill("h1");
  kill("h2");
  EXPECT_TRUE(eventually([&] { return sits_on("0", "h4") && sits_on("0", "h5"); }, 200ms));
}

TEST_F(Seats, ALearnerThatDiesIsReplaced) {
  crowd_first_host(1, 2);
  swaps_held = true;
  kill("h1");
  ASSERT_TRUE(gets_learner());
  kill(learner()->member.host.value);
  swaps_held = false;
  EXPECT_TRUE(all_leave_first_host(200ms));
}

TEST_F(Seats, ALearnerTurnsToTheSeatThatIsWorseOff) {
  crowd_first_host(1, 1);
  swaps_held = true;
  hosts.at("h1").slow = true;
  ASSERT_TRUE(gets_learner());
  kill("h2");
  EXPECT_TRUE(eventually([&] { return learner()->replaces.value == "h2"; }, 100ms));
}

TEST_F(Seats, AWishForAnOlderVersionIsNoReasonToSwap) {
  crowd_first_host(1, 1);
  swaps_held = true;
  kill("h1");
  ASSERT_TRUE(gets_learner());
  const GuestRecord guest = record("0");
  Gateway& gateway = gateways.at(guest.assignment.gateway.value);
  GuestReport stale = gateway.reports.at(guest.spec.id);
  stale.version = guest.assignment.version - 1;
  stale.wants_swap = true;
  gateway.agent->report(stale);
  EXPECT_FALSE(all_leave_first_host(1s));
}

TEST_F(Seats, ASlowHostIsLeftAndNotChosenAgain) {
  crowd_first_host(10, 10);
  hosts.at("h1").slow = true;
  EXPECT_TRUE(all_leave_first_host(200ms));
  ASSERT_TRUE(deploy("next"));
  EXPECT_FALSE(sits_on("next", "h1"));
}

TEST_F(Seats, AHiccupOfManyHostsSetsOffNoStorm) {
  crowd_first_host(10, 10);
  for (int n = 2; n <= 20; n += 2) hosts.at(fmt::format("h{}", n)).slow = true;
  wait(3s);
  EXPECT_EQ(learners_added, 0u);
}

// A quarter of the hosts stall at any time, each for 300 ms.
TEST_F(Seats, AStormOfShortStallsBuildsNothingHoweverLongItLasts) {
  crowd_first_host(10, 10);
  for (int round = 0; round < 200; ++round) {
    for (int n = 2; n <= 21; ++n) hosts.at(fmt::format("h{}", n)).slow = n % 4 == round % 4;
    wait(300ms);
  }
  EXPECT_EQ(learners_added, 0u);
}

// Forty seats: at the rate for slow ones, the last would not even be begun when it was down.
TEST_F(Seats, AllSeatsOfAMachineThatVanishesAreReplacedWellBeforeTheyAreDown) {
  const auto host = [](int number) { return HostId{fmt::format("h{}", number)}; };
  for (int n = 1; n <= 8; ++n) machine_of[host(n).value] = "lost";
  start_cluster(60);
  for (int n = 0; n < 40; ++n) {
    ASSERT_TRUE(deploy(std::to_string(n), {host(1 + n % 8), host(9 + n), host(10 + n)}));
  }
  for (int n = 1; n <= 8; ++n) {
    hosts.at(host(n).value).slow = true;
    hosts.at(host(n).value).process.loop.pause_for(1min);
  }
  EXPECT_TRUE(eventually([&] { return learners_added == 40; }, 850ms));
}

// Too few hosts for a storm, and each guest has two good seats.
class OneGatewaysComplaints : public Seats {
 protected:
  void SetUp() override {
    crowd_first_host(10, 40);
    for (const char* guest : {"0", "1", "2", "3", "4", "5", "6", "7", "8", "9"}) {
      const Assignment assignment = record(guest).assignment;
      if (assignment.gateway.value != "g1" || complainer().lagging.size() == 3) continue;
      complainer().lagging.insert(assignment.seats[1].host.value);
    }
    ASSERT_EQ(complainer().lagging.size(), 3u);
  }
  Gateway& complainer() { return gateways.at("g1"); }
};

TEST_F(OneGatewaysComplaints, OfSeveralMachinesForAMomentReplaceNothing) {
  wait(850ms);
  complainer().lagging.clear();
  wait(3s);
  EXPECT_EQ(learners_added, 0u);
}

TEST_F(OneGatewaysComplaints, ThatLastAreHeededWellInsideTheBoundOnTheGap) {
  EXPECT_TRUE(eventually([&] { return learners_added == 3; }, 1100ms));
}

TEST_F(OneGatewaysComplaints, DoNotDelayLeavingAHostThatOthersFindSlowToo) {
  wait(100ms);
  hosts.at("h1").slow = true;
  const auto leavers = [&] {
    return std::ranges::count_if(leader().status()->guests, [&](const GuestStatus& guest) {
      return !sits_on(guest.spec.name, "h1");
    });
  };
  // The other three have two slow seats each.
  EXPECT_TRUE(eventually([&] { return leavers() == 7; }, 200ms));
}

TEST_F(Seats, ADrainedHostGetsNothingUntilItIsUndrained) {
  crowd_first_host(3, 3);
  const auto drain = [&](bool on) {
    return ask([&](auto done) { leader().drain({"h1"}, on, done); });
  };
  ASSERT_TRUE(drain(true));
  kill(leader_id());
  ASSERT_TRUE(all_leave_first_host());
  EXPECT_THAT(deploy("next", {{"h1"}, {"h2"}, {"h4"}}).error().message, HasSubstr("draining"));
  ASSERT_TRUE(drain(false));
  EXPECT_TRUE(deploy("next", {{"h1"}, {"h2"}, {"h4"}}));
}

TEST_F(Seats, ARollUndoesOnlyItsOwnDrain) {
  start_cluster(4);
  const auto drain = [&](bool on, bool by_roll) {
    EXPECT_TRUE(ask([&](auto done) { leader().drain({"h1"}, on, done, {}, by_roll); }));
    return count_keys(cluster::keys::kDrains);
  };
  EXPECT_EQ(drain(true, /*by_roll=*/true), 1u);
  EXPECT_EQ(drain(false, /*by_roll=*/true), 0u);
  drain(true, /*by_roll=*/true);
  drain(true, /*by_roll=*/false);
  EXPECT_EQ(drain(false, /*by_roll=*/true), 1u);
  EXPECT_EQ(drain(false, /*by_roll=*/false), 0u);
}

TEST_F(Seats, AReturningHostIsToldThatItsReplicasAreStale) {
  crowd_first_host(1, 1);
  kill("h1");
  ASSERT_TRUE(all_leave_first_host());
  start_host("h1");
  ASSERT_TRUE(eventually([&] { return hosts.at("h1").updates > 0; }));
  EXPECT_TRUE(hosts.at("h1").configs.empty());
}

TEST_F(Seats, AHostThatReturnsAtAnotherAddressIsFoundThere) {
  crowd_first_host(1, 0);
  kill("h1");
  start_host("h1", 12, "2");
  EXPECT_TRUE(eventually([&] { return record("0").assignment.seats[0].address == "h1:2"; }));
}

TEST_F(Seats, RebuildsAreCountedAcrossGatewaysAndControllers) {
  crowd_first_host(1, 2);
  kill("h1");
  ASSERT_TRUE(eventually([&] { return record("0").rebuilds == 1; }));
  kill(record("0").assignment.gateway.value);
  kill(leader_id());
  ASSERT_TRUE(eventually([&] { return record("0").assignment.epoch.value == 2; }));
  kill("h2");
  EXPECT_TRUE(eventually([&] { return record("0").rebuilds == 2; }));
  EXPECT_EQ(status("0").counters.rebuilds, 2u);
}

}  // namespace
}  // namespace tercet::controller
