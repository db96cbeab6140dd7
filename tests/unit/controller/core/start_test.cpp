#include "cluster/records/keys.h"
#include "common/base/hash.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;
using Starting = Stage;

// After a cold start, a controller's own record is one of hundreds that wait for etcd.
TEST_F(Starting, ALeaderListsItselfThoughEtcdHasNoRecordOfIt) {
  start_cluster(3, 1, 1);
  const Store::Item record = world.etcd.list(cluster::keys::kControllers).items.at(0);
  world.etcd.commit({{}, {{record.key, std::nullopt}}});
  EXPECT_FALSE(eventually([&] { return leader().status()->controllers.empty(); }, 2s));
  EXPECT_TRUE(leader().status()->controllers.at(0).leader);
}

TEST_F(Starting, AHostHearsOnlyOfItsOwnGuests) {
  start_cluster(4);
  const GuestStatus guest = deploy("shop", {{"h1"}, {"h2"}, {"h3"}}).value();
  EXPECT_EQ(guest.state, GuestState::kServing);
  EXPECT_TRUE(hosts.at("h1").hosts(guest.spec.id));
  EXPECT_EQ(hosts.at("h4").updates, 1u);
}

TEST_F(Starting, EveryGatewayKnowsTheOwner) {
  start_cluster(3);
  ASSERT_EQ(deploy("shop")->assignment.gateway.value, "g1");
  EXPECT_TRUE(gateways.at("g1").agent->find("shop").local);
  EXPECT_EQ(gateways.at("g2").agent->find("shop").owner_relay, "g1:2");
  EXPECT_EQ(gateways.at("g2").agent->find("other").spec, nullptr);
}

TEST_F(Starting, AGuestsGatewayKeepsOffTheMachinesOfItsSeats) {
  machine_of["g1"] = "h1";
  start_cluster(9);
  EXPECT_EQ(deploy("a", {{"h1"}, {"h2"}, {"h3"}})->assignment.gateway.value, "g2");
  EXPECT_EQ(deploy("b", {{"h1"}, {"h4"}, {"h5"}})->assignment.gateway.value, "g2");
  EXPECT_EQ(deploy("c", {{"h2"}, {"h4"}, {"h6"}})->assignment.gateway.value, "g1");
}

TEST_F(Starting, ConcurrentStartsFillTheClusterAndTheRestAreRefused) {
  start_cluster(9);
  std::vector<Outcome<GuestStatus>> outcomes;
  for (int n = 0; n < 15; ++n) {
    leader().deploy({{.name = fmt::format("guest{}", n)}, "module"},
                    [&](Outcome<GuestStatus> outcome) { outcomes.push_back(outcome); });
  }
  ASSERT_TRUE(eventually([&] { return outcomes.size() == 15; }));
  std::erase_if(outcomes, [](const auto& outcome) { return outcome.has_value(); });
  ASSERT_EQ(outcomes.size(), 3u);
  EXPECT_EQ(outcomes[0].error().kind, Refusal::Kind::kNoRoom);
  EXPECT_THAT(outcomes[0].error().message, HasSubstr("share at most one host"));
}

TEST_F(Starting, RefusesBadRequests) {
  start_cluster(5);
  ASSERT_TRUE(deploy("shop", {{"h1"}, {"h2"}, {"h3"}}));
  EXPECT_EQ(deploy("shop").error().kind, Refusal::Kind::kConflict);
  EXPECT_EQ(deploy("../pulse").error().kind, Refusal::Kind::kInvalid);
  EXPECT_EQ(deploy("b", {{"h1"}, {"h4"}, {"h9"}}).error().kind, Refusal::Kind::kInvalid);
  EXPECT_EQ(deploy("b", {{"h1"}, {"h2"}, {"h4"}}).error().kind, Refusal::Kind::kNoRoom);
  EXPECT_EQ(ask([&](auto done) { leader().stop("shop", "stranger", done); }).error().kind,
            Refusal::Kind::kNotFound);
}

TEST_F(Starting, AStopAtAnyMomentOfAStartLeavesNothingBehind) {
  start_cluster(3);
  for (Duration delay = 0ms; delay < 40ms; delay += 2ms) {
    bool answered = false;
    leader().deploy({{.name = "shop"}, std::to_string(delay.count())},
                    [&](const auto&) { answered = true; });
    wait(delay);
    ASSERT_TRUE(stop("shop"));
    ASSERT_TRUE(eventually([&] { return answered; }));
  }
  wait(30s);
  for (const std::string& prefix :
       {cluster::keys::kGuests, cluster::keys::kSpecs, cluster::keys::kReplicaConfigs}) {
    EXPECT_EQ(count_keys(prefix), 0u) << prefix;
  }
}

