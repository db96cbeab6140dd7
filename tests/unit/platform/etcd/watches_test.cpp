#include "platform/etcd/etcd_store.h"
#include "platform/http/server.h"
#include "support/loop_test.h"

namespace tercet::etcd {
namespace {

// Three members that answer for their status from memory, and whose watches say nothing.
class SilentWatches : public test::LoopTest {
 protected:
  SilentWatches() {
    EtcdOptions options{.timeout = 1h, .probe_interval = 5ms};
    for (size_t member = 0; member < 3; ++member) {
      servers.push_back(*http::Server::listen(
          loop, test::kAnyPort, {}, [=, this](const Request& request, http::Responder responder) {
            serve(member, request, std::move(responder));
          }));
      options.endpoints.push_back("http://" + servers.back()->address());
    }
    store = open_store(loop, options).value();
    watch = store->watch("k", 1, {[](const auto&) {}, [this] { is_broken = true; }});
  }

  void serve(size_t member, const Request& request, http::Responder responder) {
    if (request.target == "/v3/watch") {
      watched = member;
      return streams.push_back(std::move(responder));
    }
    ++probes;
    const int revision = !watched || member == *watched ? of_watched : of_others;
    responder.send(
        {200, {}, fmt::format(R"({{"header":{{"revision":"{}"}},"leader":"1"}})", revision)});
  }
  bool outlasts_many_probes() {
    probes = 0;
    return eventually([this] { return is_broken || (watched && probes > 60); }) && !is_broken;
  }

  int of_watched = 5;
  int of_others = 5;
  int probes = 0;
  bool is_broken = false;
  std::optional<size_t> watched;
  std::vector<std::unique_ptr<http::Server>> servers;
  std::vector<http::Responder> streams;
  std::unique_ptr<Store> store;
  std::unique_ptr<Store::Watch> watch;
};

TEST_F(SilentWatches, BreakOnlyOnceTheirMemberHasFallenBehindAnother) {
  ASSERT_TRUE(outlasts_many_probes());
  of_others = 4;
  ASSERT_TRUE(outlasts_many_probes());
  of_others = 6;
  EXPECT_TRUE(eventually([this] { return is_broken; }));
}

}  // namespace
}  // namespace tercet::etcd
