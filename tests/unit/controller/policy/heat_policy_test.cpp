#include "controller/policy/heat_policy.h"

#include "unit/controller/policy/paper_cluster.h"

namespace tercet::controller {
namespace {

class Heat : public testing::Test, protected PaperCluster {
 protected:
  Heat() : PaperCluster(12) { status_of(host(1)).load = {.heat = 0.9, .busiest = busy.id()}; }

  std::optional<Relief> relief() { return choose_relief(observe(), budget); }

  Guest& quiet = add_guest({1, 2, 3}, "victim");
  Guest& busy = add_guest({1, 4, 5}, "heater");
  ReplacementBudget budget;
};

TEST_F(Heat, AHotHostGivesUpItsBusiestGuestAndAWarmOneNone) {
  ASSERT_TRUE(relief());
  EXPECT_EQ(relief()->guest, busy.id());
  status_of(host(1)).load.heat = 0.8;
  EXPECT_FALSE(relief());
}

TEST_F(Heat, AHotHostWhoseBusiestReplicaIsAStandbyHasNoSeatToGiveUp) {
  Guest& large = add_guest({6, 7, 8}, "large");
  add_standby(large, 1);
  status_of(host(1)).load.busiest = large.id();
  EXPECT_FALSE(relief());
}

TEST_F(Heat, ATenantThatHasSpentADrawMovesNeitherItselfNorItsNeighbour) {
  budget.charge_for_a_late_seat("heater", 1, GuestId{999}, now);
  EXPECT_FALSE(relief());
  now += DrawRation::kLongestGap;
  EXPECT_TRUE(relief());
}

TEST_F(Heat, NothingMovesIfNoHostIsCool) {
  for (int number = 2; number <= 12; ++number) status_of(host(number)).load.heat = 0.5;
  EXPECT_FALSE(relief());
}

TEST_F(Heat, WarmHostsAreChosenLastButOnlyAQuarterCanBeWarm) {
  for (int number = 6; number <= 12; ++number) status_of(host(number)).load.heat = number;
  fleet.set_warm(find_warm_hosts(observe()));
  std::vector<HostId> order;
  for (const auto& rank : fleet.vacancies()) order.push_back(fleet.host(std::get<2>(rank)).id);
  EXPECT_THAT(std::vector(order.begin() + 9, order.end()),
              testing::UnorderedElementsAre(host(10), host(11), host(12)));
  EXPECT_EQ(std::ranges::count(fleet.hosts(), true, &placement::Fleet::Host::warm), 3);
}

}  // namespace
}  // namespace tercet::controller
