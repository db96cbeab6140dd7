#include <gtest/gtest-spi.h>

#include "common/spec/replica_memory.h"
#include "controller/policy/standby_policy.h"
#include "controller/policy/timings.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;

class Standbys : public Stage {
 protected:
  static constexpr uint64_t kLarge = 100 << 20;

  Outcome<GuestStatus> try_deploy(const Deployment& deployment) {
    auto outcome = ask<GuestStatus>([&](auto done) { leader().deploy(deployment, done); });
    wait(1s);
    return outcome;
  }
  void deploy_sized(const std::string& name, uint64_t size, std::vector<HostId> on) {
    ASSERT_TRUE(try_deploy({{.name = name, .program_size = size}, name + "'s module", on}));
  }

  // Empty if it has none.
  std::string standby_of(const std::string& name) {
    const std::optional<Learner> standby = record(name).assignment.standby;
    return standby ? standby->member.host.value : "";
  }

  // Kills the host of that seat, and returns the one that takes over.
  std::string fail_over(const std::string& name, size_t seat) {
    const std::string lost = record(name).assignment.seats.at(seat).host.value;
    kill(lost);
    EXPECT_TRUE(eventually([&] { return !sits_on(name, lost); }));
    return record(name).assignment.seats.at(seat).host.value;
  }
};

TEST_F(Standbys, ALargeModuleOrARaisedLimitHasOneFromTheStartAndItIsKept) {
  start_cluster(12);
  deploy_sized("small", kSmallestProgramWithStandby - 1, {});
  deploy_sized("large", kSmallestProgramWithStandby, {});
  ASSERT_TRUE(try_deploy({{.name = "roomy", .memory_mib = 129}, "module"}));
  const std::string first = standby_of("large");
  ASSERT_NE(first, "");
  EXPECT_NE(standby_of("roomy"), "");

  wait(60s);
  EXPECT_EQ(standby_of("large"), first);
  EXPECT_EQ(standby_of("small"), "");
  EXPECT_EQ(status("large").replicas.size(), kSeats);
}

TEST_F(Standbys, ComeWhenAGuestHasGrownAndGoWhenItHasShrunkToHalf) {
  start_cluster(6);
  deploy_sized("shop", 0, {});
  const auto has_one_at = [&](uint16_t mib) {
    snapshot_mib[record("shop").spec.id] = mib;
    wait(2s);
    return !standby_of("shop").empty();
  };
  EXPECT_FALSE(has_one_at(63));
  EXPECT_TRUE(has_one_at(64));
  EXPECT_TRUE(has_one_at(32));
  EXPECT_FALSE(has_one_at(31));
}

class Reserves : public Standbys {
 protected:
  void deploy_huge(const std::string& name, std::vector<HostId> on = {}) {
    deploy_sized(name, kSmallestGuestWithReserve, std::move(on));
  }
  std::string reserve_of(const std::string& name) {
    const std::optional<Learner> reserve = record(name).assignment.reserve;
    return reserve ? reserve->member.host.value : "";
  }
};

TEST_F(Reserves, ComeWhenAGuestIsVeryLargeAndGoWhenItHasShrunkToHalf) {
  start_cluster(6);
  deploy_sized("shop", 0, {});
  const auto has_one_at = [&](uint16_t mib) {
    snapshot_mib[record("shop").spec.id] = mib;
    wait(2s);
    return !reserve_of("shop").empty();
  };
  EXPECT_FALSE(has_one_at(127));
  EXPECT_TRUE(has_one_at(128));
  EXPECT_TRUE(has_one_at(64));
  EXPECT_FALSE(has_one_at(63));
}

TEST_F(Reserves, ComeForASmallerGuestThatIsSlowToRepeatAndGoWithItsStandby) {
  start_cluster(6);
  deploy_sized("shop", 0, {});
  slow_to_repeat.insert(record("shop").spec.id);
  wait(2s);
  EXPECT_NE(reserve_of("shop"), "");
  slow_to_repeat.clear();
  wait(2s);
  EXPECT_EQ(record("shop").assignment.members().size(), kSeats);
}

