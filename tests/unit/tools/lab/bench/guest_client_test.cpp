#include "tools/lab/load/guest_client.h"

#include <deque>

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

}  // namespace
}  // namespace tercet::load
