#include "gateway/front/front.h"

#include "common/base/hash.h"
#include "common/exchange/retry_rules.h"
#include "platform/http/client.h"
#include "platform/http/headers.h"
#include "support/loop_test.h"

namespace tercet::front {
namespace {

using gateway::Await;
using gateway::Verdict;
using testing::HasSubstr;
using testing::Not;

class FrontTest : public test::LoopTest, private Directory {
 protected:
  struct Submitted {
    Bytes key, target, headers, body;
    Await await;
  };

  http::OwnedResponse call(ByteView target, ByteView headers = {}) {
    submitted.reset();
    std::optional<http::OwnedResponse> outcome;
    client.send(
        {"POST", "http://" + server->address() + Bytes(target), headers, "body"}, 30s,
        [&](const Result<Response>& response) {
          outcome = {response.value().status, Bytes(response->headers), Bytes(response->body)};
        });
    EXPECT_TRUE(eventually([&] { return outcome.has_value(); }));
    return outcome.value();
  }

  Location locate(ByteView name) const override {
    if (name == "shop") return Here{&spec};
    if (name == "far") return Misdirected{};
    if (name == "moving") return Unsure{};
    return Unknown{};
  }

  Location locate_by_host(ByteView) const override {
    return has_host ? Location(Here{&spec}) : Unknown{};
  }
  bool is_healthy() const override { return healthy; }
  bool is_fresh() const override { return fresh; }

  GuestSpec spec;
  bool healthy = true;
  bool fresh = true;
  bool has_host = false;
  gateway::Answer answer{Verdict::kReplied, {false, {200, {}, "reply"}}};
  std::optional<Submitted> submitted;

