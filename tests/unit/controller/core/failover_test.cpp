#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class Failover : public Stage {
 protected:
  void SetUp() override {
    start_cluster(9);
    ASSERT_EQ(deploy("shop", {{"h1"}, {"h2"}, {"h3"}})->assignment.gateway.value, "g1");
  }
  void add_many_hosts() {
    for (int n = 100; n < 300; ++n) start_host(fmt::format("h{}", n));
  }
  static std::string other_than(const std::string& controller) {
    return controller == "c1" ? "c2" : "c1";
  }
  uint64_t epoch() { return record("shop").assignment.epoch.value; }
  bool reaches(const std::string& gateway, Duration patience) {
    return eventually([&] { return gateways.at(gateway).agent->find("shop").local; }, patience);
  }
};

TEST_F(Failover, ADeadGatewaysGuestsMoveAtOnce) {
  kill("g1");
  EXPECT_TRUE(reaches("g2", 150ms));
  wait(10ms);
  EXPECT_EQ(hosts.at("h1").configs.at(0).epoch.value, 2u);
}

TEST_F(Failover, APausedGatewayLosesItsGuestsAndLetsGoWhenItWakes) {
  gateways.at("g1").process.loop.pause_for(3s);
  EXPECT_TRUE(reaches("g2", 800ms));
  EXPECT_TRUE(eventually([&] { return gateways.at("g1").guests.empty(); }));
}

TEST_F(Failover, HostsThatWereLostEarlierDoNotExcuseAFrozenLeader) {
  for (int n = 100; n < 120; ++n) start_host(fmt::format("h{}", n));
  wait(3s);
  for (int n = 100; n < 120; ++n) kill(fmt::format("h{}", n));
  wait(15s);
  const std::string frozen = leader_id();
  controllers.at(frozen).process.loop.pause_for(10s);
  EXPECT_TRUE(
      eventually([&] { return controllers.at(other_than(frozen)).controller->leads(); }, 1s));
}

TEST_F(Failover, ALeaderWithManyHostsToReplaceKeepsItsLeadThroughAStall) {
  for (int n = 100; n < 160; ++n) start_host(fmt::format("h{}", n));
  wait(3s);
  const auto host = [](int n) { return HostId{fmt::format("h{}", n)}; };
  for (int n = 100; n < 160; n += 3)
    ASSERT_TRUE(deploy(fmt::format("shop{}", n), {host(n), host(n + 1), host(n + 2)}));
  swaps_held = true;
  for (int n = 100; n < 160; n += 3) kill(host(n).value);
  wait(2s);
  const std::string busy = leader_id();
  controllers.at(busy).process.loop.pause_for(3s);
  EXPECT_FALSE(
      eventually([&] { return controllers.at(other_than(busy)).controller->leads(); }, 5s));
}

TEST_F(Failover, ADeafGatewayLosesItsGuestsAboutAsSoonAsASilentOne) {
  wait(3s);
  world.fabric.cut(leader_id(), "g1");
  EXPECT_TRUE(reaches("g2", 900ms));
}

// It may say that it is deaf, but that is heard only with the heartbeats that it sent.
TEST_F(Failover, AGatewayIsNotTakenForDeafIfItsHeartbeatsOrTheLeaderWereHeldUp) {
  for (int round = 0; round < 10; ++round) {
    wait(3010ms);
    const std::string id = leader_id();
    world.fabric.cut("g1", id);
    wait(590ms);
    world.fabric.mend("g1", id);
    wait(3s);
    controllers.at(id).process.loop.pause_for(590ms);
  }
  wait(3s);
  EXPECT_EQ(epoch(), 1u);
}

TEST_F(Failover, WhenMostGatewaysFallSilentTogetherTheyAreGivenLongerButNotForEver) {
  start_gateway("g3");
  wait(1s);
  for (const char* id : {"g1", "g2"}) gateways.at(id).process.loop.pause_for(1200ms);
  wait(3s);
  EXPECT_EQ(epoch(), 1u);
  for (const char* id : {"g1", "g2"}) gateways.at(id).process.loop.pause_for(1min);
  EXPECT_TRUE(reaches("g3", 1500ms));
}