TEST_F(Reserves, TakeTheSecondLostSeatWithTheReplicaThatTheyHave) {
  start_cluster(9);
  deploy_huge("shop");
  const Assignment before = record("shop").assignment;
  ASSERT_TRUE(before.standby && before.reserve);
  EXPECT_EQ(fail_over("shop", 0), before.standby->member.host.value);
  EXPECT_EQ(record("shop").assignment.standby, before.reserve);
  EXPECT_EQ(fail_over("shop", 1), before.reserve->member.host.value);
}

TEST_F(Reserves, AreCalledWhenTheStandbyIsLostWithTheSeat) {
  start_cluster(9);
  deploy_huge("shop");
  const std::string reserve = reserve_of("shop");
  kill(standby_of("shop"));
  EXPECT_EQ(fail_over("shop", 0), reserve);
}

TEST_F(Reserves, MakeWayForANewGuestAndLeaveTheStandby) {
  start_cluster(6);
  deploy_huge("shop", {{"h1"}, {"h2"}, {"h3"}});
  const std::string standby = standby_of("shop"), reserve = reserve_of("shop");
  std::vector<HostId> on{{"h1"}};
  for (const char* host : {"h4", "h5", "h6"}) {
    if (host != standby) on.push_back({host});
  }
  deploy_sized("other", 0, on);
  wait(20s);
  EXPECT_EQ(standby_of("shop"), standby);
  EXPECT_EQ(reserve_of("shop"), "");
  EXPECT_FALSE(hosts.at(reserve).hosts(record("shop").spec.id));
}

TEST_F(Reserves, LeaveAHostThatIsDrainedOrDead) {
  start_cluster(9);
  deploy_huge("shop");
  const std::string drained = reserve_of("shop");
  ASSERT_TRUE(ask([&](auto done) { leader().drain({drained}, true, done); }));
  wait(10s);
  const std::string dead = reserve_of("shop");
  ASSERT_THAT(dead, testing::Not(testing::AnyOf("", drained)));
  kill(dead);
  wait(10s);
  EXPECT_THAT(reserve_of("shop"), testing::Not(testing::AnyOf("", drained, dead)));
}

TEST_F(Standbys, TakeOverEachSeatWithTheReplicaThatTheyHave) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  for (size_t seat = 0; seat < kSeats; ++seat) {
    const std::string ready = standby_of("shop");
    const uint64_t config = hosts.at(ready).configs.at(0).version;
    start_host(fmt::format("empty{}", seat));
    wait(10s);
    swaps_held = true;
    kill(record("shop").assignment.seats[seat].host.value);
    ASSERT_TRUE(eventually([&] { return record("shop").assignment.learner.has_value(); }));
    EXPECT_EQ(record("shop").assignment.learner->named_in, config);
    swaps_held = false;
    wait(1s);
    EXPECT_TRUE(sits_on("shop", ready));
  }
}

TEST_F(Standbys, StandByAgainWhenASlowSeatRecovers) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  const std::string ready = standby_of("shop");
  swaps_held = hosts.at("h1").slow = true;
  ASSERT_TRUE(eventually([&] { return record("shop").assignment.learner.has_value(); }));
  hosts.at("h1").slow = false;
  ASSERT_TRUE(eventually([&] { return !record("shop").assignment.learner; }));
  EXPECT_EQ(standby_of("shop"), ready);
}

TEST_F(Standbys, AreMadeOfASeatThatWasSilentForAWhileButNotTwiceInARow) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  const auto pause = [&](const std::string& host) {
    hosts.at(host).process.loop.pause_for(1800ms);
    wait(1600ms);
    hosts.at(host).slow = true;
    ASSERT_TRUE(eventually([&] { return !sits_on("shop", host); }));
    hosts.at(host).slow = false;
    wait(3s);
  };
  pause("h1");
  EXPECT_EQ(standby_of("shop"), "h1");
  pause("h2");
  EXPECT_TRUE(sits_on("shop", "h1"));
  EXPECT_THAT(standby_of("shop"), testing::Not(testing::AnyOf("", "h2")));
}