  Front front{*this, [this](GuestId, const ClientInput& input, Await await, auto respond, Arrival) {
                const Request& request = input.request;
                submitted = {Bytes(input.key), Bytes(request.target), Bytes(request.headers),
                             Bytes(request.body), await};
                respond(answer);
              }};
  std::unique_ptr<http::Server> server =
      *http::Server::listen(loop, test::kAnyPort, {}, std::bind_front(&Front::handle, &front));
  http::Client client{loop};
};

TEST_F(FrontTest, TheGuestSeesThePathBelowItsUrl) {
  for (const auto& [asked, seen] :
       {std::pair{"/g/shop/a/b?c", "/a/b?c"}, {"/g/shop", "/"}, {"/g/shop?c", "/?c"}}) {
    EXPECT_EQ(call(asked).body, "reply");
    EXPECT_EQ(submitted.value().target, seen);
    EXPECT_EQ(submitted->body, "body");
  }
}

TEST_F(FrontTest, WhatIsForNoGuestOfThisGatewayIsRefused) {
  EXPECT_EQ(call("/g/far/a").status, 421);
  EXPECT_EQ(call("/g/moving/a").status, 503);
  for (const char* target : {"/g/shops/a", "/g/", "/shop"}) EXPECT_EQ(call(target).status, 404);
}

TEST_F(FrontTest, AGuestWithAHostNameHasTheWholePath) {
  has_host = true;
  for (const char* target : {"/v1/charges?a", "/health", "/g/far/a"}) {
    EXPECT_EQ(call(target).body, "reply");
    EXPECT_EQ(submitted.value().target, target);
  }
}

TEST_F(FrontTest, TheGuestLearnsItsClientsAddressWhichNoClientCanSupply) {
  for (const char* claim : {"", "tercet-client-ip: 192.0.2.44\r\n"}) {
    call("/g/shop", claim);
    EXPECT_EQ(http::find_header(submitted.value().headers, "tercet-client-ip"), "127.0.0.1");
    EXPECT_THAT(submitted->headers, testing::Not(HasSubstr("192.0.2.44")));
  }
  EXPECT_TRUE(may_change_on_retry("tercet-client-ip"));
}

TEST_F(FrontTest, NoSpellingOfTheGatewaysForwardedHeaderPasses) {
  for (const char* by : {"by=_tercet", "BY=_Tercet", "BY=\"_tercet\"", "by = \"\\_ter\\cet\""}) {
    call("/g/shop", fmt::format("Forwarded: host=other.test;{}\r\n", by));
    EXPECT_FALSE(http::find_header(submitted.value().headers, "forwarded")) << by;
  }
  call("/g/shop", "Forwarded: by=_proxy\r\n");
  EXPECT_EQ(http::find_header(submitted.value().headers, "forwarded"), "by=_proxy");
}

TEST_F(FrontTest, ALocationThatMeansTheGuestGetsThePrefixThatItsClientUsed) {
  spec.name = "shop";
  const auto location_for = [&](ByteView target, ByteView name, ByteView given) {
    const Bytes headers = fmt::format("{}: {}\r\nKept: /a\r\n", name, given);
    answer.reply.response = {301, headers};
    const http::OwnedResponse response = call(target);
    EXPECT_EQ(http::find_header(response.headers, "kept"), "/a");
    return Bytes(http::find_header(response.headers, name).value_or(""));
  };
  for (const auto& [given, sent] : {std::pair{"/reports/?a", "/g/shop/reports/?a"},
                                    {"/", "/g/shop/"},
                                    {"http://shop/reports/", "/g/shop/reports/"},
                                    {"http://shop?a", "/g/shop?a"},
                                    {"http://SHOP/a", "/g/shop/a"},
                                    {"http://shop.12/a", "/g/shop/a"},
                                    {"http://shop.1a/a", "http://shop.1a/a"},
                                    {"http://shop/g/shop/a", "/g/shop/a"}}) {
    EXPECT_EQ(location_for("/g/shop/reports", "Location", given), sent);
    EXPECT_EQ(location_for("/g/shop/reports", "content-location", given), sent);
  }
  for (const char* kept : {"reports/", "?a", "/g/shop/a", "/g/other", "//bank.example/a",
                           "https://bank.example/", "http://shop.example/a", "http://shop:81/"})
    EXPECT_EQ(location_for("/g/shop/reports", "Location", kept), kept);
  has_host = true;
  EXPECT_EQ(location_for("/reports", "Location", "/reports/"), "/reports/");
}

TEST_F(FrontTest, TheHealthCheckSaysWhetherToSendClients) {
  EXPECT_EQ(call("/health").status, 200);
  healthy = false;
  EXPECT_EQ(call("/health").status, 503);
}

TEST_F(FrontTest, AKeyIsTheSameQuotedOrBare) {
  for (const char* key : {R"(a"b)", R"("a\"b")", R"("a\"b";v=1 )"}) {
    call("/g/shop", fmt::format("idempotency-KEY: {}\r\n", key));
    EXPECT_EQ(submitted.value().key, "a\"b");
  }
  EXPECT_EQ(call("/g/shop", fmt::format("Idempotency-Key: \"{}\"\r\n", Bytes(255, 'k'))).status,
            200);
}

TEST_F(FrontTest, ABadKeyIsRefusedAndNotSubmitted) {
  for (const Bytes& key :
       std::vector<Bytes>{"", "\"\"", "\"open", "\"a\"b", "\"a\\", "\"\\n\"", "\xc3\xa9",
                          Bytes(256, 'k'), "a\r\nIdempotency-Key: b"}) {
    EXPECT_EQ(call("/g/shop", "Idempotency-Key: " + key + "\r\n").status, 400) << key;
    EXPECT_FALSE(submitted);
  }
}

TEST_F(FrontTest, OnlyARequestWithAKeyCanBeAnsweredEarly) {
  const Bytes prefer = "Prefer: wait=5, Respond-Async\r\n";
  call("/g/shop", prefer);
  EXPECT_EQ(submitted.value().await, Await::kReply);
  answer = {Verdict::kSaved};
  const http::OwnedResponse saved = call("/g/shop", prefer + "Idempotency-Key: k\r\n");
  EXPECT_EQ(saved.status, 202);
  EXPECT_THAT(saved.body, HasSubstr("may yet be refused. Repeat it"));
  EXPECT_EQ(submitted.value().await, Await::kSaved);
}

TEST_F(FrontTest, OnlyWhatWasNotSavedIsToldWhenToRetry) {
  for (const auto& [verdict, status] : {std::pair{Verdict::kRateLimited, 429},
                                        {Verdict::kUnavailable, 503},
                                        {Verdict::kUnknown, 504}}) {
    answer = {.verdict = verdict, .reason = "a \"reason\""};
    const http::OwnedResponse response = call("/g/shop");
    EXPECT_EQ(response.status, status);
    EXPECT_EQ(http::find_header(response.headers, "content-type"), "application/problem+json");
    EXPECT_EQ(http::find_header(response.headers, "retry-after").has_value(), status != 504);
    EXPECT_THAT(response.body, HasSubstr(R"("detail":"a \"reason\"")"));
  }
}

TEST_F(FrontTest, TheGuestSeesNothingOfTheConnection) {
  call("/g/shop", "Connection: keep-alive, X-Hop\r\nX-Hop: 1\r\nTE: trailers\r\nX-End: 2\r\n");
  EXPECT_EQ(submitted.value().headers,
            "Host: " + server->address() + "\r\nX-End: 2\r\nTercet-Client-IP: 127.0.0.1\r\n");
}

TEST_F(FrontTest, AGuestCannotSplitAResponseOrSpeakForTheGateway) {
  answer.reply.response.headers =
      "Tercet-Gateway: x\r\nContent-Length: 1\r\nIdempotent-Replayed: true\r\n\r\nHTTP/1.1 200 "
      "OK\r\nA: b\rc\r\nKept: "
      "1\r\n";
  const http::OwnedResponse response = call("/g/shop");
  EXPECT_EQ(response.body, "reply");
  EXPECT_THAT(response.headers, testing::EndsWith("GMT\r\nKept: 1\r\nContent-Length: 5\r\n"));

  answer.reply.replayed = true;
  EXPECT_EQ(http::find_header(call("/g/shop").headers, "idempotent-replayed"), "true");
  answer.reply.response.status = 101;
  EXPECT_EQ(call("/g/shop").status, 502);
}

TEST_F(FrontTest, AGatewayThatIsOutOfTouchTurnsNoCallerAwayForGood) {
  spec.caller_token_hash = to_hex(sha256("old"));
  fresh = false;
  for (const char* target : {"/g/shop", "/g/far", "/files/shop"}) {
    for (const char* headers : {"", "Authorization: Bearer new\r\n"}) {
      const http::OwnedResponse refusal = call(target, headers);
      EXPECT_EQ(refusal.status, 503) << target;
      EXPECT_TRUE(http::find_header(refusal.headers, "retry-after"));
      EXPECT_FALSE(submitted);
    }
  }
  EXPECT_EQ(call("/g/shop", "Authorization: Bearer old\r\n").status, 200);
}

TEST_F(FrontTest, AGuestMayRequireATokenThatItNeverSees) {
  spec.caller_token_hash = to_hex(sha256("secret"));
  for (const char* headers :
       {"", "Authorization: Bearer wrong\r\n", "Authorization: Basic secret\r\n"}) {
    EXPECT_EQ(call("/g/shop", headers).status, 401);
    EXPECT_FALSE(submitted);
  }
  EXPECT_EQ(call("/g/shop", "Authorization: Bearer secret\r\n").status, 200);
  EXPECT_THAT(submitted.value().headers, Not(HasSubstr("secret")));
}

}  // namespace
}  // namespace tercet::front