TEST_F(Failover, ARestartedGatewayGetsItsGuestsInANewEpoch) {
  kill("g2");
  kill("g1");
  wait(5s);
  EXPECT_THAT(status("shop").reason, testing::HasSubstr("g1 is down"));
  start_gateway("g1");
  ASSERT_TRUE(reaches("g1", 500ms));
  EXPECT_EQ(epoch(), 2u);
}

TEST_F(Failover, AGatewayIsBlamedForHostsThatAreUpButNotForDeadOnes) {
  for (const char* host : {"h4", "h5", "h6", "h7", "h8", "h9"}) kill(host);
  kill("h1");
  kill("h2");
  EXPECT_FALSE(reaches("g2", 10s));
  start_host("h1");
  start_host("h2");
  wait(5s);
  gateways.at("g1").unreachable = {"h1", "h2", "h3"};
  EXPECT_TRUE(reaches("g2", 2s));
}

TEST_F(Failover, ARecoveryCanBeForcedUnderALiveGatewayOnlyIfThatIsStranded) {
  const auto force = [&] { return ask([&](auto done) { leader().force_recovery("shop", done); }); };
  for (const char* host : {"h4", "h5", "h6", "h7", "h8", "h9", "h1"}) kill(host);
  wait(1s);
  EXPECT_FALSE(force());
  kill("h2");
  wait(1s);
  EXPECT_FALSE(force());
  stranded.insert(gateways.at("g1").guests.begin()->first);
  wait(1s);
  EXPECT_TRUE(force());
  EXPECT_EQ(epoch(), 2u);
}

TEST_F(Failover, AGatewayThatCannotFollowEtcdLosesItsGuestsOnceThatMatters) {
  wait(1s);  // For the last writes that follow from the deployment.
  cut_from_etcd("g1");
  EXPECT_FALSE(reaches("g2", 5s));
  kill("h1");
  EXPECT_TRUE(eventually([&] { return !sits_on("shop", "h1"); }, 200ms));
  EXPECT_FALSE(reaches("g2", 5s));
  leader().deploy({{.name = "news"}, "module"}, [](const auto&) {});
  EXPECT_TRUE(reaches("g2", 3s));
}

TEST_F(Failover, AGatewayThatIsCutFromEtcdRightAfterADeploymentLosesItsGuestsToo) {
  cut_from_etcd("g1");
  wait(5s);
  kill("h1");
  EXPECT_TRUE(reaches("g2", 3s));
  EXPECT_TRUE(eventually([&] { return status("shop").state == GuestState::kServing; }));
}

TEST_F(Failover, ABrokenLinkAloneMovesNothing) {
  world.fabric.reset_links("g1");
  EXPECT_FALSE(reaches("g2", 3s));
}

TEST_F(Failover, APlannedMoveWaitsForWhatIsInFlight) {
  const auto moved = ask<GuestStatus>([&](auto done) { leader().move("shop", {"g2"}, done); });
  EXPECT_EQ(moved->gateway_url, "http://g2");
  EXPECT_EQ(gateways.at("g1").quiesced.size(), 1u);
}

TEST_F(Failover, AMoveThatEtcdDoesNotCommitIsGivenUpBeforeAnyRequestIsRefused) {
  Controller& controller = leader();
  for (const char* id : {"c1", "c2"}) cut_from_etcd(id);
  controller.move("shop", {"g2"}, [](auto) {});
  const Gateway& owner = gateways.at("g1");
  ASSERT_TRUE(eventually([&] { return !owner.quiesced.empty(); }));
  EXPECT_TRUE(eventually([&] { return !owner.resumed.empty(); }, 1800ms));
}

