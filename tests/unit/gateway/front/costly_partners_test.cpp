// Work whose cost a partner chooses waits for its tenant's turn, on neither the loop nor the
// threads of the gateway's links.
#include <atomic>
#include <future>

#include "common/base/compression.h"
#include "gateway/front/outbound_caller.h"
#include "support/loop_test.h"

namespace tercet::front {
namespace {

class CostlyPartners : public test::LoopTest {
 protected:
  CostlyPartners() {
    std::unique_ptr<CallTransport> transport = CallTransport::over_http(loop, {});
    // Ann's merchants keep all the threads that she may have.
    const auto work = [this, opened = opening.get_future().share()] {
      ++begun;
      opened.wait();
    };
    for (const char* merchant : {"one", "two", "three"})
      transport->offload("ann", merchant, work, [] {});
    caller.emplace(loop, std::move(transport), nullptr);
    EXPECT_TRUE(eventually([&] { return begun == 3; }));
  }
  ~CostlyPartners() override { let_ann_go_on(); }

  void let_ann_go_on() {
    if (!std::exchange(is_open, true)) opening.set_value();
  }
  void place(const std::string& tenant, const std::string& origin, Duration timeout = 60s) {
    const GuestSpec spec{.id = {++guests}, .tenant = tenant, .allowed_calls = {origin}};
    caller->place(spec, 1, {timeout, {"GET", origin}},
                  {[=, this](const Response& result) { results[tenant] = result.body; }});
  }
  void expect_only_ann_waits(const std::string& origin) {
    place("ann", origin);
    place("bob", origin);
    ASSERT_TRUE(eventually([&] { return results.contains("bob"); }));
    run_for(200ms);
    EXPECT_FALSE(results.contains("ann"));
    let_ann_go_on();
    ASSERT_TRUE(eventually([&] { return results.contains("ann"); }));
  }

  std::promise<void> opening;
  bool is_open = false;
  std::atomic<int> begun = 0;
  uint64_t guests = 0;
  std::map<std::string, Bytes> results;
  const std::unique_ptr<http::Server> server = *http::Server::listen(
      loop, test::kAnyPort, {}, [](const Request&, http::Responder responder) {
        responder.send({200, "Content-Encoding: zstd\r\n", compress("thanks")});
      });
  std::optional<OutboundCaller> caller;
};

TEST_F(CostlyPartners, UnpackingWaitsForItsTenantsTurn) {
  expect_only_ann_waits("http://" + server->address());
  EXPECT_EQ(results["ann"], "thanks");
}

// The server speaks no TLS, so each handshake fails once its hello has been computed.
TEST_F(CostlyPartners, AHandshakeWaitsForItsTenantsTurn) {
  expect_only_ann_waits("https://" + server->address());
}

TEST_F(CostlyPartners, ACallWhoseResponseIsNeverUnpackedEnds) {
  place("ann", "http://" + server->address(), 10s);
  ASSERT_TRUE(eventually([&] { return results.contains("ann"); }));
  EXPECT_THAT(results["ann"], testing::HasSubstr("too long to unpack"));
}

}  // namespace
}  // namespace tercet::front
