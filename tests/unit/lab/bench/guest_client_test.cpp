#include "lab/load/guest_client.h"

#include <deque>

#include "platform/http/http2_pool.h"
#include "platform/http/server.h"
#include "platform/net/acceptor.h"
#include "support/loop_test.h"

namespace tercet::load {
namespace {

using GuestClientTest = test::LoopTest;

TEST_F(GuestClientTest, AGatewayThatIsSlowToShakeHandsIsNotSentAHandshakeForEachRequest) {
  std::deque<test::RawPeer> peers;
  const auto silent = *net::Acceptor::open(
      loop, test::kAnyPort, {}, [&](auto stream) { peers.emplace_back(std::move(stream)); });
  Gateways gateways;
  GuestClient client(loop, "https://" + silent->address() + "/g/shop", gateways,
                     {.http = {.connections = 1024, .pipeline = 1}, .try_timeout = 60s});
  const auto message = std::make_shared<const Message>(Message{.path = "/total"});
  for (int sent = 0; sent < 200; ++sent) client.call(message, [](Ending, const Response&) {});

  ASSERT_TRUE(eventually([&] { return peers.size() >= 4; }));
  run_for(100ms);
  EXPECT_EQ(peers.size(), 4u);
}

TEST_F(GuestClientTest, ARequestThatWaitsInItsOwnQueueBeyondItsPatienceIsLost) {
  Agenda agenda(loop);
  const auto slow = *http::Server::listen(
      loop, test::kAnyPort, {}, [&](const Request&, const http::Responder& responder) {
        agenda.after(30ms, [responder] { responder.send({.status = 200}); });
      });
  Gateways gateways;
  GuestClient client(
      loop, "http://" + slow->address() + "/g/shop", gateways,
      {.http = {.connections = 1, .pipeline = 1}, .try_timeout = 200ms, .patience = 100ms});
  const auto message = std::make_shared<const Message>(Message{.path = "/total"});
  std::vector<Ending> endings;
  for (int sent = 0; sent < 25; ++sent) {
    client.call(message, [&](Ending ending, const Response&) { endings.push_back(ending); });
  }
  ASSERT_TRUE(eventually([&] { return endings.size() == 25; }));
  EXPECT_EQ(endings.back(), Ending::kUnknown);
}

TEST_F(GuestClientTest, A408IsRetriedOnlyIfTheRequestIsOldEnoughToHaveEarnedIt) {
  for (const auto& [limit, status] : {std::pair(0s, 200), std::pair(3600s, 408)}) {
    int requests = 0;
    const auto server = *http::Server::listen(
        loop, test::kAnyPort, {}, [&](const Request&, const http::Responder& responder) {
          ++requests == 1 ? responder.send_problem(408, "") : responder.send({.status = 200});
        });
    Gateways gateways;
    GuestClient client(loop, "http://" + server->address() + "/g/shop", gateways,
                       {.try_timeout = 60s, .arrival_limit = limit});
    std::optional<int> answer;
    client.call(std::make_shared<const Message>(Message{.path = "/total"}),
                [&](Ending, const Response& response) { answer = response.status; });
    ASSERT_TRUE(eventually([&] { return answer.has_value(); }));
    EXPECT_EQ(answer, status);
  }
}

TEST_F(GuestClientTest, OverHttp2ItIsNotSentAHandshakeForEachHundredRequestsEither) {
  std::deque<test::RawPeer> peers;
  const auto silent = *net::Acceptor::open(
      loop, test::kAnyPort, {}, [&](auto stream) { peers.emplace_back(std::move(stream)); });
  Gateways gateways;
  GuestClient client(loop, "http://" + silent->address() + "/g/shop", gateways,
                     {.http = {.protocol = &http::kHttp2}, .try_timeout = 60s});
  const auto message = std::make_shared<const Message>(Message{.path = "/total"});
  for (int sent = 0; sent < 2000; ++sent) client.call(message, [](Ending, const Response&) {});

  ASSERT_TRUE(eventually([&] { return peers.size() >= 4; }));
  run_for(100ms);
  EXPECT_EQ(peers.size(), 4u);
}

TEST_F(GuestClientTest, ABacklogDoesNotMultiplyTheLoadAndIsAllAnsweredOnceThereIsRoom) {
  constexpr int kBacklog = 2000;
  uint16_t status = 503;
  const auto server = *http::Server::listen(
      loop, test::kAnyPort, {},
      [&](const Request&, const http::Responder& responder) { responder.send({status}); });
  Gateways gateways;
  const RealTime began = loop.now();
  GuestClient client(loop, "http://" + server->address() + "/g/shop", gateways,
                     {.try_timeout = 60s, .patience = 600s});
  const auto message = std::make_shared<const Message>(Message{.path = "/total"});
  int answered = 0;
  for (int sent = 0; sent < kBacklog; ++sent)
    client.call(message, [&](Ending, const Response& reply) { answered += reply.status == 200; });

  ASSERT_TRUE(eventually([&] { return client.retries() > RetryBudget::kBurst; }));
  run_for(200ms);
  EXPECT_LE(int64_t(client.retries()),
            RetryBudget::kBurst + 1 + (loop.now() - began) / RetryBudget::kFreeEvery);
  status = 200;
  EXPECT_TRUE(eventually([&] { return answered == kBacklog; }));
}

TEST_F(GuestClientTest, ItStaysWithAGatewayThatRefusesSomeRequestsAndAnswersOthers) {
  int refusals = 0, detours = 0;
  const auto busy = *http::Server::listen(
      loop, test::kAnyPort, {}, [&](const Request& request, const http::Responder& responder) {
        const bool refuses = request.target.ends_with("/dear");
        refusals += refuses;
        responder.send({.status = uint16_t(refuses ? 503 : 200)});
      });
  const auto other = *http::Server::listen(
      loop, test::kAnyPort, {}, [&](const Request&, const http::Responder&) { ++detours; });
  Gateways gateways;
  gateways.set({"http://" + other->address()});
  GuestClient client(loop, "http://" + busy->address() + "/g/shop", gateways,
                     {.http = {.connections = 1}, .try_timeout = 60s, .patience = 600s});
  for (const char* path : {"/dear", "/cheap"})
    client.call(std::make_shared<const Message>(Message{.path = path}), [](auto&&...) {});

  ASSERT_TRUE(eventually([&] { return refusals > 5 || detours > 0; }));
  EXPECT_EQ(detours, 0);
}

TEST_F(GuestClientTest, AGuestWhoseRepliesAllOutlastTheTimeoutIsHeardInTheEnd) {
  Agenda agenda(loop);
  const auto slow = *http::Server::listen(
      loop, test::kAnyPort, {}, [&](const Request&, const http::Responder& responder) {
        agenda.after(200ms, [responder] { responder.send({.status = 200}); });
      });
  Gateways gateways;
  GuestClient client(loop, "http://" + slow->address() + "/g/shop", gateways,
                     {.try_timeout = 20ms, .patience = 600s});
  bool is_answered = false;
  client.call(std::make_shared<const Message>(Message{.path = "/total"}),
              [&](Ending, const Response& reply) { is_answered = reply.status == 200; });
  EXPECT_TRUE(eventually([&] { return is_answered; }));
}

// Its guest answers /prompt at once, and anything else after ten times the client's timeout.
class SlowGuest : public test::LoopTest {
 protected:
  // Returns how often the request was repeated.
  uint64_t ask(GuestClient& client, const char* path) {
    const uint64_t before = client.retries();
    bool is_answered = false;
    client.call(std::make_shared<const Message>(Message{.path = path}),
                [&](Ending, const Response& reply) { is_answered = reply.status == 200; });
    EXPECT_TRUE(eventually([&] { return is_answered; }));
    return client.retries() - before;
  }
  // A stall of this process can make a prompt reply late, or a late one seem to be in time.
  bool is_repeated_after(GuestClient& client, const char* path) {
    for (int round = 0; round < 20; ++round) {
      ask(client, path);
      if (ask(client, "/slow") > 0) return true;
    }
    return false;
  }

