#include "unit/controller/policy/paper_cluster.h"

namespace tercet::controller {
namespace {

using enum ReplicaState;
using Suspicion = Health::Suspicion;

// With 32 hosts, a storm is five. Hosts from h100 on only fill the guests' other seats.
class Accusing : public testing::Test, protected PaperCluster {
 protected:
  Accusing() : PaperCluster(32) {}

  Guest& accuse(const Tenant& tenant, int number, int through = 1) {
    const int filler = 100 + 2 * static_cast<int>(guests.size());
    Guest& guest = add_guest({number, filler, filler + 1}, tenant, through);
    report(guest, number, kSlow);
    observe();
    return guest;
  }
  void accuse(const Tenant& tenant, const std::vector<int>& numbers) {
    for (const int number : numbers) accuse(tenant, number);
  }
  Suspicion suspicion_of(int number, const Tenant& tenant) {
    return health.suspicion(*fleet.find(host(number)), tenant, now);
  }
  void pass_in_peace(Duration duration) {
    guests.clear();
    now += duration;
    observe();
  }
};

TEST_F(Accusing, OneTenantsWordHoldsForItselfAndThatOfTwoForAll) {
  accuse("a", 1);
  accuse("a", 1);
  EXPECT_EQ(suspicion_of(1, "a"), Suspicion::kPresent);
  EXPECT_EQ(suspicion_of(1, "c"), Suspicion::kNone);
  EXPECT_FALSE(health.is_confirmed_bad(host(1), now));
  accuse("b", 1);
  EXPECT_EQ(suspicion_of(1, "c"), Suspicion::kPresent);
  EXPECT_TRUE(health.is_confirmed_bad(host(1), now));
}

TEST_F(Accusing, SuspicionFadesAndEndsWhenTheHostRestarts) {
  accuse("a", {1, 2});
  pass_in_peace(4s);
  EXPECT_EQ(suspicion_of(1, "a"), Suspicion::kPast);
  health.clear(host(2));
  EXPECT_EQ(suspicion_of(2, "a"), Suspicion::kNone);
  pass_in_peace(57s);
  EXPECT_EQ(suspicion_of(1, "a"), Suspicion::kNone);
}

TEST_F(Accusing, AGuestWhoseTroubleFollowsItConfirmsNothing) {
  Guest& restless = accuse("b", 5);
  for (const int number : {6, 7, 8, 1}) health.hear_of_failed_build(restless, host(number), now);
  accuse("a", 1);
  EXPECT_TRUE(health.is_restless(restless));
  EXPECT_EQ(suspicion_of(1, "b"), Suspicion::kPresent);
  EXPECT_EQ(suspicion_of(1, "c"), Suspicion::kNone);
}

TEST_F(Accusing, AFailedLearnerCountsAgainstItsMachineAndAFailedStartDoesNot) {
  for (const int number : {1, 2}) set_host(number, 4, "rack");
  Guest& guest = add_guest({10, 11, 12});
  guest.record.assignment.fresh = true;
  health.hear_of_failed_build(guest, host(1), now);
  EXPECT_EQ(suspicion_of(2, "acme"), Suspicion::kNone);
  guest.record.assignment.fresh = false;
  health.hear_of_failed_build(guest, host(1), now);
  EXPECT_EQ(suspicion_of(2, "acme"), Suspicion::kPresent);
}

TEST_F(Accusing, OneTenantMakesNoStormNotEvenForItself) {
  accuse("a", {1, 2, 3, 4, 5, 6, 7, 8});
  accuse("b", {1, 2, 3, 4});
  EXPECT_TRUE(health.is_calm());
  accuse("b", 5);
  EXPECT_TRUE(health.is_storm_raging());
  pass_in_peace(1100ms);
  EXPECT_TRUE(health.is_calm()) << "a moment's trouble has kept repairs waiting";
}

TEST_F(Accusing, TheOnlyTenantIsBelievedOfHostsThatAreStrainedOrLate) {
  for (const int number : {1, 2, 3}) status_of(host(number)).load.strained_at = now;
  status_of(host(4)).overdue = true;
  accuse("a", {1, 2, 3, 4, 5});
  EXPECT_TRUE(health.is_calm());
  status_of(host(5)).load.strained_at = now;
  observe();
  EXPECT_TRUE(health.is_storm_raging());
}

TEST_F(Accusing, TheOperatorsWordNeedsNoStrainToCompleteAStorm) {
  for (const int number : {1, 2, 3}) status_of(host(number)).load.strained_at = now;
  status_of(host(4)).overdue = true;
  accuse("a", {1, 5});
  accuse("b", 2);
  accuse("c", 3);
  accuse("d", 4);
  EXPECT_TRUE(health.is_calm());
  accuse(/*tenant=*/"", 5);
  EXPECT_TRUE(health.is_storm_raging());
}

// It can strain the hosts of its own guests, and its victim's complaint must not confirm those.
TEST_F(Accusing, AmongSeveralTenantsTheHostsThatOnlyOneAccusesAreOneFault) {
  for (int number = 1; number <= 12; ++number) status_of(host(number)).load.strained_at = now;
  add_guest({30, 31, 32}, "victim");
  accuse("a", {1, 2, 3, 4, 5, 6, 7, 8});
  accuse("victim", 9);
  EXPECT_TRUE(health.is_calm());
  accuse("b", 10);
  accuse("c", 11);
  EXPECT_TRUE(health.is_calm());
  accuse("d", 12);
  EXPECT_TRUE(health.is_storm_raging());
}

TEST_F(Accusing, OneTenantsGuestsOnRungsAreNoStormBecauseTheOtherTenantIsPaused) {
  add_guest({1, 2, 3}, "victim").report->state = GuestState::kPaused;
  for (int n = 100; n < 130; n += 3) add_guest({n, n + 1, n + 2}, "a").report->rung = 4;
  observe();
  EXPECT_TRUE(health.is_calm());
}

TEST_F(Accusing, MostTenantsGuestsOnRungsAreAStormThoughNoSeatIsSlow) {
  const auto add = [&](const Tenant& tenant, int count, Rung rung) {
    for (; count > 0; --count) {
      const int first = 100 + 3 * static_cast<int>(guests.size());
      add_guest({first, first + 1, first + 2}, tenant).report->rung = rung;
    }
    observe();
  };
  add("b", 1, 1);
  add("a", 20, 4);
  EXPECT_TRUE(health.is_calm());
  add("b", 2, 2);
  EXPECT_TRUE(health.is_storm_raging());
}

TEST_F(Accusing, HostsThatAreGoneMakeNoStorm) {
  for (const int number : {1, 2, 3}) status_of(host(number)).hung_up = true;
  for (const int number : {4, 5, 6}) status_of(host(number)).heard_at = now - 4s;
  accuse("", {1, 2, 3, 4, 5, 6, 7, 8});
  EXPECT_TRUE(health.is_calm());
}

TEST_F(Accusing, OneMachinesHostsAreOneFault) {
  for (int number = 1; number <= 8; ++number) set_host(number, 4, "rack");
  accuse("", {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11});
  EXPECT_TRUE(health.is_calm());
  accuse("", 12);
  EXPECT_TRUE(health.is_storm_raging());
}

TEST_F(Accusing, ALateHeartbeatCountsButInAStormItMustHaveStopped) {
  status_of(host(1)).overdue = true;
  accuse("a", {1, 2, 3, 4, 5});
  EXPECT_TRUE(health.is_silent(host(1)));
  for (int number = 2; number <= 5; ++number) status_of(host(number)).overdue = true;
  observe();
  EXPECT_FALSE(health.is_silent(host(1)));
  kill_host(1);
  EXPECT_TRUE(health.is_silent(host(1)));
}

TEST_F(Accusing, AGatewayThatAloneFindsThreeMachinesSlowIsAtFault) {
  const Guest& guest = accuse("a", 1);
  const auto is_at_fault = [&] { return health.is_gateways_fault(guest, host(1), now); };
  accuse("a", 2);
  accuse("b", 3);
  EXPECT_FALSE(is_at_fault());
  accuse("c", 3);
  EXPECT_TRUE(is_at_fault());
  accuse("a", 1, /*through=*/2);
  EXPECT_FALSE(is_at_fault());
}

TEST(CutOffGateway, IsOneThatMissesAQuorumOfWhichSomeHostLives) {
  struct Row {
    int unreachable;
    int dead;  // Of those.
    Duration lasted;
    bool cut_off;
  };
  for (const Row& row : {Row{1, 0, 1s, false}, Row{2, 0, 1s, true}, Row{2, 0, 100ms, false},
                         Row{2, 1, 1s, true}, Row{2, 2, 1s, false}, Row{3, 2, 1s, false}}) {
    PaperCluster cluster(3);
    Guest& guest = cluster.add_guest({1, 2, 3});
    for (int n = 1; n <= row.unreachable; ++n) cluster.report(guest, n, kDown, row.lasted);
    for (int n = 1; n <= row.dead; ++n) cluster.kill_host(n);
    EXPECT_EQ(cluster.health.is_cut_off(guest), row.cut_off) << row.unreachable << row.dead;
  }
}

}  // namespace
}  // namespace tercet::controller