TEST_F(Failover, AMoveThatComesAfterTheGuestHasServedOnWaitsUntilItIsDrainedAgain) {
  Gateway& owner = gateways.at("g1");
  const std::string controller = leader_id();
  kill(other_than(controller));
  leader().move("shop", {"g2"}, [](auto) {});
  ASSERT_TRUE(eventually([&] { return !owner.quiesced.empty(); }));
  // Its word that the guest is drained lies unread meanwhile.
  controllers.at(controller).process.loop.pause_for(1600ms);
  ASSERT_TRUE(eventually([&] { return !owner.resumed.empty(); }));
  owner.quiesced.clear();
  owner.drains_in = 400ms;
  ASSERT_TRUE(eventually([&] { return !owner.quiesced.empty(); }, 2s));
  EXPECT_FALSE(reaches("g2", 350ms));
  EXPECT_FALSE(owner.guests.empty());
  EXPECT_TRUE(reaches("g2", 100ms));
  EXPECT_TRUE(owner.guests.empty());
}

TEST_F(Failover, AMoveThatIsCommittedIsNotGivenUp) {
  for (const char* to : {"g2", "g1", "g1"})
    ask<GuestStatus>([&](auto done) { leader().move("shop", {to}, done); });
  wait(5s);
  EXPECT_TRUE(gateways.at("g1").resumed.empty() && gateways.at("g2").resumed.empty());
}

TEST_F(Failover, ALeavingGatewayHandsItsGuestsOver) {
  bool left = false;
  gateways.at("g1").agent->leave([&] { left = true; });
  EXPECT_TRUE(reaches("g2", 50ms));
  EXPECT_TRUE(left);
}

TEST_F(Failover, ANewEpochIsExcusedOnlyIfNoHostCanHaveBroughtItAbout) {
  const auto is_excused = [&] { return record("shop").assignment.takeover.is_excused; };
  ASSERT_TRUE(ask<GuestStatus>([&](auto done) { leader().move("shop", {"g2"}, done); }));
  EXPECT_TRUE(is_excused()) << "an operator's move";

  for (const char* host : {"h4", "h5", "h6", "h7", "h8", "h9"}) kill(host);
  wait(5s);
  gateways.at("g2").unreachable = {"h1", "h2", "h3"};
  ASSERT_TRUE(reaches("g1", 2s));
  EXPECT_FALSE(is_excused()) << "hosts can shut a gateway out";

  ASSERT_TRUE(eventually([&] { return gateways.at("g2").guests.empty(); }));
  gateways.at("g2").unreachable = {};
  kill("g1");
  ASSERT_TRUE(reaches("g2", 1s));
  EXPECT_TRUE(is_excused()) << "a dead gateway";
}

TEST_F(Failover, ANewGatewayIsToldOfTheSlipsThatTheLastReported) {
  Gateway& owner = gateways.at("g1");
  GuestReport report = owner.reports.begin()->second;
  report.slips = 7;
  report.slip_debt = 100s;
  report.leak.value.debt = 40min;
  owner.agent.value().report(report);
  wait(2ms);
  kill("g1");
  ASSERT_TRUE(reaches("g2", 1s));
  EXPECT_EQ(record("shop").assignment.takeover.slips, 7u);
  EXPECT_GT(record("shop").assignment.takeover.slip_debt, 98s);
  EXPECT_GT(record("shop").assignment.takeover.leak_debt, 39min);
}

TEST_F(Failover, EachNewGatewayIsToldHowFarTheLogWasSaved) {
  const SavedMark saved{{1}, 77};
  gateways.at("g1").reports.begin()->second.saved = {saved};
  wait(2s);
  kill("g1");
  ASSERT_TRUE(reaches("g2", 1s));
  EXPECT_EQ(record("shop").assignment.takeover.saved, saved);
  EXPECT_GT(record("shop").assignment.takeover.third_seat_wait, 800ms);

  start_gateway("g1");
  wait(1s);
  gateways.at("g2").process.loop.pause_for(1h);
  ASSERT_TRUE(reaches("g1", 2s));
  EXPECT_EQ(record("shop").assignment.takeover.saved, saved);
  EXPECT_LT(record("shop").assignment.takeover.third_seat_wait, 400ms) << "it has waited already";
}

