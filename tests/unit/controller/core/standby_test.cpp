#include "common/model/replica_memory.h"
#include "controller/policy/standby_policy.h"
#include "controller/policy/timings.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::SizeIs;

class Standbys : public Stage {
 protected:
  static constexpr uint64_t kLarge = 100 << 20;

  void deploy_sized(const std::string& name, uint64_t size, std::vector<HostId> on) {
    ASSERT_TRUE(ask<GuestStatus>([&](auto done) {
      leader().deploy({{.name = name, .program_size = size}, name + "'s module", on}, done);
    }));
    modules_[name] = record(name).spec.module;
    wait(1s);
  }

  std::set<std::string> standbys_of(const std::string& name) {
    std::set<std::string> found;
    for (auto& [id, host] : hosts) {
      if (host.leases[modules_.at(name)] > host.process.loop.now()) found.insert(id);
    }
    return found;
  }

  // Kills the host of that seat, and returns the one that takes over.
  std::string fail_over(const std::string& name, size_t seat) {
    const std::string lost = record(name).assignment.seats.at(seat).host.value;
    kill(lost);
    EXPECT_TRUE(eventually([&] { return !sits_on(name, lost); }));
    return record(name).assignment.seats.at(seat).host.value;
  }

 private:
  std::map<std::string, std::string> modules_;
};

TEST_F(Standbys, OnlyALargeModuleHasOneAndItIsKept) {
  start_cluster(12);
  deploy_sized("small", kSmallestProgramWithStandbys - 1, {});
  deploy_sized("large", kLarge, {});
  const std::set<std::string> first = standbys_of("large");
  ASSERT_THAT(first, SizeIs(1));
  EXPECT_FALSE(sits_on("large", *first.begin()));

  wait(4 * timings::kStandbyLease);
  EXPECT_EQ(standbys_of("large"), first);
  EXPECT_THAT(standbys_of("small"), IsEmpty());
}

TEST_F(Standbys, TakeOverEachSeatThoughAnEmptierHostHasCome) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("one", 0, {{"h4"}, {"h5"}, {"h6"}});
  deploy_sized("two", 0, {{"h7"}, {"h8"}, {"h9"}});
  for (size_t seat = 0; seat < kSeats; ++seat) {
    const std::set<std::string> ready = standbys_of("shop");
    start_host(fmt::format("empty{}", seat));
    wait(2 * timings::kStandbyReview);
    EXPECT_THAT(ready, Contains(fail_over("shop", seat)));
    wait(1s);
  }
}

TEST_F(Standbys, AreOnEachMachineIfThereAreOnlyThree) {
  for (int n = 1; n <= 9; ++n) machine_of[fmt::format("h{}", n)] = fmt::format("m{}", n % 3);
  start_cluster(9);
  deploy_sized("shop", kLarge, {});
  const std::set<std::string> ready = standbys_of("shop");
  EXPECT_THAT(ready, SizeIs(3));
  EXPECT_THAT(ready, Contains(fail_over("shop", 1)));
}

TEST_F(Standbys, ServeBothOfTwoGuestsThatLoseTheSameHost) {
  start_cluster(9);
  deploy_sized("one", kLarge, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("two", kLarge, {{"h1"}, {"h4"}, {"h5"}});
  const auto of_one = standbys_of("one"), of_two = standbys_of("two");
  EXPECT_THAT(of_one, Contains(fail_over("one", 0)));
  ASSERT_TRUE(eventually([&] { return !sits_on("two", "h1"); }));
  EXPECT_THAT(of_two, Contains(record("two").assignment.seats[0].host.value));
}

TEST_F(Standbys, TakeNoMoreMemoryThanAHostHasLeft) {
  constexpr uint64_t kHuge = uint64_t{2000} << 20;
  memory_of_hosts = ReplicaMemory({.program_size = kHuge}).total_mib();
  start_cluster(7);
  deploy_sized("one", kHuge, {{"h1"}, {"h2"}, {"h3"}});
  deploy_sized("two", kHuge, {{"h4"}, {"h5"}, {"h6"}});
  wait(2 * timings::kStandbyLease);
  EXPECT_THAT((std::vector{standbys_of("one"), standbys_of("two")}),
              testing::UnorderedElementsAre(testing::ElementsAre("h7"), IsEmpty()));
}

TEST_F(Standbys, AreReplacedWhenLostOutlastALeaderAndEndWithTheirGuest) {
  start_cluster(9);
  deploy_sized("shop", kLarge, {});
  const std::string lost = *standbys_of("shop").begin();
  kill(lost);
  kill(leader_id());
  wait(2 * timings::kStandbyLease);
  std::set<std::string> ready = standbys_of("shop");
  ready.erase(lost);
  EXPECT_THAT(ready, SizeIs(1));

  ASSERT_TRUE(stop("shop"));
  wait(timings::kStandbyLease + 1s);
  EXPECT_THAT(standbys_of("shop"), IsEmpty());
}

}  // namespace
}  // namespace tercet::controller
