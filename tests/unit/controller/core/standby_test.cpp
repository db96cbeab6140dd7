#include <gtest/gtest-spi.h>

#include "common/model/seat_change.h"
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

  // The host of its fourth replica, with a seat or not. Empty if it has none.
  std::string standby_of(const std::string& name) {
    const Assignment assignment = record(name).assignment;
    return assignment.standby ? assignment.standby->member.host.value
                              : fourth_seat(assignment).value_or(HostId{}).value;
  }

  // Kills the host of that seat, and returns the one that joins the first three seats for it.
  std::string fail_over(const std::string& name, size_t seat) {
    const std::vector<HostId> before = first_three_seats(record(name).assignment);
    kill(before.at(seat).value);
    EXPECT_TRUE(eventually([&] { return !sits_on(name, before.at(seat).value); }));
    for (const HostId& host : first_three_seats(record(name).assignment)) {
      if (std::ranges::count(before, host) == 0) return host.value;
    }
    return "";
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
  EXPECT_EQ(status("large").replicas.size(), kMostSeats);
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

TEST_F(Standbys, AGuestThatHasLostASeatHasOneForAnHourAndItsNeighbourHasNone) {
  start_cluster(9, 1, 1);
  deploy_sized("shop", 0, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("till", 0, {{"h4"}, {"h5"}, {"h6"}});
  fail_over("shop", 0);
  wait(50s);
  EXPECT_EQ(standby_of("shop"), "");
  wait(15s);
  EXPECT_TRUE(record("shop").assignment.has_four_seats());
  wait(58min);
  EXPECT_TRUE(record("shop").assignment.has_four_seats());
  wait(1min);
  EXPECT_EQ(standby_of("shop"), "");
  EXPECT_EQ(record("till").assignment.version, 2u);
}

TEST_F(Standbys, ASecondLossBringsOneAtOnceAndANewLeaderKeepsIt) {
  start_cluster(9);
  deploy_sized("shop", 0, {});
  fail_over("shop", 0);
  wait(1s);
  fail_over("shop", 1);
  ASSERT_TRUE(eventually([&] { return record("shop").assignment.has_four_seats(); }, 2s));
  kill(leader_id());
  wait(10s);
  EXPECT_TRUE(record("shop").assignment.has_four_seats());
}

TEST_F(Standbys, ADebtThatDelaysRepliesBringsOne) {
  start_cluster(12);
  for (const char* name : {"shop", "till"}) deploy_sized(name, 0, {});
  leak_debts[record("shop").spec.id] = kFreeLeakDebt + 1s;
  leak_debts[record("till").spec.id] = kFreeLeakDebt;
  wait(65s);
  EXPECT_NE(standby_of("shop"), "");
  EXPECT_EQ(standby_of("till"), "");
}

TEST_F(Standbys, APrecautionTakesNoHostsLastSlotAndIsNotMissed) {
  start_cluster(6, 1, 1, /*slots=*/1);
  deploy_sized("shop", 0, {});
  fail_over("shop", 0);
  wait(70s);
  EXPECT_EQ(standby_of("shop"), "");
  EXPECT_FALSE(status("shop").needs_standby);
}

class FourSeats : public Standbys {
 protected:
  Outcome<GuestStatus> ask_for_four(const std::string& name, const std::string& tenant = "") {
    Deployment deployment{
        .spec = {.name = name, .tenant = tenant}, .wasm = "module", .by = {tenant}};
    deployment.spec.asks_for_four_replicas = {true};
    return try_deploy(deployment);
  }
  std::vector<HostId> seats() { return record("shop").assignment.seat_hosts(); }
};

TEST_F(FourSeats, AreThereWhenTheDeploymentReturns) {
  start_cluster(4);
  EXPECT_TRUE(ask_for_four("shop").value().assignment.has_four_seats());
}

TEST_F(FourSeats, AreRefusedWithThreeHostsEvenToTheOperator) {
  start_cluster(3);
  EXPECT_THAT(ask_for_four("shop").error().message, HasSubstr("needs a fourth host"));
}

TEST_F(FourSeats, ARestoredGuestStartsWithThreeUntilThereIsAFourthHost) {
  start_cluster(3);
  Deployment deployment{.spec = {.name = "shop"}, .wasm = "module"};
  deployment.spec.asks_for_four_replicas = {true};
  deployment.spec.archive.value.restored_as = RestoredAs::kFork;
  ASSERT_TRUE(try_deploy(deployment));
  EXPECT_EQ(seats().size(), kSeats);
  start_host("h4");
  EXPECT_TRUE(eventually([&] { return seats().size() == kMostSeats; }));
}

TEST_F(FourSeats, ADeadOneIsRetiredAtOnceAndAnotherIsBuilt) {
  start_cluster(5);
  ASSERT_TRUE(ask_for_four("shop"));
  kill(seats().front().value);
  EXPECT_TRUE(eventually([&] { return seats().size() == kSeats; }, 200ms));
  EXPECT_TRUE(eventually([&] { return seats().size() == kMostSeats; }, 200ms));
  EXPECT_EQ(learners_added, 0);
}

TEST_F(FourSeats, TheLastToEndALongReplayHasItsTimeFromWhenTheOthersVote) {
  start_cluster(6);
  ASSERT_TRUE(ask_for_four("shop"));
  const std::vector<HostId> before = seats();
  replaying = {before.begin(), before.end()};
  wait(20s);
  replaying = {before.front()};
  wait(10s);
  EXPECT_EQ(seats(), before);
  wait(10s);
  EXPECT_NE(seats(), before);
}

TEST_F(FourSeats, ASlowOneIsKeptForAsLongAsACopyWouldTake) {
  start_cluster(6);
  snapshot_mib[ask_for_four("shop").value().spec.id] = 500;
  const std::vector<HostId> before = seats();
  hosts.at(before.front().value).slow = true;
  wait(7s);
  EXPECT_EQ(seats(), before);
  wait(1s);
  EXPECT_FALSE(sits_on("shop", before.front().value));
  EXPECT_EQ(seats().size(), kMostSeats);
  EXPECT_EQ(learners_added, 0);
}

TEST_F(FourSeats, TwoSlowOnesGetALearner) {
  start_cluster(6);
  ASSERT_TRUE(ask_for_four("shop"));
  hosts.at(seats()[0].value).slow = hosts.at(seats()[1].value).slow = true;
  EXPECT_TRUE(eventually([&] { return learners_added > 0; }, 1200ms));
}

TEST_F(FourSeats, StayFourThroughADrainIfThereIsAFifthHost) {
  start_cluster(5);
  ASSERT_TRUE(ask_for_four("shop"));
  for (const size_t least : {kMostSeats, kSeats}) {
    const HostId drained = seats().front();
    leader().drain(drained, true, [](const auto&) {});
    ASSERT_TRUE(eventually([&] { return !sits_on("shop", drained.value); }));
    EXPECT_EQ(seats().size(), least);
  }
}

TEST_F(FourSeats, ThatWereAskedForMakeNoWayForADeployment) {
  start_cluster(6, 2, 1, /*slots=*/1);
  ASSERT_TRUE(ask_for_four("shop"));
  EXPECT_FALSE(deploy("till"));
  EXPECT_EQ(seats().size(), kMostSeats);
}

TEST_F(FourSeats, TwoInOneZoneAreZoneMatesEvenIfTheZonesComeLater) {
  start_cluster(4);
  ASSERT_TRUE(ask_for_four("shop"));
  const uint64_t swaps = record("shop").lineage.swaps;
  zone_of = {{"h1", "east"}, {"h2", "west"}, {"h3", "north"}, {"h4", "west"}};
  swaps_held = true;
  for (const auto& [host, zone] : zone_of) kill(host);
  for (const auto& [host, zone] : zone_of) start_host(host);
  wait(2s);
  EXPECT_THAT(record("shop").assignment.zone_mates, testing::IsEmpty());
  swaps_held = false;
  wait(2s);
  EXPECT_THAT(record("shop").assignment.zone_mates,
              testing::UnorderedElementsAre(HostId{"h2"}, HostId{"h4"}));
  EXPECT_GT(record("shop").lineage.swaps, swaps);
}

TEST_F(FourSeats, ALostOneIsBuiltAgainBeforeAnySeatMovesForAZone) {
  for (int host = 1; host <= 9; ++host)
    zone_of[fmt::format("h{}", host)] = fmt::format("z{}", host % 3);
  start_cluster(9);
  ASSERT_TRUE(ask_for_four("shop"));
  wait(2s);
  const Assignment before = record("shop").assignment;
  const auto is_alone_in_its_zone = [&](const Member& seat) {
    return std::ranges::count(before.zone_mates, seat.host) == 0;
  };
  const HostId lost = std::ranges::find_if(before.seats, is_alone_in_its_zone)->host;
  const size_t learners_before = learners_added;
  kill(lost.value);
  ASSERT_TRUE(eventually([&] { return !record("shop").assignment.has_four_seats(); }));
  swaps_held = true;
  wait(5s);
  swaps_held = false;
  wait(5s);
  EXPECT_EQ(learners_added, learners_before);
  EXPECT_EQ(seats().size(), kMostSeats);
  for (const Member& seat : before.seats)
    EXPECT_EQ(sits_on("shop", seat.host.value), seat.host != lost);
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
  EXPECT_THAT(refused.error().message, HasSubstr("have the operator add a host"));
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

TEST_F(Standbys, KeysCountAgainstAHostOnlyOnceTheyHaveGoneToDisk) {
  format_of_logs = Format::kSixth;
  memory_of_hosts = 2 * ReplicaMemory(GuestSpec{}).total_mib() + 10;
  start_cluster(7);
  deploy_sized("busy", 0, {{"h1"}, {"h2"}, {"h3"}});
  const Deployment neighbour{{.name = "next"}, "module", {{"h1"}, {"h4"}, {"h5"}}};
  ASSERT_TRUE(try_deploy(neighbour));
  ASSERT_TRUE(stop("next"));
  with_keys_on_disk.insert(record("busy").spec.id);
  wait(2s);
  EXPECT_FALSE(try_deploy(neighbour));

  with_keys_on_disk.clear();
  kill(leader_id());
  wait(5s);
  const auto refused = try_deploy(neighbour);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().kind, Refusal::Kind::kNoRoom) << refused.error().message;
}

TEST_F(Standbys, KeysThatHaveGoneToDiskDoNotKeepTheirGuestFromAReplacement) {
  format_of_logs = Format::kSixth;
  memory_of_hosts = ReplicaMemory(GuestSpec{}).total_mib() + 10;
  start_cluster(4);
  deploy_sized("busy", 0, {{"h1"}, {"h2"}, {"h3"}});
  with_keys_on_disk.insert(record("busy").spec.id);
  ASSERT_TRUE(eventually([&] { return record("busy").keys_went_to_disk; }));
  EXPECT_EQ(fail_over("busy", 0), "h4");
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
  wait(timings::kLost / 2);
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