TEST_F(Standbys, AreOnAFourthMachineOrNowhere) {
  for (int n = 1; n <= 9; ++n) machine_of[fmt::format("h{}", n)] = fmt::format("m{}", n % 3);
  start_cluster(9);
  deploy_sized("shop", kLarge, {});
  EXPECT_TRUE(status("shop").lacks_standby_host);
  start_host("apart");
  wait(2 * timings::kStandbyRetry);
  EXPECT_EQ(standby_of("shop"), "apart");
  EXPECT_FALSE(status("shop").lacks_standby_host);
}

TEST_F(Standbys, OnlyTheOperatorMayRaiseALimitWhereNoHostCanStandBy) {
  for (int n = 1; n <= 9; ++n) machine_of[fmt::format("h{}", n)] = fmt::format("m{}", n % 3);
  start_cluster(9);
  Deployment deployment{{.name = "shop", .tenant = "ann", .memory_mib = 512}, "module"};
  deployment.by.tenant = "ann";
  const Outcome<GuestStatus> refused = try_deploy(deployment);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("ask the operator"));
  deployment.by = {};
  EXPECT_TRUE(try_deploy(deployment).value().lacks_standby_host);

  start_host("apart");
  wait(1s);
  deployment.spec.name = "till";
  deployment.by.tenant = "ann";
  EXPECT_TRUE(try_deploy(deployment));
}

TEST_F(Standbys, ServeBothOfTwoGuestsThatLoseTheSameHost) {
  start_cluster(9);
  deploy_sized("one", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("two", kLarge, {{"h1"}, {"h4"}, {"h5"}});
  wait(2 * timings::kStandbyRetry);
  const std::string of_one = standby_of("one"), of_two = standby_of("two");
  EXPECT_EQ(fail_over("one", 0), of_one);
  EXPECT_TRUE(eventually([&] { return sits_on("two", of_two); }));
}

TEST_F(Standbys, CountInAHostsMemoryAndMakeWayForASeatThatIsDown) {
  constexpr uint64_t kHuge = uint64_t{2000} << 20;
  memory_of_hosts = ReplicaMemory({.program_size = kHuge}).total_mib();
  start_cluster(7);
  deploy_sized("one", kHuge, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("two", kHuge, {{"h4"}, {"h5"}, {"h6"}});
  wait(10s);
  ASSERT_THAT((std::vector{standby_of("one"), standby_of("two")}),
              testing::UnorderedElementsAre("h7", ""));
  EXPECT_EQ(fail_over(standby_of("one").empty() ? "one" : "two", 0), "h7");
}

// By the placement rule the forgotten host is the only one that can take the seat.
TEST_F(Standbys, MakeWayForAForgottenSeatWhoseHostHasComeBack) {
  start_cluster(5);
  deploy_sized("big", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("shop", 0, {{"h3"}, {"h4"}, {"h5"}});
  // Either guest may be the first to get the host that comes back. It ends once the other has been.
  bool other_was_first = false;
  for (Duration phase = 0ms; !other_was_first; phase += 5ms) {
    ASSERT_LT(phase, 200ms);
    kill("h5");
    wait(1s);
    ASSERT_TRUE(ask([&](auto done) { leader().forget("h5", done); }));
    wait(phase);
    swaps_held = hosts.at("h1").slow = true;
    wait(200ms);
    start_host("h5");
    other_was_first = eventually([&] { return record("big").assignment.learner.has_value(); });
    hosts.at("h1").slow = false;
    ASSERT_TRUE(eventually([&] { return status("shop").state == GuestState::kServing; }));
  }
}

TEST_F(Standbys, ThatNoQuotaCountsMakeWayForATenantsNewGuests) {
  start_cluster(13, 2, 1, /*slots=*/2);
  const auto start = [&](const std::string& tenant, const std::string& name) {
    return try_deploy({.spec = {.name = name, .tenant = tenant}, .wasm = "module", .by = {tenant}});
  };
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    snapshot_mib[start("ann", name).value().spec.id] = 0;
  }
  for (auto& [guest, mib] : snapshot_mib) mib = 70;
  wait(5s);
  for (const char* name : {"a", "b", "c", "d", "e"}) ASSERT_NE(standby_of(name), "");
  EXPECT_TRUE(start("bob", "shop"));
  EXPECT_TRUE(start("bob", "till"));
}

class AGrownGuest : public Standbys {
 protected:
  Outcome<GuestStatus> start(const std::string& tenant, const std::string& name) {
    return try_deploy({.spec = {.name = name, .tenant = tenant}, .wasm = "module", .by = {tenant}});
  }
  void grow(const std::string& name) {
    snapshot_mib[start("ann", name).value().spec.id] = 70;
    ASSERT_TRUE(eventually([&] { return !standby_of(name).empty(); }));
  }
};

TEST_F(AGrownGuest, KeepsItsStandbyFromATenantThatWouldHaveAsManyGuests) {
  start_cluster(13, 2, 1, /*slots=*/1);
  grow("shop");
  grow("till");
  const std::vector before{standby_of("shop"), standby_of("till")};
  EXPECT_TRUE(start("mal", "first"));
  EXPECT_FALSE(start("mal", "second"));
  EXPECT_EQ((std::vector{standby_of("shop"), standby_of("till")}), before);
}

// An open bug, so the promise is expected to fail. With one slot a host, there is room for Bob's
// guest or for both standbys, and Ann's must not shut him out.
TEST_F(AGrownGuest, OpenBugKeepsItsStandbyInAFullClusterThoughItsTenantHasMostGuests) {
  start_cluster(10, 2, 1, /*slots=*/1);
  grow("shop");
  grow("till");
  ASSERT_TRUE(start("bob", "stall"));
  const bool both_have_one = !standby_of("shop").empty() && !standby_of("till").empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(both_have_one), "both_have_one");
}

TEST_F(Standbys, MakeWayForTheOperatorsChoiceOfHosts) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  const std::string first = standby_of("shop");
  deploy_sized("till", 0, {{"h1"}, {first}, {first == "h9" ? "h8" : "h9"}});
  wait(2 * timings::kStandbyRetry);
  EXPECT_THAT(standby_of("shop"), testing::Not(testing::AnyOf("", first)));
}

