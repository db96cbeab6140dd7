// What one tenant's guests do to themselves must not keep another's on a bad host.
#include "controller/policy/draw_ration.h"
#include "controller/policy/replacement_budget.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using enum ReplicaState;

class Tenants : public Stage {
 protected:
  static HostId host(int number) { return {fmt::format("h{}", number)}; }

  // Named h1, h2 and so on.
  void start_hosts_with(const std::vector<uint32_t>& slots) {
    start_cluster(0, 1);
    for (size_t n = 0; n < slots.size(); ++n) start_host(host(n + 1).value, slots[n]);
    wait(1s);
  }
  GuestId deploy_for(const std::string& tenant, const std::string& name,
                     const std::vector<int>& on = {}) {
    Deployment deployment{{.name = name, .tenant = tenant}, "module"};
    for (const int number : on) deployment.on.push_back(host(number));
    return ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); }).value().spec.id;
  }
  void deploy_shop() { deploy_for("acme", "shop", {1, 2, 3}); }
  // Each on three hosts of its own, from h4 on.
  void deploy_ailing(int count, Ailment ailment,
                     const std::vector<std::string>& tenants = {"mal"}) {
    std::vector<GuestId> guests;
    for (int n = 0; n < count; ++n) {
      guests.push_back(deploy_for(tenants[n % tenants.size()], fmt::format("mal{}", n),
                                  {4 + 3 * n, 5 + 3 * n, 6 + 3 * n}));
    }
    for (const GuestId guest : guests) ailments[guest] = ailment;
  }
  void accuse_and_leave_h4() {
    deploy_ailing(1, {kSlow});
    ASSERT_TRUE(eventually([&] { return !sits_on("mal0", "h4"); }));
    ailments.clear();
  }
  bool has_learner(const std::string& name) { return record(name).assignment.learner.has_value(); }
  bool shop_leaves_h1(Duration patience = 150ms) {
    return eventually([&] { return !sits_on("shop", "h1"); }, patience);
  }
  bool shop_leaves_slow_h1(Duration patience = 150ms) {
    hosts.at("h1").slow = true;
    return shop_leaves_h1(patience);
  }
};

TEST_F(Tenants, SlowGuestsMakeNoStormForAnotherTenantNorForTheirOwn) {
  start_cluster(15);
  deploy_shop();
  deploy_ailing(4, {kSlow});
  wait(5s);
  EXPECT_GE(learners_added, 4u) << "a tenant has kept its own slow seats";
  EXPECT_LE(learners_added, ReplacementBudget::kBurst + 5s / timings::kReplacementGap)
      << "it has moved without limit";
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, NorDoGuestsThatGoDownOnEveryHost) {
  start_cluster(24);
  deploy_shop();
  deploy_ailing(4, {kDown, kStalled});
  wait(5s);
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, NorDoTwoTenantsWhoseTroubleFollowsThemFromHostToHost) {
  start_cluster(24);
  deploy_shop();
  deploy_ailing(6, {kDown}, {"mal", "accomplice"});
  wait(5s);
  ASSERT_GT(learners_added, 100u);
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, ManyHostsThatSeveralTenantsFindSlowAreAStormForAll) {
  start_cluster(40);
  for (int n = 0; n < 12; ++n) {
    const std::string name = fmt::format("guest{}", n);
    deploy_for(name, name, {1 + n / 2, 7 + 2 * n, 8 + 2 * n});
  }
  for (int n = 1; n <= 6; ++n) hosts.at(host(n).value).slow = true;
  wait(3s);
  EXPECT_EQ(learners_added, 0u);
}

// The first tenant's guests have the lowest ids, and each new seat of theirs is slow again.
TEST_F(Tenants, TakeTurnsAtTheRepairsOfAStormThatLasts) {
  start_cluster(60);
  for (int n = 0; n < 8; ++n) {
    const std::string name = fmt::format("guest{}", n);
    deploy_for("old", name, {1 + n, 11 + 2 * n, 12 + 2 * n});
    ailments[record(name).spec.id] = {kSlow};
  }
  for (int n = 0; n < 8; ++n)
    deploy_for("young", fmt::format("late{}", n), {1 + n, 31 + 2 * n, 32 + 2 * n});
  for (int n = 1; n <= 8; ++n) hosts.at(host(n).value).slow = true;
  wait(36s);
  int repaired = 0;
  for (int n = 0; n < 8; ++n) repaired += !sits_on(fmt::format("late{}", n), host(1 + n).value);
  EXPECT_GE(repaired, 2);
}

TEST_F(Tenants, AHostThatTheControllerMissesTooIsLeftEvenInAStorm) {
  start_cluster(15);
  deploy_shop();
  deploy_ailing(4, {kSlow}, {"acme"});
  wait(1s);
  hosts.at("h1").process.loop.pause_for(1min);
  EXPECT_TRUE(shop_leaves_slow_h1(900ms));
}

TEST_F(Tenants, AHostThatOneTenantAccusesCanStillTakeAnothersReplica) {
  start_hosts_with({1, 1, 1, 1, 1, 1, 1});
  deploy_shop();
  accuse_and_leave_h4();
  EXPECT_TRUE(shop_leaves_slow_h1());
}