TEST_F(Failover, AHandoverIsCleanOnlyWhileItsGatewayCannotHaveServedOn) {
  const auto is_clean_after = [&](Duration age, const char* from, const char* to) {
    Gateway& owner = gateways.at(from);
    GuestReport& report = owner.reports.begin()->second;
    report.is_handed_over = {true};
    owner.agent.value().report(report);
    wait(age);
    kill(from);
    EXPECT_TRUE(reaches(to, 1s));
    return record("shop").assignment.takeover.is_clean;
  };
  EXPECT_TRUE(is_clean_after(2ms, "g1", "g2"));
  start_gateway("g1");
  wait(1s);
  EXPECT_FALSE(is_clean_after(2s, "g2", "g1"));
}

TEST_F(Failover, ABusyGatewayShedsGuestsToAnIdleOne) {
  kill("g2");
  wait(1s);
  ASSERT_TRUE(deploy("b") && deploy("c") && deploy("d"));
  start_gateway("g2");
  for (int tenth = 0; tenth < 300; ++tenth) {
    for (auto& [id, gateway] : gateways) {
      for (auto& [guest, report] : gateway.reports) report.counters.requests += 2000;
    }
    wait(100ms);
  }
  EXPECT_EQ(gateways.at("g2").guests.size(), 2u);
  EXPECT_EQ(gateways.at("g1").quiesced.size() + gateways.at("g2").quiesced.size(), 2u);
  for (const auto& [guest, assignment] : gateways.at("g2").guests) {
    EXPECT_FALSE(assignment.takeover.is_excused) << "tenants make the load";
  }
}

TEST_F(Failover, AnotherControllerTakesOverAndMovesNothing) {
  const uint64_t version = record("shop").assignment.version;
  kill(leader_id());
  const Duration killed_at = world.scheduler.now();
  leader();
  EXPECT_LT(world.scheduler.now() - killed_at, 1500ms);
  EXPECT_EQ(status("shop").state, GuestState::kServing);
  wait(5s);
  EXPECT_EQ(record("shop").assignment.version, version);
}

TEST_F(Failover, AControllerDoesNotTakeItsOwnPauseForEverybodysDeath) {
  const std::string id = leader_id();
  kill(other_than(id));
  for (const Duration pause : {300ms, 900ms, 2500ms, 15000ms}) {
    controllers.at(id).process.loop.pause_for(pause);
    wait(pause + 5s);
    EXPECT_EQ(epoch(), 1u);
  }
}

TEST_F(Failover, ADeposedControllerCommitsNothing) {
  const std::string old_id = leader_id();
  Controller& old_leader = leader();
  std::optional<Outcome<GuestStatus>> outcome;
  old_leader.deploy({{.name = "late"}, "module", {{"h4"}, {"h5"}, {"h6"}}},
                    [&](auto answer) { outcome = answer; });
  controllers.at(old_id).process.loop.pause_for(3s);
  wait(2s);

  Controller& new_leader = *controllers.at(other_than(old_id)).controller;
  ASSERT_TRUE(ask<GuestStatus>([&](auto done) {
    new_leader.deploy({{.name = "rival"}, "module", {{"h4"}, {"h5"}, {"h7"}}}, done);
  }));
  wait(5s);
  EXPECT_FALSE(outcome.value());
  EXPECT_FALSE(old_leader.leads());
  EXPECT_EQ(new_leader.status()->guests.size(), 2u);
}

TEST_F(Failover, ALeaderThatWasReplacedWhileFrozenGivesNoStatusWhenItWakes) {
  const std::string old = leader_id();
  Chief& frozen = controllers.at(old);
  frozen.process.loop.pause_for(3s);
  wait(2900ms);
  ASSERT_TRUE(controllers.at(other_than(old)).controller->leads());
  EXPECT_FALSE(eventually([&] { return frozen.controller->status().has_value(); }, 3s));
}

