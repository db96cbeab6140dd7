// Six origins stall amid large responses, and so have all the places for those. See
// response_pace.h.
#include <list>

#include "common/exchange/cut_response.h"
#include "gateway/front/outbound_caller.h"
#include "gateway/front/response_pace.h"
#include "platform/net/acceptor.h"
#include "support/loop_test.h"

namespace tercet::front {
namespace {

class StalledResponses : public test::LoopTest {
 protected:
  static constexpr size_t kSize = 1'200'000;
  static constexpr uint64_t kMerchants = 6, kOfBank = 7;

  // Each sends so much of a response, and no more.
  std::string serve(size_t bytes) {
    servers.push_back(*net::Acceptor::open(loop, test::kAnyPort, {}, [=, this](auto stream) {
      peers.emplace_back(std::move(stream))
          .stream->write(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", kSize),
                         Bytes(bytes, 'x'));
    }));
    return "http://" + servers.back()->address();
  }
  void place(uint64_t number, const std::string& origin, bool is_webhook = false,
             Bytes headers = "") {
    const auto on_end = [=, this](const Response& result) {
      results[number] = {result.status, Bytes(result.headers), Bytes(result.body)};
      record->room().occupy(number, 0);
    };
    const auto on_large = [=, this](size_t bytes, Task read_on) {
      record->room().await(number, origin, bytes, std::move(read_on));
    };
    if (is_webhook) headers += "tercet-untrusted-url: auto\r\n";
    const Request request{"POST", origin, headers};
    caller.place({.allowed_calls = {origin}}, number,
                 {.timeout = 60s, .request = request, .is_webhook = is_webhook},
                 {.on_end = on_end, .on_large = on_large, .record = record});
  }
  void stall_merchants(bool are_webhooks) {
    for (uint64_t number = 1; number <= kMerchants; ++number) {
      place(number, serve(kSize - 1), are_webhooks);
      ASSERT_TRUE(eventually([&] { return record->room().room_of(number) == kMaxLargeBody; }));
    }
  }
  // Long before the merchants' timeouts.
  void expect_banks_approval() {
    place(kOfBank, serve(kSize));
    ASSERT_TRUE(eventually([&] { return results.contains(kOfBank); }));
    EXPECT_EQ(results[kOfBank].body.size(), kSize);
    const http::OwnedResponse& first = results.begin()->second;
    EXPECT_TRUE(is_cut_success({first.status, first.headers}));
  }

  std::list<test::RawPeer> peers;
  std::vector<std::unique_ptr<net::Acceptor>> servers;
  std::map<uint64_t, http::OwnedResponse> results;
  const std::shared_ptr<gateway::CallRecord> record =
      std::make_shared<gateway::CallRecord>(Epoch{1});
  OutboundCaller caller{loop};
};

TEST_F(StalledResponses, KeepTheirPlacesUntilAnotherOriginNeedsOne) {
  ASSERT_NO_FATAL_FAILURE(stall_merchants(/*are_webhooks=*/false));
  run_for(2 * ResponsePace::kPatience);
  EXPECT_TRUE(results.empty());
  expect_banks_approval();
}

TEST_F(StalledResponses, OfWebhooksGiveWayAndCountAsDelivered) {
  ASSERT_NO_FATAL_FAILURE(stall_merchants(/*are_webhooks=*/true));
  expect_banks_approval();
}

TEST_F(StalledResponses, AWebhooksGivesWayOverHttp2Too) {
  for (uint64_t other = 2; other < 100; ++other)
    record->room().await(other, std::to_string(other), 1, [] {});
  const auto merchant = *http::Server::listen(loop, test::kAnyPort, {},
                                              [](const Request&, http::Responder responder) {
                                                responder.send({200, "", Bytes(kSize, 'x')});
                                              });
  place(1, "http://" + merchant->address(), /*is_webhook=*/true, "Tercet-Http2: true\r\n");
  ASSERT_TRUE(eventually([&] { return results.contains(1); }));
  EXPECT_TRUE(is_cut_success({results[1].status, results[1].headers}));
}

TEST(ResponsePace, ATrickleHasStalledButNotASlowDownloadOrAWaitForRoom) {
  const auto stalls = [](size_t bytes_per_look, bool is_paused) {
    ResponsePace pace;
    if (is_paused) pace.pause();
    for (int look = 0; look < 100; ++look) {
      if (pace.has_stalled(look * bytes_per_look, RealTime(look * ResponsePace::kBetweenLooks)))
        return true;
    }
    return false;
  };
  EXPECT_TRUE(stalls(1000, false));
  EXPECT_FALSE(stalls(20'000, false));
  EXPECT_FALSE(stalls(0, true));
}

}  // namespace
}  // namespace tercet::front