TEST_F(Standbys, AreReplacedWhenLostOrStalledAndOutlastALeader) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {});
  const std::string first = standby_of("shop");
  kill(leader_id());
  wait(30s);
  EXPECT_EQ(standby_of("shop"), first);

  kill(first);
  wait(2 * timings::kStandbyRetry);
  const std::string second = standby_of("shop");
  ASSERT_THAT(second, testing::Not(testing::AnyOf("", first)));

  hosts.at(second).slow = true;
  wait(timings::kStandbyPatience / 2);
  EXPECT_EQ(standby_of("shop"), second);
  wait(timings::kStandbyPatience);
  EXPECT_THAT(standby_of("shop"), testing::Not(testing::AnyOf("", second)));
}

using Transfers = Stage;

TEST_F(Transfers, EachHostHearsOfTheOthersOnItsMachine) {
  machine_of = {{"h1", "m"}, {"h2", "m"}, {"h3", "m"}};
  start_cluster(4);
  for (const auto& [id, weight] : {std::pair{"h1", 1}, {"h2", 8}, {"h3", 16}, {"h4", 32}}) {
    hosts.at(id).agent->announce_transfers(weight);
  }
  wait(100ms);
  EXPECT_EQ(hosts.at("h1").others_transfers, 24u);
  EXPECT_EQ(hosts.at("h4").others_transfers, 0u);

  hosts.at("h3").agent->announce_transfers(0);
  wait(100ms);
  EXPECT_EQ(hosts.at("h1").others_transfers, 8u);
  wait(timings::kTransfersRemembered);
  hosts.at("h1").agent->announce_transfers(1);
  wait(100ms);
  EXPECT_EQ(hosts.at("h1").others_transfers, 0u);
}

}  // namespace
}  // namespace tercet::controller
