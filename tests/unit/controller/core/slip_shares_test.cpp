// A tenant's budget of slips is in shares that outlive its guests.
#include "controller/state/slip_shares.h"

#include "cluster/records/keys.h"
#include "controller/policy/timings.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

constexpr Timing kUsual;
constexpr Duration kRefill = kUsual.slip_refill;
constexpr Duration kBudget = kUsual.slip_burst * kRefill;

class Shares : public Stage {
 protected:
  Shares() { start_cluster(7); }

  void set_quota(uint32_t guests) {
    ASSERT_TRUE(ask([&](auto done) { leader().set_quota("ann", {.max_guests = guests}, done); }));
  }
  Outcome<GuestStatus> start(const std::string& name, const std::string& tenant = "ann",
                             Timing timing = {}) {
    const Deployment deployment{{.name = name, .tenant = tenant, .timing = timing}, "module"};
    return ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); });
  }
  Duration inherited_by(const std::string& name, const std::string& tenant = "ann") {
    return start(name, tenant).value().spec.slip_debt;
  }
  void start_owing(const std::string& name, Duration debt, const std::string& tenant = "ann") {
    slip_debts[start(name, tenant).value().spec.id] = debt;
    wait(100ms);
  }
  void leave_a_debt(Duration debt, const std::string& tenant = "ann") {
    start_owing("spent", debt, tenant);
    ASSERT_TRUE(stop("spent"));
  }
  static auto is_about(Duration debt) {
    return testing::AllOf(testing::Le(debt), testing::Ge(debt - 5s));
  }
};

TEST_F(Shares, ANewGuestInheritsItsSharesDebt) {
  set_quota(1);
  leave_a_debt(kBudget + 2 * kRefill);
  const GuestStatus heir = start("heir").value();
  EXPECT_THAT(heir.spec.slip_debt, is_about(kBudget + 4 * kRefill));
}

TEST_F(Shares, ATenantGetsAnotherOnlyByRunningMoreGuestsAtOnce) {
  leave_a_debt(kBudget);
  EXPECT_EQ(inherited_by("other", "bob"), 0ns);
  EXPECT_GE(inherited_by("heir"), kBudget);
  EXPECT_EQ(inherited_by("sibling"), 0ns);
}

TEST_F(Shares, ANewGuestTakesTheFreeOneThatOwesLeast) {
  start_owing("calm", 0ns);
  leave_a_debt(kBudget);
  ASSERT_TRUE(stop("calm"));
  EXPECT_THAT(inherited_by("first"), is_about(2 * kRefill));
  EXPECT_GE(inherited_by("second"), kBudget);
}

TEST_F(Shares, ADebtOfBitsStaysWithItsShareEvenUnderANewLeader) {
  leak_debts[start("lucky").value().spec.id] = 1h;
  wait(100ms);
  ASSERT_TRUE(stop("lucky"));
  kill(leader_id());
  EXPECT_GT(start("heir").value().spec.leak_debt.value, 59min);
  EXPECT_EQ(start("sibling").value().spec.leak_debt.value, 0ns);
  EXPECT_EQ(start("other", "bob").value().spec.leak_debt.value, 0ns);
}

// A sibling has a share of its own, which the tenant's bound counts.
TEST_F(Shares, NoOrderOfDeploymentsShedsADebtOfBits) {
  set_quota(2);
  leak_debts[start("first").value().spec.id] = 1h;
  ASSERT_TRUE(start("second"));
  for (int round = 0; round < 4; ++round) {
    wait(100ms);
    ASSERT_TRUE(stop(round < 2 ? "first" : "second"));
    ASSERT_TRUE(stop(round < 2 ? "second" : "first"));
    Duration owed{};
    for (const char* name : {"first", "second"}) {
      const GuestSpec heir = start(name).value().spec;
      owed += leak_debts[heir.id] = heir.leak_debt.value;
    }
    EXPECT_GT(owed, 59min);
    EXPECT_FALSE(start("third"));
  }
}

TEST_F(Shares, TheOperatorsGuestsInheritNothing) {
  leave_a_debt(kBudget, "");
  EXPECT_EQ(count_keys(cluster::keys::kShares), 0u);
  EXPECT_EQ(inherited_by("heir", ""), 0ns);
}

