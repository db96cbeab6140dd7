#include "lab/plan/plan.h"

#include <gtest/gtest.h>

#include "lab/plan/referee.h"
#include "lab/plan/tenant_referee.h"

namespace tercet::plan {
namespace {

TEST(Referee, CatchesEachWayOfBreakingTheRule) {
  Referee referee;
  for (const char* host : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    referee.add_host(host, std::string(1, host[0]), host[0] == 'c' ? 1 : 2);
  }
  ASSERT_TRUE(referee.place(1, {"a1", "b1", "c1"}));
  EXPECT_TRUE(referee.place(2, {"a1", "b2", "c2"}));
  EXPECT_FALSE(referee.place(2, {"a1", "b1", "c2"})) << "two hosts shared";
  EXPECT_FALSE(referee.place(2, {"a1", "b2", "c2"}, "b1")) << "shared through a learner";
  EXPECT_FALSE(referee.place(2, {"a1", "a2", "c2"})) << "one machine";
  EXPECT_FALSE(referee.place(2, {"a2", "b2", "c1"})) << "no slot";
}

TEST(Plan, KeepsAFleetWithNoSpareSlotFull) {
  const Findings found = run({.hosts = 600, .capacity{.slots = 10}}).value();
  EXPECT_GE(found.fewest_guests, 1998u);
  EXPECT_GT(found.moves, 0u);
}

TEST(Plan, ReplacesEverythingAfterLosingThirtyHostsAtOnce) {
  const Findings found = run({.hosts = 600, .capacity{.slots = 11}, .lose = 30}).value();
  EXPECT_EQ(found.fewest_guests, 2000u);
  EXPECT_GT(found.replacements, 250u);
  EXPECT_EQ(found.most_paused, 0u);
}

TEST(Plan, FitsSeventyGuestsOnTwentyOneHosts) {
  const Findings found = run({.hosts = 21, .capacity{.slots = 10}, .guests = 70}).value();
  EXPECT_EQ(found.filled, 70u);
  EXPECT_GE(found.fewest_guests, 63u);
}

TEST(Plan, NineHostsSurviveAnyLossWithUpToEightGuests) {
  for (uint32_t guests = 1; guests <= 8; ++guests) {
    EXPECT_EQ(run({.hosts = 9, .machines = 1, .guests = guests, .duration = 1min})->survivable, 1);
  }
}

TEST(Plan, KeepsTheRuleThroughFailuresOnFewMachines) {
  const auto found = run({.hosts = 90,
                          .machines = 3,
                          .capacity{.slots = 10},
                          .guests = 290,
                          .duration = 20min,
                          .failures_per_hour = 60,
                          .outage = 2min});
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_GT(found->replacements, 50u);
}

TEST(TenantReferee, CatchesEachWayOfNotBeingApart) {
  using Ids = std::set<uint64_t>;
  TenantReferee referee;
  const auto place = [&](uint64_t id, uint32_t tenant, const std::vector<uint32_t>& hosts) {
    referee.place(id, {tenant, hosts, {hosts}});
  };
  place(1, 1, {0, 1, 2});
  place(2, 2, {0, 3, 4});
  place(3, 2, {1, 5, 6});
  EXPECT_EQ(referee.covered(), Ids{1});
  EXPECT_EQ(referee.meeting(), Ids{});
  place(3, 2, {3, 5, 6});
  EXPECT_EQ(referee.covered(), Ids{});
  EXPECT_EQ(referee.meeting(), (Ids{2, 3}));
  referee.place(1, {1, {0, 1, 2, 5}, {{0, 1, 2}, {0, 1, 5}}});
  EXPECT_EQ(referee.covered(), Ids{1}) << "through a learner";
  referee.remove(2);
  EXPECT_EQ(referee.covered(), Ids{});
  EXPECT_EQ(referee.meeting(), Ids{});
}

TEST(Plan, KeepsAHundredTenantsOfTwentyGuestsApartOnSixHundredHostsUnderChurn) {
  for (const uint32_t slots : {11, 12}) {
    const Findings found =
        run({.capacity{.slots = slots}, .tenants = 100, .duration = 10min}).value();
    EXPECT_EQ(found.fewest_guests, 2000u);
    EXPECT_EQ(found.tenants.most_meeting, 0u);
    EXPECT_EQ(found.tenants.most_covered, 0u);
  }
}

TEST(Plan, TenantsShareAHostAndAGatewayOnlyIfGatewaysAreFew) {
  const auto sharing = [](uint32_t gateways) {
    const Scenario scenario{
        .hosts = 100, .gateways = gateways, .guests = 100, .tenants = 25, .duration = 1min};
    return run(scenario)->tenants.sharing_a_gateway;
  };
  EXPECT_GT(sharing(2), 0u);
  EXPECT_EQ(sharing(10), 0u);
}

TEST(Plan, TenantsAreSoonApartAgainAfterALossForcesThemTogether) {
  const Findings found =
      run({.capacity{.slots = 11}, .tenants = 100, .duration = 2min, .lose = 40}).value();
  EXPECT_EQ(found.most_paused, 0u);
  EXPECT_GT(found.tenants.yielding_replacements, 0u);
  EXPECT_LT(found.tenants.longest_yielding, 30u);
}

TEST(Plan, TenantsCostASmallClusterNeitherGuestsNorSpares) {
  const Findings full =
      run({.hosts = 21, .capacity{.slots = 10}, .guests = 70, .tenants = 7, .duration = 5min})
          .value();
  EXPECT_EQ(full.fewest_guests, 70u);
  EXPECT_GT(full.tenants.most_covered, 0u);
  for (uint32_t guests = 1; guests <= 8; ++guests) {
    EXPECT_EQ(run({.hosts = 9, .guests = guests, .tenants = 2, .duration = 1min})->survivable, 1);
  }
}

}  // namespace
}  // namespace tercet::plan