TEST_F(Failover, ALeaderThatWasFrozenAndNotReplacedGivesTheStatusOnceEtcdHasConfirmedIt) {
  const std::string id = leader_id();
  kill(other_than(id));
  Chief& frozen = controllers.at(id);
  frozen.process.loop.pause_for(3s);
  wait(2999ms);
  EXPECT_TRUE(eventually([&] { return frozen.controller->status().has_value(); }, 100ms));
}

TEST_F(Failover, ALeaderThatIsCutOffFromEtcdGivesNoStatusOnceItHasASuccessor) {
  const std::string old = leader_id();
  cut_from_etcd(old);
  ASSERT_TRUE(eventually([&] { return controllers.at(other_than(old)).controller->leads(); }));
  wait(50ms);
  EXPECT_FALSE(eventually([&] { return controllers.at(old).controller->status().has_value(); }));
}

TEST_F(Failover, WithEtcdAwayTheLeaderGivesTheStatusThroughoutAndSoonAfterAFreeze) {
  Chief& chief = controllers.at(leader_id());
  const auto answers = [&] { return chief.controller->status().has_value(); };
  world.etcd.available = false;
  EXPECT_FALSE(eventually(std::not_fn(answers), 5s));
  chief.process.loop.pause_for(3s);
  wait(3s);
  EXPECT_TRUE(eventually(answers, 1100ms));
  EXPECT_FALSE(eventually(std::not_fn(answers), 5s));
}

TEST_F(Failover, WithEtcdAwayNothingMovesAndAfterwardsRepairsGoOn) {
  world.etcd.available = false;
  wait(5s);
  EXPECT_EQ(status("shop").state, GuestState::kServing);
  EXPECT_EQ(deploy("next").error().kind, Refusal::Kind::kUnavailable);
  kill("h1");
  wait(5s);
  world.etcd.available = true;
  EXPECT_TRUE(eventually([&] { return !sits_on("shop", "h1"); }));
  EXPECT_EQ(epoch(), 1u);
}

TEST_F(Failover, AStartWaitsOutAHiccupOfEtcd) {
  kill(other_than(leader_id()));
  world.etcd.available = false;
  world.scheduler.after(3s, [&] { world.etcd.available = true; });
  wait(2s);
  EXPECT_TRUE(deploy("next"));
}

TEST_F(Failover, ALargeFleetIsGivenLongerToDialALeaderThatHasJustStarted) {
  add_many_hosts();
  wait(5s);
  const std::string old = leader_id();
  const std::string next = other_than(old);
  kill(next);
  for (const auto& [id, host] : hosts) world.fabric.cut(id, next);
  world.fabric.cut("g1", next);
  kill(old);
  start_controller(next);
  ASSERT_TRUE(eventually([&] { return controllers.at(next).controller->leads(); }));
  wait(800ms);
  world.fabric.mend("g1", next);
  wait(5s);
  EXPECT_EQ(epoch(), 1u);
}

TEST_F(Failover, InALargeFleetNoGuestMovesIfMostGatewaysGoUnheardThroughAChangeOfLeader) {
  add_many_hosts();
  start_gateway("g3");
  wait(5s);
  const std::string old = leader_id();
  const std::string next = other_than(old);
  for (const char* id : {"g1", "g2"}) world.fabric.cut(id, next);
  kill(old);
  wait(1100ms);
  ASSERT_TRUE(controllers.at(next).controller->leads());
  for (const char* id : {"g1", "g2"}) world.fabric.mend(id, next);
  wait(5s);
  EXPECT_EQ(epoch(), 1u);
}

TEST_F(Failover, AGatewayThatIsTheLastToDialALeaderThatHasJustStartedKeepsItsGuests) {
  const std::string old = leader_id();
  const std::string next = other_than(old);
  kill(next);
  world.fabric.cut("g1", next);
  start_controller(next);
  wait(500ms);
  kill(old);
  ASSERT_TRUE(eventually([&] { return controllers.at(next).controller->leads(); }));
  wait(300ms);
  world.fabric.mend("g1", next);
  wait(5s);
  EXPECT_EQ(epoch(), 1u);
}