TEST_F(Shares, ATenantRunsNoMoreGuestsThanItHasShares) {
  set_quota(1);
  std::vector<Outcome<GuestStatus>> outcomes;
  for (const char* name : {"one", "two"}) {
    leader().deploy({{.name = name, .tenant = "ann"}, "module"},
                    [&](auto outcome) { outcomes.push_back(outcome); });
  }
  ASSERT_TRUE(eventually([&] { return outcomes.size() == 2; }));
  EXPECT_THAT(outcomes.front().error().message, HasSubstr("--max-guests"));
  ASSERT_TRUE(stop(outcomes.back().value().spec.name));
  EXPECT_TRUE(start("three"));
}

TEST_F(Shares, PastItsRationOfDrawsATenantStillDeploysButOnTheSameHosts) {
  std::vector<std::vector<HostId>> places;
  for (int turn = 0; turn < 2 * DrawRation::kBurst; ++turn) {
    places.push_back(start("shop").value().assignment.seat_hosts());
    ASSERT_TRUE(stop("shop"));
  }
  EXPECT_GT(std::set(places.begin(), places.end()).size(), 2u);
  kill(leader_id());
  places.push_back(start("shop").value().assignment.seat_hosts());
  // A draw that happens to give the same hosts again is not charged.
  EXPECT_THAT(std::span(places).last(4), testing::Each(places.back()));
}

TEST_F(Shares, AShareThatDeploymentsHaveSpentIsRefusedUntilASlipIsPaidOff) {
  set_quota(1);
  leave_a_debt(kBudget + 9 * kRefill);
  EXPECT_THAT(start("heir").error().message, HasSubstr("wait 20 s"));
  wait(kRefill);
  EXPECT_THAT(inherited_by("heir"), is_about(kBudget + 10 * kRefill));
}

TEST_F(Shares, DebtsArePaidByMeasuredTimeAndNotByTheCalendar) {
  set_quota(1);
  leave_a_debt(8 * kRefill);
  for (auto& [id, chief] : controllers) chief.process.loop.step_wall_clock(24h);
  wait(3 * kRefill);
  EXPECT_THAT(inherited_by("heir"), is_about(7 * kRefill));
}

TEST_F(Shares, ANewLeaderGoesOnFromTheLastRecord) {
  set_quota(1);
  leave_a_debt(8 * kRefill);
  wait(timings::kSharesSavePeriod + 10s);
  kill(leader_id());
  const Duration debt = inherited_by("heir");
  EXPECT_GE(debt, 10 * kRefill - timings::kSharesSavePeriod - 10s);
  EXPECT_LT(debt, 10 * kRefill - 30s);
}

TEST_F(Shares, StoppingAGuestWhileItChangesGatewayForgivesNothing) {
  set_quota(1);
  start_owing("spent", kBudget);
  recoveries_held = true;
  kill(record("spent").assignment.gateway.value);
  ASSERT_TRUE(eventually([&] { return record("spent").assignment.epoch.value > 1; }));
  wait(100ms);
  ASSERT_TRUE(stop("spent"));
  EXPECT_GE(inherited_by("heir"), kBudget);
}

TEST_F(Shares, AGuestOfWhichTheLeaderHasHeardNothingLeavesTheMostThatItCouldOwe) {
  set_quota(1);
  start_owing("spent", kRefill);
  recoveries_held = true;
  kill(record("spent").assignment.gateway.value);
  kill(leader_id());
  ASSERT_TRUE(stop("spent"));
  EXPECT_THAT(start("heir").error().message, HasSubstr("budget of slips"));
}

TEST_F(Shares, AGuestWithNoScheduleHandsOnTheDebtThatItTook) {
  set_quota(1);
  leave_a_debt(kBudget);
  slip_debts[start("raw", "ann", {.release = ReleaseRule::kAtOnce}).value().spec.id] = 0ns;
  wait(100ms);
  ASSERT_TRUE(stop("raw"));
  EXPECT_GE(inherited_by("heir"), kBudget);
}

TEST_F(Shares, ALowerQuotaKeepsTheLargestDebts) {
  start_owing("calm", kRefill);
  leave_a_debt(kBudget);
  ASSERT_TRUE(stop("calm"));
  set_quota(1);
  EXPECT_GE(inherited_by("heir"), kBudget);
}

TEST_F(Shares, NothingIsKeptOfATenantThatOwesNothing) {
  leave_a_debt(kRefill);
  EXPECT_EQ(count_keys(cluster::keys::kShares), 1u);
  wait(DrawRation::kLongestGap + timings::kSharesSavePeriod);
  EXPECT_EQ(count_keys(cluster::keys::kShares), 0u);
}

}  // namespace
}  // namespace tercet::controller
