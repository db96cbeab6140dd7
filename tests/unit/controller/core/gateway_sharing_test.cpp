#include <algorithm>

#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

class Sharing : public Stage {
 protected:
  void start_with(int gateway_count, int guests) {
    start_cluster(60, gateway_count);
    for (int n = 0; n < guests; ++n) ASSERT_TRUE(deploy(name_of(n)));
    wait(6s);
  }
  static std::string name_of(int guest) { return fmt::format("guest{}", guest); }
  void stop_on(const std::string& gateway, int guests) {
    for (int n = 0; guests > 0; ++n) {
      if (record(name_of(n)).assignment.gateway.value != gateway) continue;
      ASSERT_TRUE(stop(name_of(n)));
      --guests;
    }
  }

  // Of the gateways that run.
  std::vector<size_t> counts() const {
    std::vector<size_t> all;
    for (const auto& [id, gateway] : gateways) all.push_back(gateway.guests.size());
    return all;
  }
  std::vector<GatewayId> owners(int guests) {
    std::vector<GatewayId> all;
    for (int n = 0; n < guests; ++n) all.push_back(record(name_of(n)).assignment.gateway);
    return all;
  }
  size_t moves() const {
    size_t all = 0;
    for (const auto& [id, gateway] : gateways) all += gateway.quiesced.size();
    return all;
  }
  // Of every gateway and controller.
  void cut_power() {
    while (!gateways.empty()) kill(std::string(gateways.begin()->first));
    while (!controllers.empty()) kill(std::string(controllers.begin()->first));
  }
};

TEST_F(Sharing, TheFirstGatewayToReturnGetsNoMoreThanTwiceItsShareAndThenAllAreEven) {
  start_with(8, 160);
  cut_power();
  start_controller("c1");
  size_t most = 0;
  const auto watch = [&] {
    most = std::max(most, std::ranges::max(counts()));
    return false;
  };
  for (int n = 1; n <= 8; ++n) {
    start_gateway(fmt::format("g{}", n));
    eventually(watch, n == 1 ? 3s : 200ms);
  }
  eventually(watch, 20s);
  EXPECT_EQ(most, 40u);
  EXPECT_THAT(counts(), Each(20u));
}

TEST_F(Sharing, AGatewayThatHasRegisteredButNotYetCalledKeepsItsGuests) {
  start_with(4, 40);
  const std::vector<GatewayId> owners_before = owners(40);
  const std::vector<size_t> counts_before = counts();
  ASSERT_THAT(counts_before, Each(AllOf(Ge(9u), Le(11u))));  // "Within a tenth."
  cut_power();
  world.fabric.cut("g4", "c1");
  for (const char* id : {"g1", "g2", "g3", "g4"}) start_gateway(id);
  wait(100ms);
  start_controller("c1");
  leader();
  wait(100ms);
  world.fabric.mend("g4", "c1");
  wait(1s);
  EXPECT_EQ(counts(), counts_before);
  EXPECT_EQ(owners(40), owners_before);
}

TEST_F(Sharing, GatewaysThatReturnTogetherGetTheirOwnGuestsHoweverUneven) {
  start_with(1, 10);
  cut_power();
  for (const char* id : {"g1", "g2"}) start_gateway(id);
  wait(100ms);
  start_controller("c1");
  leader();
  wait(1s);
  EXPECT_THAT(counts(), ElementsAre(10u, 0u));
}

TEST_F(Sharing, NoGuestWaitsForLongForGatewaysThatDoNotReturn) {
  start_with(8, 160);
  cut_power();
  start_controller("c1");
  start_gateway("g1");
  EXPECT_TRUE(eventually([&] { return counts().front() == 160; }, 7s));
}

TEST_F(Sharing, AGatewayThatStaysUpTakesAllGuestsAtOnce) {
  start_with(4, 80);
  for (const char* id : {"g2", "g3", "g4"}) kill(id);
  EXPECT_TRUE(eventually([&] { return counts().front() == 80; }, 200ms));
}