// Or it could herd the others on to the hosts that it would share with them.
TEST_F(Tenants, OneTenantsAccusationsDoNotSteerAnothersReplicas) {
  start_hosts_with({1, 1, 1, 1, 2, 1, 1});
  deploy_shop();
  accuse_and_leave_h4();
  kill("h1");
  ASSERT_TRUE(shop_leaves_h1());
  EXPECT_TRUE(sits_on("shop", "h4"));
}

TEST_F(Tenants, AHostThatTwoTenantsAccuseIsAvoidedByAll) {
  start_cluster(12);
  deploy_shop();
  deploy_for("other", "bank", {1, 4, 5});
  ASSERT_TRUE(shop_leaves_slow_h1());
  hosts.at("h1").slow = false;
  for (const char* name : {"a", "b", "c"}) {
    deploy_for("third", name);
    EXPECT_FALSE(sits_on(name, "h1"));
  }
}

TEST_F(Tenants, SlowGuestsDoNotMakeAGatewaySeemAtFaultToAnotherTenant) {
  start_cluster(64, 1);
  deploy_shop();
  deploy_ailing(3, {kSlow});
  wait(200ms);
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, ReplacementsOnOneTenantsWordUseUpNobodyElsesAllowance) {
  start_cluster(80, 1, 1, 32);
  for (int n = 0; n < 30; ++n) {
    deploy_for("mal", fmt::format("mal{}", n), {4, 5 + 2 * n, 6 + 2 * n});
  }
  deploy_shop();
  hosts.at("h4").slow = true;
  wait(200ms);
  EXPECT_LT(learners_added, 20u);
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, AGuestThatIsLateOnEveryHostGetsOnlyItsRationOfThem) {
  start_cluster(24);
  deploy_ailing(1, {.first_seat = kVoting, .first_seat_is_late = true});
  wait(30s);
  EXPECT_EQ(learners_added, size_t{DrawRation::kBurst});
}

TEST_F(Tenants, ALearnerThatGetsNowhereGivesUpTheLastSlot) {
  start_hosts_with({1, 1, 1, 1, 1, 1, 1});
  deploy_shop();
  deploy_ailing(1, {kDown, kStalled});
  wait(1s);
  ASSERT_TRUE(has_learner("mal0"));
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, ALearnerForAHostThatLivesGivesTheLastSlotToOneForAHostThatIsDead) {
  start_hosts_with({1, 1, 1, 1, 1, 1, 1});
  deploy_shop();
  deploy_ailing(1, {kDown, kCatchingUp});
  ASSERT_TRUE(eventually([&] { return has_learner("mal0"); }));
  kill("h1");
  EXPECT_TRUE(shop_leaves_h1(1600ms));
}

TEST_F(Tenants, OneTenantsLearnersCannotHoldAllTheSpareSlots) {
  start_hosts_with(std::vector<uint32_t>(15, 1));
  deploy_shop();
  deploy_ailing(3, {kDown, kCatchingUp});
  ASSERT_TRUE(eventually([&] { return learners_added == 3; }));
  EXPECT_TRUE(shop_leaves_slow_h1());
}

TEST_F(Tenants, AGuestThatGoesDownByItselfTakesNobodysOnlyLearner) {
  start_hosts_with({1, 1, 1, 1, 1, 1, 1});
  deploy_shop();
  deploy_ailing(1, {kVoting});
  swaps_held = hosts.at("h1").slow = true;
  ASSERT_TRUE(eventually([&] { return has_learner("shop"); }));
  ailments[record("mal0").spec.id] = {kDown};
  EXPECT_FALSE(eventually([&] { return !has_learner("shop"); }, 3s));
}

// The one slot that is left is on the shop's own h2, so the bank must move there first.
TEST_F(Tenants, RoomIsMadeThoughANeighbourIsForEverOnTheMove) {
  start_hosts_with({2, 2, 1, 1, 1, 1, 1, 1, 1});
  const GuestId neighbour = deploy_for("mal", "mal", {4, 5, 1});
  deploy_for("other", "bank", {6, 7, 8});
  deploy_shop();
  ailments[neighbour] = {kDown, kCatchingUp};
  ASSERT_TRUE(eventually([&] { return has_learner("mal"); }));
  EXPECT_TRUE(shop_leaves_slow_h1(500ms));
}

// Only machine c has free slots, so no room can ever be made for a seat on machine a. The shop can
// go to h8 or h9 once the guest that shares it with h2 or h3 has moved on to the other.
TEST_F(Tenants, SearchesForRoomAreMadeForEachTenantInTurn) {
  machine_of = {{"h1", "c"}, {"h2", "b"}, {"h3", "a"}, {"h4", "a"}, {"h5", "b"},
                {"h6", "c"}, {"h7", "a"}, {"h8", "c"}, {"h9", "c"}};
  start_hosts_with({1, 2, 2, 1, 2, 1, 1, 2, 2});
  const GuestId stuck = deploy_for("mal", "mal", {4, 5, 6});
  deploy_for("other", "bank", {8, 2, 7});
  deploy_for("other", "ballast", {9, 3, 5});
  deploy_shop();
  ailments[stuck] = {kDown};
  wait(1s);
  EXPECT_TRUE(shop_leaves_slow_h1(600ms));
}

}  // namespace
}  // namespace tercet::controller