TEST_F(Failover, EvenInALargeFleetAGatewayThatDiesWithTheLeaderIsReplacedAtOnce) {
  add_many_hosts();
  wait(5s);
  kill("g1");
  kill("h1");
  kill(leader_id());
  EXPECT_TRUE(eventually([&] { return epoch() == 2 && !sits_on("shop", "h1"); }, 900ms));
}

TEST_F(Failover, AHostThatDiesWithTheLeaderIsReplacedAtOnceByTheNext) {
  kill("h1");
  kill(leader_id());
  EXPECT_TRUE(eventually([&] { return !sits_on("shop", "h1"); }, 900ms));
}

TEST_F(Failover, NodesWhoseWatchesHaveStalledAreToldByTheLeader) {
  cut_from_etcd("g2");
  kill("g1");
  EXPECT_TRUE(reaches("g2", 150ms));
}

TEST_F(Failover, AControllerThatWasOutOfTouchDoesNotTrustWhatItFoundMeanwhile) {
  const std::string old = leader_id();
  const std::string next = other_than(old);
  for (const auto& [id, host] : hosts) world.fabric.cut(id, next);
  world.fabric.cut("g1", next);
  wait(1s);
  world.fabric.reset_links(next);
  wait(3s);
  kill(old);
  ASSERT_TRUE(eventually([&] { return controllers.at(next).controller->leads(); }));
  world.fabric.mend("g1", next);
  wait(5s);
  EXPECT_EQ(epoch(), 1u);
}

TEST_F(Failover, ALeaderThatHearsNobodyMakesWay) {
  const std::string id = leader_id();
  for (const char* gateway : {"g1", "g2"}) world.fabric.cut(gateway, id);
  wait(10s);
  EXPECT_NE(leader_id(), id);
  EXPECT_EQ(status("shop").state, GuestState::kServing);
}

// The stage checks the rule at every revision.
TEST_F(Failover, TheRuleHoldsThroughChurnCrashesAndLostAnswers) {
  for (int n = 10; n <= 16; ++n) start_host(fmt::format("h{}", n));
  world.etcd.lost_reply_percent = 3;
  world.etcd.timeout = 100ms;
  const auto pick = [&](char kind, int count) {
    return fmt::format("{}{}", kind, 1 + world.random.below(count));
  };
  for (int step = 0; step < 1500; ++step) {
    for (auto& [id, chief] : controllers) {
      chief.controller->deploy({{.name = pick('n', 25)}, "module"}, [](const auto&) {});
      chief.controller->stop(pick('n', 100), std::nullopt, [](const auto&) {});
    }
    const std::string host = pick('h', 16), chief = pick('c', 2);
    if (step % 10 == 0) kill(host);
    if (step % 3 == 0 && !hosts.contains(host)) start_host(host);
    if (step % 97 == 0) controllers.at(chief).process.loop.pause_for(1500ms);
    if (step % 131 == 0) world.etcd.break_watches();
    if (step % 170 == 0) {
      kill(chief);
      start_controller(chief);
    }
    wait(world.random.between(0ms, 60ms));
  }
  EXPECT_GT(learners_added, 50u);

  for (int n = 1; n <= 16; ++n) {
    if (const auto id = fmt::format("h{}", n); !hosts.contains(id)) start_host(id);
  }
  wait(15s);
  const Status healed = leader().status().value();
  size_t seats = 0;
  for (const GuestStatus& guest : healed.guests) {
    EXPECT_EQ(guest.state, GuestState::kServing) << guest.spec.name << ": " << guest.reason;
    seats += guest.assignment.seats.size();
  }
  // A config and a spec for each seat.
  EXPECT_EQ(count_keys("/tercet/tenancies/"), 2 * seats);
  EXPECT_EQ(count_keys("/tercet/owned/"), healed.guests.size());
}

}  // namespace
}  // namespace tercet::controller