TEST_F(Sharing, AGatewayThatHasJustRestartedTakesAllGuestsAtOnceToo) {
  start_with(4, 80);
  kill("g1");
  wait(2s);
  start_gateway("g1");
  wait(200ms);
  for (const char* id : {"g2", "g3", "g4"}) kill(id);
  EXPECT_TRUE(eventually([&] { return counts().front() == 80; }, 200ms));
}

TEST_F(Sharing, AGatewayThatComesJustAfterTheOthersHaveDiedTakesAllGuestsAtOnce) {
  start_with(4, 80);
  for (const char* id : {"g1", "g2", "g3", "g4"}) kill(id);
  wait(500ms);
  start_gateway("g1");
  EXPECT_TRUE(eventually([&] { return counts().front() == 80; }, 500ms));
}

TEST_F(Sharing, ANewGatewayGetsItsShareGentlyAndWithTheFewestMoves) {
  start_with(2, 90);
  start_gateway("g3");
  ASSERT_TRUE(eventually([&] { return moves() > 0; }));
  wait(1s);
  EXPECT_LE(moves(), 21u);
  wait(30s);
  EXPECT_THAT(counts(), Each(30u));
  EXPECT_EQ(moves(), 30u);
}

TEST_F(Sharing, AGatewayThatKeepsFailingIsGivenNobody) {
  start_with(1, 10);
  for (int round = 0; round < 10; ++round) {
    start_gateway("g2");
    wait(3s);
    kill("g2");
  }
  EXPECT_EQ(moves(), 0u);
}

TEST_F(Sharing, ANewLeaderLeavesGatewaysThatAreSomewhatUneven) {
  start_with(2, 20);
  stop_on("g2", 4);
  ASSERT_GT(counts().front(), counts().back() + 1);
  kill(leader_id());
  wait(20s);
  EXPECT_EQ(moves(), 0u);
}

TEST_F(Sharing, GatewaysThatCameBeforeAnyGuestAreOwedNone) {
  start_cluster(60);
  for (int n = 0; n < 12; ++n) ASSERT_TRUE(deploy(name_of(n)));
  stop_on("g2", 4);
  wait(20s);
  EXPECT_EQ(moves(), 0u);
}

TEST_F(Sharing, AGuestThatIsPausedMovesOnlyOnceItServes) {
  start_cluster(6, 1);
  ASSERT_TRUE(deploy("a", {{"h1"}, {"h2"}, {"h3"}}) && deploy("b", {{"h4"}, {"h5"}, {"h6"}}));
  swaps_held = true;
  kill("h1");
  kill("h4");
  start_gateway("g2");
  wait(20s);
  EXPECT_EQ(moves(), 0u);

  start_host("h1");
  wait(20s);
  EXPECT_EQ(moves(), 1u);
  start_host("h4");
  wait(20s);
  EXPECT_EQ(moves(), 1u);
  EXPECT_EQ(record("a").assignment.gateway.value, "g2");
}

TEST_F(Sharing, GuestsWhoseGatewayWasChosenStayThereAndComeBackToIt) {
  start_with(1, 2);
  for (const int n : {0, 1}) {
    ASSERT_TRUE(ask<GuestStatus>([&](auto done) { leader().move(name_of(n), {"g1"}, done); }));
  }
  ASSERT_TRUE(ask<GuestStatus>([&](auto done) {
    leader().deploy({.spec = {.name = "placed"}, .wasm = "module", .gateway = GatewayId{"g1"}},
                    done);
  }));
  start_gateway("g2");
  wait(20s);
  EXPECT_THAT(counts(), ElementsAre(3u, 0u));

  kill("g1");
  wait(1s);
  kill(leader_id());
  start_gateway("g1");
  wait(20s);
  EXPECT_THAT(counts(), ElementsAre(3u, 0u));
}

}  // namespace
}  // namespace tercet::controller
