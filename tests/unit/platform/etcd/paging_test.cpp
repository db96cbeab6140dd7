#include <absl/strings/escaping.h>

#include "common/base/json.h"
#include "etcd_cluster.h"
#include "platform/etcd/etcd_store.h"
#include "platform/http/server.h"

namespace tercet::etcd {
namespace {

struct AskedRange {
  std::string key;
  std::string limit;

  TERCET_FIELDS(key, limit)
};

// Answers as etcd 3.4.16 does, for 1,000 small values and then 300 of 24 KB.
void answer_as_an_early_etcd(const Request& request, http::Responder responder) {
  const AskedRange asked = json::parse<AskedRange>(request.body).value();
  std::string first;
  ASSERT_TRUE(absl::Base64Unescape(asked.key, &first));
  std::vector<std::string> items;
  size_t bytes = 0;
  int number = 0;
  for (; number < 1300 && items.size() < std::stoul(asked.limit); ++number) {
    const std::string key = fmt::format("k{:04}", number), value(number < 1000 ? 10 : 24'000, 'x');
    if (key < first) continue;
    bytes += value.size();
    items.push_back(fmt::format(R"({{"key":"{}","value":"{}","mod_revision":"1"}})",
                                absl::Base64Escape(key), absl::Base64Escape(value)));
  }
  if (bytes > 4 << 20) {
    return responder.send(
        {.status = 429, .body = R"({"message":"grpc: received message larger than max"})"});
  }
  responder.send({.status = 200,
                  .body = fmt::format(R"({{"header":{{"revision":"1"}},"kvs":[{}],"more":{}}})",
                                      fmt::join(items, ","), number < 1300)});
}

using EtcdPaging = test::LoopTest;

TEST_F(EtcdPaging, AListingIsWholeThoughEtcdRefusesLargeAnswers) {
  const auto server =
      http::Server::listen(loop, test::kAnyPort, {}, answer_as_an_early_etcd).value();
  const auto store =
      open_store(loop, {.endpoints = {"http://" + server->address()}, .timeout = 60s}).value();
  std::optional<Result<Store::Listing>> listing;
  store->list("k", [&](auto result) { listing = result; });
  ASSERT_TRUE(eventually([&] { return listing.has_value(); }));
  EXPECT_EQ(listing.value().value().items.size(), 1300u);
}

}  // namespace
}  // namespace tercet::etcd