TEST_F(Starting, ANewGuestOfAnOldNameIsAnother) {
  start_cluster(3);
  const GuestSpec first = deploy("shop")->spec;
  ASSERT_TRUE(stop("shop"));
  kill(leader_id());
  const GuestSpec second = deploy("shop")->spec;
  EXPECT_GT(second.id, first.id);
  EXPECT_NE(second.seed, first.seed);
}

// A host may find an upgrade in its guest's log before etcd has told it of that.
TEST_F(Starting, AHostSeeksAModuleThatItHasNotHeardOfForAsLongAsItIsAskedTo) {
  start_cluster(3);
  std::vector<Bytes> fetched;
  const auto take = [&](const SharedBytes& wasm) { fetched.emplace_back(wasm.view()); };
  const Lifetime asker;
  hosts.at("h1").agent->modules().fetcher().fetch(to_hex(sha256("wanted")), take, asker.observe());
  hosts.at("h1").agent->modules().fetcher().fetch(to_hex(sha256("given up")), take,
                                                  Lifetime().observe());
  wait(1s);
  for (const Bytes wasm : {"wanted", "given up"}) {
    hosts.at("h1").agent->modules().fetcher().supply(to_hex(sha256(wasm)), wasm);
  }
  wait(1s);
  EXPECT_EQ(fetched, std::vector<Bytes>{"wanted"});
}

TEST_F(Starting, ASeatThatNeverAnswersIsGivenToAnotherHost) {
  start_cluster(4, 1);
  gateways.at("g1").unreachable = {"h1"};
  EXPECT_EQ(deploy("shop", {{"h1"}, {"h2"}, {"h3"}})->assignment.epoch.value, 2u);
  EXPECT_TRUE(sits_on("shop", "h4"));
}

// h2 and h3 already share a guest with h1, and h6 is on the machine of h5.
TEST_F(Starting, RoomIsMadeForASeatThatNoOtherHostMayTake) {
  machine_of = {{"h5", "shared"}, {"h6", "shared"}};
  start_cluster(6, 1);
  ASSERT_TRUE(deploy("old", {{"h1"}, {"h2"}, {"h3"}}));
  gateways.at("g1").unreachable = {"h4"};
  ASSERT_TRUE(deploy("shop", {{"h1"}, {"h4"}, {"h5"}}));
  EXPECT_FALSE(sits_on("shop", "h4"));
}

TEST_F(Starting, MovesReplicasToMakeRoom) {
  start_cluster(6, 1, 1, 1);
  ASSERT_TRUE(deploy("a") && deploy("b"));
  start_host("roomy", 3);
  ASSERT_TRUE(eventually([&] { return hosts.at("roomy").agent->ready(); }));
  ASSERT_TRUE(deploy("c"));
  EXPECT_EQ(learners_added, 2u);
}

TEST_F(Starting, ATokenWorksOnEveryControllerUntilItIsRevoked) {
  start_cluster(0);
  const auto known = [&](const std::string& id) {
    return controllers.at(id).controller->tenant_of("abc") == "acme";
  };
  ASSERT_TRUE(ask([&](auto done) { leader().set_token("acme", {.hash = "abc"}, done); }));
  EXPECT_TRUE(eventually([&] { return known("c1") && known("c2"); }));
  ASSERT_TRUE(ask([&](auto done) { leader().set_token("acme", {}, done); }));
  EXPECT_TRUE(eventually([&] { return !known("c1") && !known("c2"); }));
}

TEST(Records, AnotherFormatIsAClearError) {
  const auto parse = [](int format) {
    return cluster::parse_record<cluster::PulseRecord>(fmt::format(R"({{"format": {}}})", format));
  };
  int taken = 0;
  for (int format = 1; format < 100; ++format) {
    const auto record = parse(format);
    taken += record || record.error().message.find(fmt::format("format {}", format)) == Bytes::npos;
  }
  EXPECT_EQ(taken, 1) << "every format but ours, older or newer, is refused by its number";
}

}  // namespace
}  // namespace tercet::controller
