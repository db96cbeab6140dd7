#include "platform/loop/resolver.h"

#include <gmock/gmock.h>
#include <netdb.h>

#include "sim/fakes/world.h"

namespace tercet::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

NameAnswer at(const std::string& numbers) { return {resolve_numbers({numbers, 0})}; }
NameAnswer timed_out() { return {fail("timed out")}; }
NameAnswer denial() { return {fail("no such name"), true}; }

// Each name server is silent until the test answers for it.
class ResolverTest : public testing::Test {
 protected:
  ~ResolverTest() override { process.loop.stop(); }

  Resolver::Done note() {
    return [this](const Endpoints& found) {
      if (!found) return told.push_back(found.error().message);
      char host[NI_MAXHOST], port[NI_MAXSERV];
      getnameinfo(found->front().get(), found->front().size, host, sizeof host, port, sizeof port,
                  NI_NUMERICHOST | NI_NUMERICSERV);
      told.push_back(fmt::format("{} {}", host, port));
    };
  }
  void resolve(Priority priority = Priority::kUrgent, uint16_t port = 7) {
    resolver.resolve({"node", port}, priority, note());
  }
  void answer(int first, NameAnswer answer, const std::string& host = "node") {
    ASSERT_TRUE(asked.contains({host, first}));
    asked.extract({host, first}).mapped()(std::move(answer));
  }
  void learn(const std::string& numbers) {
    resolve();
    answer(0, at(numbers));
    told.clear();
  }
  void wait(Duration duration) { world.scheduler.run_for(duration + 1ms); }

  sim::World world;
  sim::Process process{world, "g"};
  std::map<std::pair<std::string, int>, std::function<void(NameAnswer)>> asked;
  std::vector<std::string> told;
  Resolver resolver{process.loop, [this](const HostPort& where, int first, auto done) {
                      EXPECT_TRUE(asked.try_emplace({where.host, first}, std::move(done)).second);
                    }};
};

TEST_F(ResolverTest, APromptServerIsAskedAloneAndItsAnswerOutranksTheLast) {
  learn("127.0.0.1");
  resolve(Priority::kUrgent, 7);
  resolve(Priority::kOrdinary, 8);
  answer(0, at("::1"));
  wait(10s);
  EXPECT_THAT(told, ElementsAre("::1 7", "::1 8"));
  EXPECT_THAT(asked, IsEmpty());
}

TEST_F(ResolverTest, ANewNameDoesNotWaitForASilentServer) {
  resolve();
  wait(Resolver::kBetweenServers);
  answer(1, at("127.0.0.2"));
  EXPECT_THAT(told, ElementsAre("127.0.0.2 7"));

  // The first thread is still held, so the name takes no more.
  resolve(Priority::kUrgent, 8);
  wait(0s);
  EXPECT_THAT(told, ElementsAre("127.0.0.2 7", "127.0.0.2 8"));
  wait(5s);
  answer(0, timed_out());
  EXPECT_THAT(asked, IsEmpty());
}

TEST_F(ResolverTest, ALaterServerCannotDenyAName) {
  resolve();
  wait(10s);
  answer(1, denial());
  answer(2, timed_out());
  EXPECT_THAT(told, IsEmpty());
  answer(0, at("127.0.0.1"));
  EXPECT_THAT(told, ElementsAre("127.0.0.1 7"));
}

TEST_F(ResolverTest, ANodeKeepsItsLastAddressWhileAllServersAreSilentOrFail) {
  learn("127.0.0.1");
  wait(1000h);
  resolve(Priority::kUrgent, 8);
  wait(Resolver::kPatience);
  EXPECT_THAT(told, ElementsAre("127.0.0.1 8"));
  for (const int first : {0, 1, 2}) answer(first, timed_out());
  resolve(Priority::kUrgent, 9);
  answer(0, timed_out());
  EXPECT_THAT(told, ElementsAre("127.0.0.1 8", "127.0.0.1 9"));
}

TEST_F(ResolverTest, APartnerKeepsItsLastAddressOnlyForAWhile) {
  learn("127.0.0.1");
  for (int round = 0; round < 2; ++round) {
    resolve(Priority::kOrdinary);
    answer(0, timed_out());
    wait(Resolver::kOldestAnswer);
  }
  EXPECT_THAT(told, ElementsAre("127.0.0.1 7", "timed out"));
}

TEST_F(ResolverTest, ANameThatIsDeniedLosesItsLastAddress) {
  learn("127.0.0.1");
  for (const NameAnswer& failure : {denial(), timed_out()}) {
    resolve();
    answer(0, failure);
  }
  EXPECT_THAT(told, ElementsAre("no such name", "timed out"));
}

TEST_F(ResolverTest, ATenantsNameIsNotRemembered) {
  resolver.look_up({"node", 7}, note());
  answer(0, at("127.0.0.1"));
  resolve();
  answer(0, timed_out());
  EXPECT_THAT(told, ElementsAre("127.0.0.1 7", "timed out"));
}

TEST_F(ResolverTest, TenantsSilentNamesTakeFewMoreThreadsAndNoneOfANodes) {
  constexpr size_t kNames = 400;
  for (int round = 0; round < 2; ++round) {
    for (size_t name = 0; name < kNames; ++name)
      resolver.look_up({std::to_string(name), 7}, note());
    wait(1s);
    EXPECT_EQ(asked.size(), kNames + Resolver::kSpareThreads);
    resolve();
    wait(Resolver::kBetweenServers);
    answer(1, at("127.0.0.1"));
    EXPECT_EQ(told.back(), "127.0.0.1 7");
    while (!asked.empty()) asked.extract(asked.begin()).mapped()(timed_out());
  }
  EXPECT_EQ(told.size(), 2 * (kNames + 1));
}

}  // namespace
}  // namespace tercet::net
