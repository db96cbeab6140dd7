#include "controller/placement/choice.h"

#include <gmock/gmock.h>

#include <random>

#include "controller/placement/room.h"
#include "controller/placement/steiner.h"
#include "lab/plan/referee.h"

namespace tercet::placement {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

Fleet make_fleet(size_t hosts, size_t machines, Capacity capacity = {.slots = 12}) {
  Fleet fleet;
  for (size_t number = 0; number < hosts; ++number) {
    capacity.machine = std::to_string(number % machines);
    fleet.set_host(fleet.place_of({std::to_string(number)}), capacity, true);
  }
  return fleet;
}

void close(Fleet& fleet, Place place) { fleet.set_host(place, fleet.host(place).capacity, false); }

TEST(Steiner, UsesEveryPairOnceWhereThatIsPossibleAndNoneTwiceElsewhere) {
  for (uint32_t points = 3; points <= 63; ++points) {
    std::set<std::pair<uint32_t, uint32_t>> pairs;
    const std::vector<Triple> triples = steiner_triples(points);
    for (const auto& [a, b, c] : triples) {
      pairs.insert({std::minmax(a, b), std::minmax(b, c), std::minmax(a, c)});
    }
    EXPECT_EQ(pairs.size(), 3 * triples.size()) << points;
    if (points % 6 == 1 || points % 6 == 3) {
      EXPECT_EQ(pairs.size(), points * (points - 1) / 2);
    }
  }
}

TEST(TieBreaker, AGuestThatIsDeployedAgainSeldomGetsTheHostsThatItLeft) {
  for (const size_t hosts : {40, 600}) {
    Fleet fleet = make_fleet(hosts, 10);
    for (uint64_t id = 1; id <= hosts; ++id) fleet.put({id}, {.seats = *choose_seats(fleet, {})});
    fleet.erase({hosts});
    std::map<std::set<Place>, int> draws;
    for (uint64_t lot = 0; lot < 100; ++lot) {
      const std::vector<Place> seats = *choose_seats(fleet, {.tenant = "eve", .lot = lot});
      ++draws[{seats.begin(), seats.end()}];
    }
    EXPECT_GE(draws.size(), 10u) << hosts;
    for (const auto& [seats, count] : draws) EXPECT_LT(count, 50) << hosts;
  }
}

TEST(Fleet, CountsLearnersOnTheMachinesThatTheirHostsAreOnNow) {
  Fleet fleet = make_fleet(8, 4);
  fleet.put({1}, {.seats = {0, 1, 2}, .learner = 3});
  fleet.put({2}, {.seats = {4, 5, 6}, .learner = 7});
  EXPECT_EQ(fleet.learners_on("3"), 2u);
  fleet.set_host(7, Capacity{"elsewhere", 12}, true);
  fleet.put({1}, {.seats = {0, 1, 3}});
  EXPECT_EQ(fleet.learners_on("3"), 0u);
  EXPECT_EQ(fleet.learners_on("elsewhere"), 1u);
  fleet.set_host(7, std::nullopt, false);
  EXPECT_EQ(fleet.learners(), 0u);
}

TEST(Choice, DiskIsABudgetOnlyForGuestsThatTakeSome) {
  Fleet fleet = make_fleet(5, 1, {.slots = 12, .disk_mib = 10'000});
  const Start large{.demand = {.disk_mib = 6000}};
  fleet.put({1}, {.demand = large.demand, .seats = choose_seats(fleet, large).value()});
  EXPECT_FALSE(choose_seats(fleet, large));
  EXPECT_THAT(explain(fleet, large), HasSubstr("6000 MiB of disk"));
  EXPECT_TRUE(choose_seats(fleet, {}));
  fleet.erase({1});
  EXPECT_TRUE(choose_seats(fleet, large));
}

TEST(Choice, ALearnerCountsInTheRule) {
  Fleet fleet = make_fleet(6, 1);
  fleet.put({1}, {.seats = {0, 1, 2}, .learner = 3});
  EXPECT_THAT(check_seats(fleet, {}, {0, 3, 4}).error().message, HasSubstr("already share"));
  EXPECT_TRUE(check_seats(fleet, {}, {3, 4, 5}));
}

TEST(Choice, TheSeatThatIsLeavingStillCountsInTheRule) {
  Fleet fleet = make_fleet(5, 1);
  fleet.put({1}, {.seats = {0, 1, 2}});
  fleet.put({2}, {.seats = {0, 3, 4}});
  close(fleet, 0);
  EXPECT_EQ(choose_learner(fleet, {{1}, 0}), std::nullopt);
  EXPECT_THAT(explain(fleet, Replacement{{1}, 0}), HasSubstr("share at most one host"));
}

TEST(Choice, ALearnerMayShareAMachineOnlyWithTheSeatThatItReplaces) {
  Fleet fleet = make_fleet(6, 3);
  fleet.put({1}, {.seats = {0, 1, 2}});
  EXPECT_EQ(choose_learner(fleet, {{1}, 1}), 4u);
  close(fleet, 4);
  EXPECT_EQ(choose_learner(fleet, {{1}, 1}), std::nullopt);
  EXPECT_THAT(explain(fleet, Replacement{{1}, 1}), HasSubstr("different machines"));
}

TEST(Choice, UsesBothOfTwoMachines) {
  Fleet fleet = make_fleet(100, 1);
  const Place other = fleet.place_of({"elsewhere"});
  fleet.set_host(other, {{"second", 12}}, true);
  EXPECT_THAT(*choose_seats(fleet, {}), testing::Contains(other));
}

TEST(Choice, FindsTheSeatToMoveWhenAThirdMachineJoins) {
  Fleet fleet = make_fleet(4, 2);
  fleet.put({1}, {.seats = {0, 1, 2}});
  EXPECT_EQ(find_crowded_seat(fleet, {1}), std::nullopt);
  fleet.set_host(fleet.place_of({"new"}), {{"third", 12}}, true);
  EXPECT_EQ(find_crowded_seat(fleet, {1}), 2u);
  EXPECT_EQ(choose_learner(fleet, {{1}, 2}), 4u);
}

TEST(Choice, PrefersHostsWithLessMeasuredLoad) {
  Fleet fleet = make_fleet(6, 1);
  for (Place place = 0; place < 6; ++place) {
    fleet.put({place + 1}, {.seats = {place}, .requests_per_second = place % 2 * 4000});
  }
  EXPECT_EQ(choose_seats(fleet, {.seats = 1})->front() % 2, 0u);
}

TEST(Choice, ReservesEveryCoreBeforeItOvercommitsOne) {
  Fleet fleet;
  const auto add_host = [&](const std::string& name, uint32_t cores) {
    const Place place = fleet.place_of({name});
    fleet.set_host(place, {{.machine = name, .slots = 12, .reservable_mips = cores * 800}}, true);
    return place;
  };
  const Place small = add_host("small", 1), large = add_host("large", 8);
  const Start start{.demand = {.mips = 800}, .seats = 1};
  for (uint64_t guest = 1; guest <= 24; ++guest) {
    const auto seats = choose_seats(fleet, start);
    ASSERT_TRUE(seats) << guest;
    fleet.put({guest}, {start.demand, *seats});
    if (guest != 9) continue;
    EXPECT_EQ(fleet.host(small).guests.size(), 1);
    EXPECT_EQ(fleet.host(large).guests.size(), 8);
  }
}

TEST(Choice, NamesTheLimitThatWasHit) {
  const auto refusal = [](size_t hosts, Capacity capacity) {
    Fleet fleet = make_fleet(hosts, 1, capacity);
    const Start start{{.memory_mib = 100, .mips = 100}};
    for (uint64_t guest = 1; const auto seats = choose_seats(fleet, start); ++guest) {
      fleet.put({guest}, {start.demand, *seats});
    }
    return explain(fleet, start);
  };
  EXPECT_THAT(refusal(2, {.slots = 9}), HasSubstr("3 hosts up and not draining, and has 2"));
  EXPECT_THAT(refusal(9, {.slots = 1}), HasSubstr("free slot"));
  EXPECT_THAT(refusal(9, {.slots = 9, .memory_mib = 150}), HasSubstr("--memory-mib"));
  EXPECT_THAT(refusal(9, {.slots = 9, .mips = 150}), HasSubstr("--mips"));
  EXPECT_THAT(refusal(9, {.slots = 9}), HasSubstr("share at most one host"));
}

// Against trying everything with the referee, on fleets that were filled at random.
TEST(Choice, FindsHostsWheneverThereAreAny) {
  constexpr uint64_t kTrial = 1000;
  std::mt19937 random(1);
  size_t refused = 0, stranded = 0;
  for (int round = 0; round < 150; ++round) {
    const Place hosts = 5 + random() % 7;
    Fleet fleet = make_fleet(hosts, 1 + random() % 4, {.slots = 2 + uint32_t(random() % 3)});
    plan::Referee referee;
    for (const Fleet::Host& host : fleet.hosts()) {
      referee.add_host(host.id.value, host.capacity->machine, host.capacity->slots);
    }
    const auto allowed = [&](uint64_t guest, std::vector<Place> seats, std::string learner = {}) {
      std::vector<std::string> names;
      for (const Place seat : seats) names.push_back(std::to_string(seat));
      return referee.place(guest, names, learner).has_value();
    };
    const auto triple = [&](Place n) -> std::vector<Place> {
      return {n % hosts, n / hosts % hosts, n / hosts / hosts % hosts};
    };
    for (uint64_t guest = 1; guest < 40; ++guest) {
      const std::vector<Place> seats = triple(random());
      allowed(guest, seats) ? fleet.put({guest}, {.seats = seats}) : referee.remove(guest);
    }

    bool exists = false;
    for (Place n = 0; n < hosts * hosts * hosts && !exists; ++n)
      exists = allowed(kTrial, triple(n));
    const auto chosen = choose_seats(fleet, {});
    ASSERT_EQ(chosen.has_value(), exists);
    ASSERT_EQ(can_start(fleet, {}), exists);
    ASSERT_TRUE(!chosen || allowed(kTrial, *chosen));
    referee.remove(kTrial);
    refused += !exists;

    for (const auto& [guest, footprint] : fleet.guests()) {
      const std::vector<Place>& seats = footprint.seats;
      std::set<Place> possible;
      for (Place place = 0; place < hosts; ++place) {
        if (allowed(guest.value, seats, std::to_string(place)) &&
            allowed(guest.value, {place, seats[1], seats[2]})) {
          possible.insert(place);
        }
      }
      allowed(guest.value, seats);
      const auto learner = choose_learner(fleet, {guest, seats[0]});
      ASSERT_TRUE(learner ? possible.contains(*learner) : possible.empty());
      stranded += !learner;
    }
  }
  EXPECT_GT(refused, 10u);
  EXPECT_LT(refused, 140u);
  EXPECT_GT(stranded, 10u);
}

TEST(Room, MovesAReplicaWhenTheLastFreeSlotsAreOnOneHost) {
  Fleet fleet = make_fleet(6, 1, {.slots = 1});
  const Place roomy = fleet.place_of({"roomy"});
  fleet.set_host(roomy, {{"0", 3}}, true);
  fleet.put({1}, {.seats = {0, 1, 2}});
  fleet.put({2}, {.seats = {3, 4, 5}});
  ASSERT_FALSE(can_start(fleet, {}));

  const std::vector<Move> moves = make_room(
      fleet, Start{}, [](GuestId) { return true; }, 1);
  ASSERT_EQ(moves.size(), 2u);
  EXPECT_FALSE(can_start(fleet, {}));
  for (const Move& move : moves) apply(fleet, move);
  EXPECT_THAT(*choose_seats(fleet, {}), UnorderedElementsAre(roomy, moves[0].from, moves[1].from));
}

TEST(ReservedHosts, StayPartnersBesideThoseOfOtherGuests) {
  Fleet fleet;
  for (int number = 0; number < 5; ++number) {
    const std::string id = std::to_string(number);
    fleet.set_host(fleet.place_of({id}), Capacity{.machine = id, .slots = 4}, true);
  }
  fleet.put(GuestId{1}, {.seats = {2, 3, 4}});
  fleet.set_reserved({0, 1, 2}, {}, true);
  for (const Place other : {0, 1, 3, 4}) EXPECT_TRUE(fleet.are_partners(2, other)) << other;
  fleet.set_reserved({0, 1, 2}, {}, false);
  for (const Place other : {0, 1, 3, 4}) EXPECT_EQ(fleet.are_partners(2, other), other > 2);
}

}  // namespace
}  // namespace tercet::placement
