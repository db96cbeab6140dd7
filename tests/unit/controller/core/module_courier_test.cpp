#include "cluster/records/keys.h"
#include "common/base/hash.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class ModulesOnHosts : public Stage {
 protected:
  // As a real host's listener does, after the hello.
  void listen_as(const std::string& id, Network::OnAccept serve = nullptr) {
    if (!serve)
      serve = [this, id](auto link) {
        hosts.at(id).agent->modules().server().serve(std::move(link));
      };
    const auto accept = [this, serve](std::unique_ptr<Link> link) {
      std::unique_ptr<Link>& held = links.emplace_back(std::move(link));
      held->start(
          {[&held, serve](const SharedBytes&) { Network::OnAccept{serve}(std::move(held)); },
           [] {}});
    };
    listeners.push_back(hosts.at(id).process.network.listen(id + ":1", accept).value());
  }

  bool holds(const std::string& id) { return hosts.at(id).modules.contains(hash); }
  bool fetches_within(const std::string& id, Duration patience) {
    Bytes fetched;
    const Lifetime asker;
    const auto take = [&](const SharedBytes& got) { fetched = got.view(); };
    hosts.at(id).agent->modules().fetcher().fetch(hash, asker.guard(take), asker.observe());
    return eventually([&] { return !fetched.empty(); }, patience) && fetched == wasm;
  }

  const Bytes wasm = world.random.bytes(6 * cluster::kChunkSize);
  const std::string hash = to_hex(sha256(wasm));
  const std::vector<HostId> first_three{{"h1"}, {"h2"}, {"h3"}};
  std::list<std::unique_ptr<Link>> links;
  std::vector<std::unique_ptr<Listener>> listeners;
};

TEST_F(ModulesOnHosts, EtcdNamesOneOnlyOnceTwoSeatsHaveStoredItAndNeverHoldsIt) {
  start_cluster(3);
  hosts.at("h2").disk_hangs = hosts.at("h3").disk_hangs = true;
  EXPECT_THAT(deploy("shop", {}, wasm).error().message,
              testing::HasSubstr("h2 and h3 did not store"));
  EXPECT_EQ(count_keys(cluster::keys::kGuests), 0u);
  EXPECT_TRUE(may_drop("h1", hash, 5s));

  hosts.at("h2").disk_hangs = false;
  ASSERT_TRUE(deploy("shop", {}, wasm));
  EXPECT_TRUE(holds("h1") && holds("h2"));
  EXPECT_EQ(count_keys(cluster::keys::kFormat3Modules), 0u);
}

TEST_F(ModulesOnHosts, ACrowdOfUploadsGoesOutAFewAtATimeAndHungHostsHoldUpNoOthersForLong) {
  constexpr int kGuests = 8;
  start_cluster(3 * kGuests);
  int deployed = 0;
  for (int guest = 0; guest < kGuests; ++guest) {
    std::vector<HostId> seats;
    for (int seat = 1; seat <= 3; ++seat) {
      seats.push_back({fmt::format("h{}", 3 * guest + seat)});
      hosts.at(seats.back().value).disk_hangs = guest < 3;
    }
    leader().deploy({{.name = fmt::format("shop{}", guest)}, world.random.bytes(1 << 20), seats},
                    [&](const Outcome<GuestStatus>& outcome) { deployed += outcome.has_value(); });
    if (guest == 2) wait(100ms);
  }
  wait(300ms);
  for (const auto& [id, host] : hosts) EXPECT_TRUE(host.modules.empty()) << id;
  EXPECT_TRUE(eventually([&] { return deployed == kGuests - 3; }, 2s));

  for (auto& [id, host] : hosts) host.disk_hangs = false;
  EXPECT_TRUE(eventually([&] { return deployed == kGuests; }));
}

TEST_F(ModulesOnHosts, AHostWithNoSeatKeepsItsCopyForAGuestThatIsStartingUnderANewLeader) {
  start_cluster(3, 1);
  gateways.at("g1").unreachable = {"h3", "h4"};
  leader().deploy({{.name = "shop"}, wasm, first_three}, [](const auto&) {});
  ASSERT_TRUE(eventually([&] { return count_keys(cluster::keys::kGuests) == 1; }));
  kill(leader_id());
  start_host("h4", /*slots=*/0);
  hosts.at("h4").modules[hash] = SharedBytes(wasm);
  listen_as("h4");
  EXPECT_FALSE(may_drop("h4", hash, 60s));
  EXPECT_TRUE(fetches_within("h1", 1s));

  gateways.at("g1").unreachable.clear();
  EXPECT_TRUE(may_drop("h4", hash, 30s));
  EXPECT_FALSE(may_drop("h1", hash, 30s));
}

TEST_F(ModulesOnHosts, ALeaderThatWakesAfterItsSuccessorHasDiedHasNoCopyDeleted) {
  start_cluster(3, 1);
  ASSERT_TRUE(deploy("original", first_three, wasm));
  ASSERT_TRUE(stop("original"));
  const std::string first = leader_id(), second = first == "c1" ? "c2" : "c1";
  Controller& successor = *controllers.at(second).controller;
  controllers.at(first).process.loop.pause_for(10s);
  const sim::Instant wakes_at = world.scheduler.now() + 10s;
  ASSERT_TRUE(eventually([&] { return successor.leads(); }));
  // No host hears of the guest, and the first leader hears of neither it nor its own fall.
  for (const std::string id : {"h1", "h2", "h3"}) cut_from_etcd(id);
  cut_from_etcd(first);
  wait(wakes_at - world.scheduler.now() - 100ms);
  successor.deploy({{.name = "shop"}, wasm, first_three}, [](const auto&) {});
  ASSERT_TRUE(eventually([&] { return count_keys(cluster::keys::kGuests) == 1; }));
  kill(second);
  EXPECT_FALSE(may_drop("h1", hash, 5s));
}

TEST_F(ModulesOnHosts, ALearnerDoesNotBeginWithTheFrozenHostThatItReplaces) {
  start_cluster(4);
  ASSERT_TRUE(deploy("shop", first_three, wasm));
  wait(5s);
  for (const HostId& host : first_three) listen_as(host.value);
  swaps_held = true;
  hosts.at("h1").process.loop.pause_for(10s);
  wait(800ms);
  hosts.at("h1").slow = true;
  ASSERT_TRUE(eventually([&] { return !hosts.at("h4").configs.empty(); }));
  EXPECT_TRUE(fetches_within("h4", 200ms));
}

TEST_F(ModulesOnHosts, ASilentSeatAndALyingSeatCostLessThanHalfASecond) {
  start_cluster(4);
  ASSERT_TRUE(deploy("shop", first_three, wasm));
  wait(5s);
  listen_as("h1", [this](std::unique_ptr<Link> link) {
    links.emplace_back(std::move(link))->start({[](const SharedBytes&) {}, [] {}});
  });
  hosts.at("h2").modules[hash] = SharedBytes(Bytes(wasm.size(), 'x'));
  listen_as("h2");
  listen_as("h3");
  EXPECT_FALSE(fetches_within("h4", 2s)) << "It has no replica, so it is told of no source.";

  swaps_held = true;
  ASSERT_TRUE(ask([&](auto done) { leader().drain({"h1"}, true, done); }));
  ASSERT_TRUE(eventually([&] { return !hosts.at("h4").configs.empty(); }));
  EXPECT_TRUE(fetches_within("h4", 500ms));
}

}  // namespace
}  // namespace tercet::controller