  Agenda agenda_{loop};
  Gateways gateways_;
  const std::unique_ptr<http::Server> server_ = *http::Server::listen(
      loop, test::kAnyPort, {}, [this](const Request& request, const http::Responder& responder) {
        agenda_.after(request.target.ends_with("/prompt") ? 0ms : 200ms,
                      [responder] { responder.send({.status = 200}); });
      });
  const std::string url_ = "http://" + server_->address() + "/g/shop";
};

TEST_F(SlowGuest, IsGivenLongerTriesUntilItIsPromptAgain) {
  GuestClient client(
      loop, url_, gateways_,
      {.try_timeout = 20ms, .patience = 600s, .slow_try_timeout = 60s, .slow_after = 0s});
  ask(client, "/slow");
  EXPECT_EQ(ask(client, "/slow"), 0u);
  EXPECT_EQ(ask(client, "/slow"), 0u);
  EXPECT_TRUE(is_repeated_after(client, "/prompt"));
}

TEST_F(SlowGuest, IsNotGivenThemUnlessItHasBeenSlowForLong) {
  GuestClient client(
      loop, url_, gateways_,
      {.try_timeout = 20ms, .patience = 600s, .slow_try_timeout = 60s, .slow_after = 600s});
  EXPECT_TRUE(is_repeated_after(client, "/slow"));
}

}  // namespace
}  // namespace tercet::load
