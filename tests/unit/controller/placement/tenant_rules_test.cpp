#include "controller/placement/tenant_rules.h"

#include <gmock/gmock.h>

#include <random>

#include "controller/placement/separator.h"

namespace tercet::placement {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Guest 1 is ann's, on hosts 0, 1 and 2. Only the hosts that a test opens can be chosen.
class TenantRules : public testing::Test {
 protected:
  TenantRules() {
    for (Place place = 0; place < 70; ++place) {
      fleet.set_host(fleet.place_of({std::to_string(place)}), {{std::to_string(place), 12}}, false);
    }
    add("ann", {0, 1, 2});
  }

  GuestId add(const std::string& tenant, std::vector<Place> seats, std::string gateway = {}) {
    const GuestId id{fleet.guests().size() + 1};
    if (gateway.empty()) gateway = "of " + tenant;
    fleet.put(id, {.seats = std::move(seats), .tenant = tenant, .gateway{gateway}});
    return id;
  }
  void open(const std::vector<Place>& places) {
    for (const Place place : places) fleet.set_host(place, fleet.host(place).capacity, true);
  }
  // So that it is not chosen for being the emptiest.
  void open_a_busy_host(Place place) {
    add("", {place, 60, 61});
    add("", {place, 62, 63});
    open({place});
  }
  std::optional<Place> learner() { return choose_learner(fleet, {{1}, 2}); }
  std::optional<Move> separate() {
    std::optional<Move> move;
    for (int call = 0; call < 3 && !move; ++call) {
      move = separator.next_move(fleet, [](const Move&) { return true; });
    }
    return move;
  }

  Fleet fleet;
  Separator separator;
};

TEST_F(TenantRules, ALearnerKeepsOffAHostOfItsOwnTenantUnlessThereIsNoOther) {
  add("ann", {3, 4, 5});
  open({3});
  EXPECT_EQ(learner(), 3u);
  open_a_busy_host(9);
  EXPECT_EQ(learner(), 9u);
}

TEST_F(TenantRules, ALearnerDoesNotGiveItsTenantASecondHostOfANeighbour) {
  add("ann", {3, 4, 5});
  add("bob", {3, 6, 7});
  open({6});
  open_a_busy_host(9);
  EXPECT_EQ(learner(), 9u);
}

TEST_F(TenantRules, ALearnerDoesNotGiveANeighboursTenantASecondHostOfItsGuest) {
  add("bob", {0, 3, 4});
  add("bob", {5, 6, 7});
  open({5});
  open_a_busy_host(9);
  EXPECT_EQ(learner(), 9u);
}

TEST_F(TenantRules, ALearnerKeepsOffAHostWhereAnotherTenantHasItsGateway) {
  add("bob", {3, 4, 5}, "of ann");
  open({3});
  open_a_busy_host(9);
  EXPECT_EQ(learner(), 9u);
}

TEST_F(TenantRules, TheOperatorsGuestsAreProtectedButNobodyIsProtectedFromThem) {
  const GuestId first = add("", {0, 3, 4});
  add("", {1, 3, 5});
  EXPECT_THAT(find_yields(fleet, {1}).covered_by, IsEmpty());
  EXPECT_THAT(find_yields(fleet, first).meets_own_on, IsEmpty());
  EXPECT_THAT(find_yields(fleet, first).shares_gateway_on, IsEmpty());
  add("ann", {4, 6, 7}, "of ");
  EXPECT_THAT(find_yields(fleet, first).covered_by, ElementsAre("ann"));
  EXPECT_THAT(find_yields(fleet, first).shares_gateway_on, ElementsAre(4));
}

TEST_F(TenantRules, ALearnerCountsButNotTogetherWithTheSeatThatItReplaces) {
  add("bob", {2, 3, 4});
  add("bob", {5, 6, 7});
  fleet.put({1}, {.seats = {0, 1, 2}, .learner = 5, .tenant = "ann", .leaving = 2});
  EXPECT_THAT(find_yields(fleet, {1}).covered_by, IsEmpty());
  fleet.put({1}, {.seats = {0, 1, 2}, .learner = 5, .tenant = "ann", .leaving = 1});
  EXPECT_THAT(find_yields(fleet, {1}).covered_by, ElementsAre("bob"));
}

TEST_F(TenantRules, ASeatIsMovedOnlyToWhereItBreaksNoRuleAndTakesNobodysLastSpare) {
  add("ann", {2, 3, 4});
  add("ann", {5, 6, 7});
  open({2, 5});
  EXPECT_FALSE(separate());
  fleet.set_host(5, fleet.host(5).capacity, false);
  open({8});
  EXPECT_FALSE(separate());
  open({9});
  const Move move = separate().value();
  EXPECT_EQ(move.from, 2u);
  apply(fleet, move);
  EXPECT_THAT(find_yields(fleet, {1}).meets_own_on, IsEmpty());
  EXPECT_FALSE(separate());
}

TEST_F(TenantRules, SeparationComesToAnEndInAClusterThatIsTooSmall) {
  std::mt19937_64 random(1);
  for (Place place = 0; place < fleet.hosts().size(); ++place) open({place});
  while (fleet.guests().size() < 80) {
    add(std::to_string(random() % 12), choose_seats(fleet, {}).value());
  }
  size_t moves = 0;
  for (int quiet_calls = 0; quiet_calls < 70; ++quiet_calls) {
    const auto move = separator.next_move(fleet, [](const Move&) { return true; });
    if (!move) continue;
    apply(fleet, *move);
    quiet_calls = 0;
    ASSERT_LT(++moves, 240u);
  }
  EXPECT_GT(moves, 0u);
}

}  // namespace
}  // namespace tercet::placement
