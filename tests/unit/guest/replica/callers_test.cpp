// Idempotency keys in format 4: whose they are, when they are freed, and how long they last.
#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "common/base/codec.h"
#include "common/exchange/problems.h"
#include "common/model/caller_identity.h"
#include "common/model/format3_checked_key.h"
#include "common/model/known_token.h"
#include "unit/guest/replica/driver.h"
#include "unit/guest/replica/format2_guest.h"

namespace tercet::replica {
namespace {

class KeysOfCallers : public testing::Test {
 protected:
  KeysOfCallers() { start(); }

  void start() { driver = Driver("puppet", spec); }
  void start_with_room(uint32_t replies, uint32_t history, Duration lifetime = 24h) {
    spec.key_limit = replies, spec.key_history = history, spec.key_lifetime = lifetime;
    start();
  }
  void restore_from_backup() { driver = Driver("puppet", spec, driver.back_up()); }

  // As Front makes it. `checked` is a callers' token that it has taken out.
  Sent identified(Sent sent, const std::string& checked = "") {
    sent.caller = identify_caller(spec, sent.headers, checked.empty() ? "" : sha256(checked),
                                  storage.emplace_back());
    return sent;
  }
  Received pay(const std::string& key, const std::string& headers = "",
               const std::string& checked = "") {
    return driver.ask(identified({.target = "/count", .key = key, .headers = headers}, checked));
  }
  static std::string bearer(const std::string& token) {
    return "Authorization: Bearer " + token + "\r\n";
  }
  void log_token(const std::string& token) {
    driver.deliver(CheckedToken{sha256(token)});
    driver.run_for(1ms);
  }
  int fill() { return driver.outputs_of(OutputKind::kFill).back().payload.view().front(); }

  GuestSpec spec = usual_spec();
  Driver driver{"puppet"};
  std::deque<Bytes> storage;
};

TEST_F(KeysOfCallers, AnyHeaderOfIdentityKeepsAReplyFromAnotherCaller) {
  for (const std::string name : {"Authorization",
                                 "Client-Cert",
                                 "X-Forwarded-Client-Cert",
                                 "X-Forwarded-User",
                                 "X-Forwarded-Email",
                                 "Cf-Access-Jwt-Assertion",
                                 "Cf-Access-Client-Id",
                                 "Stripe-Account",
                                 "PayPal-Auth-Assertion",
                                 "X-Amzn-Oidc-Identity",
                                 "X-Amzn-Mtls-Clientcert-Subject",
                                 "CloudFront-Viewer-Cert-Subject",
                                 "X-Envoy-Downstream-Service-Cluster",
                                 "X-Goog-Authenticated-User-Id",
                                 "L5d-Client-Id",
                                 "X-Ms-Client-Principal",
                                 "Remote-User",
                                 "From",
                                 "Cookie",
                                 "X-Mandate",
                                 "X-Candidate",
                                 "Shop"}) {
    ASSERT_EQ(pay(name, name + ": ann\r\n").status, 200);
    EXPECT_EQ(pay(name, name + ": bob\r\n").status, 422) << name;
    EXPECT_EQ(pay(name).status, 422) << name;
    EXPECT_TRUE(pay(name, absl::AsciiStrToLower(name) + ":ann \r\n").replayed) << name;
    ASSERT_EQ(pay(name + " none").status, 200);
    EXPECT_EQ(pay(name + " none", name + ": bob\r\n").status, 422) << name;
  }
}

TEST_F(KeysOfCallers, WhatClientsAndProxiesChangeOnARetryIsNotCompared) {
  pay("key", "Stripe-Account: ann\r\nCookie: a=1; b=2\r\n");
  for (const std::string name : {"User-Agent",
                                 "Date",
                                 "Prefer",
                                 "X-Forwarded-For",
                                 "X-Real-IP",
                                 "Forwarded",
                                 "Via",
                                 "X-Request-Id",
                                 "traceparent",
                                 "baggage",
                                 "X-B3-SpanId",
                                 "X-Datadog-Parent-Id",
                                 "uber-trace-id",
                                 "X-Amzn-Trace-Id",
                                 "amz-sdk-request",
                                 "X-Amz-Date",
                                 "X-Amz-Cf-Id",
                                 "x-envoy-attempt-count",
                                 "x-envoy-expected-rq-timeout-ms",
                                 "CF-Ray",
                                 "CF-Connecting-IP",
                                 "X-Stripe-Client-Telemetry",
                                 "X-Stainless-Retry-Count",
                                 "Stripe-Signature",
                                 "X-Signature",
                                 "X-Nonce",
                                 "X-Timestamp",
                                 "X-Correlation-ID",
                                 "Early-Data",
                                 "X-Retry-Attempt"}) {
    EXPECT_TRUE(
        pay("key", "Cookie: b=2\r\n" + name + ": 2\r\nCookie: a=1\r\nStripe-Account: ann\r\n")
            .replayed)
        << name;
  }
}

TEST_F(KeysOfCallers, OfASignatureOnlyTheSignerIsCompared) {
  for (const std::string form :
       {"Authorization: AWS4-HMAC-SHA256 Credential={}/2027010{}/eu/pay, Signature=x\r\n",
        "Signature-Input: one=(\"@path\");keyid=\"{}\";created={}\r\n",
        "Signature: keyId=\"{}\",signature=\"{}\"\r\n"}) {
    // Under a key that can be guessed, the whole signature is.
    const std::string key = fmt::format("6f1c2a9e-3b7d-4e58-9a41-{:012}", form.size());
    pay(key, fmt::format(fmt::runtime(form), "ann", 1));
    EXPECT_TRUE(pay(key, fmt::format(fmt::runtime(form), "ann", 2)).replayed) << form;
    EXPECT_EQ(pay(key, fmt::format(fmt::runtime(form), "bob", 1)).status, 422) << form;
  }
}

TEST_F(KeysOfCallers, AKeyThatCanBeGuessedNeedsItsFirstSignature) {
  start();
  uint32_t number = 0;
  for (const std::string form :
       {"Authorization: AWS4-HMAC-SHA256 Credential=ann/20270101/eu/pay, Signature={}\r\n",
        "Signature: keyId=\"ann\",signature=\"{}\"\r\n", "X-Signature: {}\r\n"}) {
    const auto sign = [&](int signature) { return fmt::format(fmt::runtime(form), signature); };
    const std::string key = fmt::format("order-{}", ++number);
    ASSERT_EQ(pay(key, sign(1)).status, 200);
    EXPECT_EQ(pay(key).status, 422) << form;
    EXPECT_EQ(pay(key, sign(2)).status, 422) << form;
    EXPECT_TRUE(pay(key, sign(1)).replayed) << form;
    EXPECT_TRUE(pay(key, sign(1), "a later token").replayed) << form;
    EXPECT_EQ(pay(key, sign(2), "a later token").status, 422) << form;
    for (const std::string& random :
         {uuid_at(driver.now(), number), fmt::format("9b1deb4d-3b7d-4bad-9bdd-{:012}", number)}) {
      ASSERT_EQ(pay(random, sign(1)).status, 200);
      EXPECT_TRUE(pay(random, sign(2)).replayed) << form;
    }
  }
}

TEST_F(KeysOfCallers, AWebhookMayBeSignedAfreshIfItsKeyOrItsIdIsRandom) {
  const std::string uuid = "9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d";
  const auto sign = [](const std::string& id, int attempt) {
    return fmt::format("Webhook-Id: {0}\r\nWebhook-Timestamp: {1}\r\nWebhook-Signature: v1,{1}\r\n",
                       id, attempt);
  };
  const auto is_replayed = [&](const std::string& key, const std::string& id) {
    EXPECT_EQ(pay(key, sign(id, 1)).status, 200);
    return pay(key, sign(id, 2)).replayed;
  };
  start();
  EXPECT_TRUE(is_replayed("order-1", uuid));
  EXPECT_EQ(pay("order-1", sign("0" + uuid.substr(1), 1)).status, 422);
  EXPECT_EQ(pay("order-1").status, 422);
  EXPECT_TRUE(is_replayed("evt_" + uuid, "1"));
  EXPECT_FALSE(is_replayed("order-2", "2"));
  EXPECT_EQ(pay("order-2", sign(uuid, 1)).status, 422);
  EXPECT_FALSE(is_replayed("order-3-" + uuid, "3"));
  spec.key_headers.value = {.ignored = {"Webhook-Id"}};
  start();
  EXPECT_FALSE(is_replayed("order-4", uuid));
}

TEST_F(KeysOfCallers, ASignatureIsNotComparedIfItIsIgnored) {
  spec.key_headers.value = {.ignored = {"X-Signature"}};
  start();
  pay("new", "X-Signature: 1\r\n");
  EXPECT_TRUE(pay("new", "X-Signature: 2\r\n").replayed);
}

TEST_F(KeysOfCallers, OnlyTercetsOwnHeaderFreesAKey) {
  int keys = 0;
  const auto frees = [&](int status, const std::string& headers) {
    const Sent sent =
        identified({fmt::format("/headers/{}", status), headers, std::to_string(++keys)});
    EXPECT_EQ(driver.ask(sent).status, status);
    return !driver.ask(sent).replayed;
  };
  for (const int status : {200, 401, 402, 429, 500, 503}) {
    EXPECT_FALSE(frees(status, "Cache-Control: no-store\r\nRetry-After: 1\r\n")) << status;
    EXPECT_FALSE(frees(status, "Tercet-Nothing-Done: false\r\n")) << status;
    EXPECT_EQ(frees(status, "A: b\r\nTercet-Nothing-Done: true\r\n"), status != 200) << status;
  }
}

class RepeatsOfSiblings : public KeysOfCallers {
 protected:
  void SetUp() override {
    if (test::tested_format() < Format::kSixth) GTEST_SKIP();
    start_with_room(100, 100, 30s);
    driver.run_for(10s);
  }
  WallTime calendar() { return driver.replica().clocks().calendar(driver.now()); }
  Received repeat(const std::string& key, WallTime made_at) {
    const InputId call = driver.deliver(ClientInput{
        .key = key, .request = {"POST", "/count"}, .caller = CallerIdentity{}, .made_at = made_at});
    driver.run_for(10ms);
    return driver.reply_to(call).value();
  }
};

TEST_F(RepeatsOfSiblings, AreRefusedOnceTheirKeyMayHaveExpired) {
  const WallTime made = calendar();
  ASSERT_EQ(repeat("key", made).status, 200);
  driver.run_for(20s);
  EXPECT_TRUE(repeat("key", made).replayed);
  EXPECT_EQ(repeat("one that had not arrived", made).status, 200);
  driver.run_for(11s);
  EXPECT_EQ(repeat("key", made).status, 410);
  EXPECT_EQ(repeat("key", made + 1500ms).status, 410) << "its caller's calendar may be ahead";
}

TEST_F(RepeatsOfSiblings, GoByTheShortestLifetimeSinceTheirCall) {
  const WallTime made = calendar();
  ASSERT_EQ(repeat("key", made).status, 200);
  driver.run_for(31s);
  ASSERT_EQ(repeat("one that takes its place", calendar()).status, 200);
  spec.key_lifetime = 24h;
  ASSERT_EQ(driver.upgrade(spec, /*force=*/true), "");
  EXPECT_EQ(repeat("key", made).status, 410);
  EXPECT_EQ(repeat("a later one", calendar() - 10s).status, 200);
}

// See journal/bugs/restored-namesake-took-a-repeat.md.
TEST_F(RepeatsOfSiblings, AreRefusedByEveryContinuationOfANewerNamesake) {
  const WallTime made = spec.born - 1s;
  ASSERT_EQ(repeat("key", made).status, 410);
  const WallTime in_its_life = calendar() - 1s;
  ASSERT_EQ(repeat("answered", in_its_life).status, 200);
  for (const std::string key : {"lost with the first", "lost with the second"}) {
    driver = driver.successor();
    EXPECT_EQ(repeat("key", made).body, problem::kOlderThanGuest.body);
    EXPECT_TRUE(repeat("answered", in_its_life).replayed);
    EXPECT_EQ(repeat(key, in_its_life).status, 200);
  }
  driver.run_for(30s);
  EXPECT_EQ(repeat("key", made).body, problem::kKeyTooOld.body) << "or a webhook is sent as new";
}

TEST_F(KeysOfCallers, AnUpgradeChangesWhichHeadersAreCompared) {
  spec.key_headers.value = {.compared = {"X-Real-IP"}, .ignored = {"Try"}};
  ASSERT_EQ(driver.upgrade(spec, /*force=*/true), "");
  pay("key", "Try: 1\r\nX-Real-IP: a\r\n");
  EXPECT_EQ(pay("key", "Try: 1\r\nX-Real-IP: b\r\n").status, 422);
  EXPECT_TRUE(pay("key", "try: 2\r\nX-Real-IP: a\r\n").replayed);
  EXPECT_TRUE(
      driver.ask({.target = "/count", .key = "key", .headers = "Try: 3\r\nX-Real-IP: a\r\n"})
          .replayed)
      << "a gateway that names no caller";
}

TEST_F(KeysOfCallers, EachScopeHasItsOwn) {
  spec.key_headers.value = {.scope = {"X-Merchant"}};
  start();
  EXPECT_EQ(pay("order", "X-Merchant: acme\r\n" + bearer("old")).body, "1");
  EXPECT_EQ(pay("order").body, "2");
  EXPECT_EQ(pay("order", "X-Merchant: bolt\r\n").body, "3");
  restore_from_backup();
  EXPECT_EQ(pay("order", "x-merchant: acme\r\n" + bearer("old")).body, "1");
  EXPECT_EQ(pay("order", "X-Merchant: acme\r\n" + bearer("new")).status, 422);
}

TEST_F(KeysOfCallers, AScopeThatAnUpgradeAddsCarriesOutNoEarlierRequestAgain) {
  start_with_room(1, 100);
  const std::string acme = "X-Merchant: acme\r\n";
  pay("reply gone", acme);
  pay("answered", acme);
  spec.key_headers.value = {.scope = {"X-Merchant"}};
  ASSERT_EQ(driver.upgrade(spec, /*force=*/true), "");
  EXPECT_EQ(pay("reply gone", acme).status, 410);
  EXPECT_TRUE(pay("answered", acme).replayed);
  EXPECT_EQ(pay("later", acme).status, 200);
  EXPECT_EQ(pay("later", "X-Merchant: bolt\r\n").status, 200);
}

TEST_F(KeysOfCallers, AFullGuestRefusesOrdinaryKeysUntilSomeExpire) {
  start_with_room(2, 8, 1h);
  for (int key = 0; key < 10; ++key) ASSERT_EQ(pay(std::to_string(key)).status, 200);
  EXPECT_EQ(fill(), 100);
  driver.restore();
  EXPECT_EQ(driver.replica().open_outputs().back().kind, OutputKind::kFill);
  EXPECT_EQ(pay("more").body, problem::kKeysFull.body);
  for (uint32_t key = 0; key < 100; ++key) ASSERT_EQ(pay(uuid_at(driver.now(), key)).status, 200);
  EXPECT_EQ(driver.ask({"/count"}).status, 200);
  for (int key = 0; key < 10; ++key) EXPECT_EQ(pay(std::to_string(key)).status, 410);
  driver.run_for(1h);
  EXPECT_EQ(pay("more").status, 200);
  EXPECT_LT(fill(), 100);
}

TEST_F(KeysOfCallers, AFullGuestStillCarriesOutAndRemembersWhatMayHaveHadA202) {
  start_with_room(1, 1);
  for (int key = 0; key < 1000; ++key) {
    const Sent sent{.target = "/count", .key = std::to_string(key), .may_be_acknowledged = true};
    ASSERT_EQ(driver.ask(identified(sent)).status, 200);
  }
  restore_from_backup();
  for (int key = 0; key < 999; ++key) ASSERT_EQ(pay(std::to_string(key)).status, 410) << key;
}

TEST_F(KeysOfCallers, AnUpgradeMakesRoomButForgetsNoKeyBeforeItsTime) {
  start_with_room(2, 8);
  for (int key = 0; key < 10; ++key) pay(std::to_string(key));
  spec.key_history = 4;
  EXPECT_THAT(driver.upgrade(spec, /*force=*/true), testing::HasSubstr("must still remember 10"));
  spec.key_history = 9;
  ASSERT_EQ(driver.upgrade(spec, /*force=*/true), "");
  EXPECT_EQ(pay("eleventh").status, 200);
  EXPECT_EQ(pay("twelfth").status, 503);
  driver.run_for(2min);
  spec.key_lifetime = 1min;
  ASSERT_EQ(driver.upgrade(spec, /*force=*/true), "");
  EXPECT_EQ(fill(), 0);
  EXPECT_EQ(pay("twelfth").status, 200);
}

TEST_F(KeysOfCallers, NoMixOfKeysHasOneCarriedOutTwiceWithinItsLifetime) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    start_with_room(1 + random() % 20, 1 + random() % 300, 10min);
    std::vector<std::pair<std::string, VirtualTime>> done;
    size_t refused = 0;
    for (uint32_t turn = 0; turn < 1500; ++turn) {
      driver.run_for(random() % 200 == 0 ? 4min : 200ms);
      if (random() % 300 == 0) driver.restore();
      const bool is_ordinary = random() % 10 < (turn / 250 % 2 == 0 ? 0 : 1 + seed);
      const std::string key = is_ordinary ? std::to_string(turn) : uuid_at(driver.now(), turn);
      const VirtualTime sent_at = driver.now();
      if (pay(key, "", std::to_string(turn / 4)).status == 200) {
        done.emplace_back(key, sent_at);
      } else {
        ASSERT_TRUE(is_ordinary) << seed << ' ' << turn;
        ++refused;
      }
      const auto& [earlier, at] =
          done[done.size() - 1 - random() % std::min<size_t>(done.size(), 500)];
      if (driver.now() + 1s - at >= spec.key_lifetime) continue;
      const Received repeat = pay(earlier, "", "newest");
      ASSERT_TRUE(repeat.replayed || repeat.status == 410) << seed << ' ' << earlier;
    }
    EXPECT_LT(refused, 750);
  }
}

TEST_F(KeysOfCallers, TokensAgeAlikeInAReplicaFromASnapshot) {
  std::vector<Digest> hashes;
  for (const bool restores : {false, true}) {
    start_with_room(3, 1000);
    std::mt19937 random(1);
    for (int key = 0; key < 200; ++key) {
      driver.send(identified({.target = "/hold", .key = std::to_string(key)},
                             std::to_string(random() % 4)));
      driver.run_for(1ms);
      if (restores) driver.restore();
      driver.ask({"/release"});
    }
    hashes.push_back(driver.snapshot());
  }
  EXPECT_EQ(hashes[0], hashes[1]);
}

TEST_F(KeysOfCallers, AGuestThatIsRestoredFullSaysSoAtItsFirstRefusal) {
  start_with_room(1, 1);
  pay("one");
  pay("two");
  restore_from_backup();
  ASSERT_EQ(pay("three").status, 503);
  EXPECT_EQ(driver.outputs_of(OutputKind::kFill).size(), 1);
}

TEST_F(KeysOfCallers, ASignerIsAScope) {
  spec.key_headers.value = {.scope = {"Authorization"}};
  start();
  const auto signed_by = [](const char* who, int day) {
    return fmt::format("Authorization: AWS4-HMAC-SHA256 Credential={0}/{1}, Signature={1}\r\n", who,
                       day);
  };
  const std::string order = "6f1c2a9e-3b7d-4e58-9a41-0c5d8e2f7b13";
  EXPECT_EQ(pay(order, signed_by("ann", 1)).body, "1");
  EXPECT_EQ(pay(order, signed_by("bob", 1)).body, "2");
  EXPECT_EQ(pay(order, signed_by("ann", 2)).body, "1");
}

TEST(CallerOfAnInput, IsEncodedBeforeItsKey) {
  const Bytes encoded =
      encode(Input(ClientInput{"k", {"GET", "/"}, CallerIdentity{"h", "t", true}, true}));
  EXPECT_EQ(to_hex(encoded), "00010001680174010001016b03474554012f0000");
  EXPECT_EQ(encode(decode<Input>(encoded).value()), encoded);
}

TEST_F(KeysOfCallers, ATokenIsRememberedAsLongAsItsRepliesHoweverManyFollow) {
  const std::string cookie = "Cookie: a=b\r\n";
  pay("foreign", bearer("theirs") + cookie);
  for (int token = 0; token < 1000; ++token) {
    pay(std::to_string(token), bearer(std::to_string(token)) + cookie);
    log_token(std::to_string(token));
  }
  pay("waiting", bearer("not taken yet") + cookie);
  driver.deliver(CheckedToken{sha256("not taken yet")});
  driver = Driver("puppet", spec, driver.replica().export_state().value());
  driver.restore();
  for (int token = 0; token < 1000; ++token)
    ASSERT_TRUE(pay(std::to_string(token), cookie, "last").replayed) << token;
  EXPECT_TRUE(pay("waiting", cookie, "last").replayed);
  EXPECT_EQ(pay("0", "Cookie: a=c\r\n", "last").status, 422);
  EXPECT_EQ(pay("0", bearer("theirs") + cookie).status, 422);
  EXPECT_EQ(pay("foreign", cookie, "last").status, 422);
}

TEST_F(KeysOfCallers, ATokenInUseOutlastsEveryTurnOfTheTableAndTakesNoRepliesPlace) {
  start_with_room(3, 1000);
  log_token("ours");
  for (int key = 0; key < 50; ++key) {
    pay(std::to_string(key), bearer("ours"));
    ASSERT_TRUE(pay(std::to_string(std::max(key - 2, 0)), "", "next").replayed) << key;
  }
  for (int key = 50; key < 70; ++key) pay(std::to_string(key), "", "next");
  EXPECT_TRUE(pay("69", bearer("next")).replayed);
  EXPECT_EQ(pay("69", bearer("ours")).status, 422) << "it has gone with its replies";
}

TEST_F(KeysOfCallers, AReplyOfTheSecondFormatIsOpenedOnceItsTenantNamesItsToken) {
  driver = restore_format2_guest(spec);
  log_token("first");
  ASSERT_EQ(pay("ours", "", "second").status, 422);

  std::vector<KnownToken> known;
  note_text_of_token(spec, "first", known);
  driver.deliver(CheckedToken{from_hex(known.at(0).hash + known.at(0).print)});
  EXPECT_TRUE(pay("ours", "", "second").replayed);
  EXPECT_EQ(pay("foreign", "", "second").status, 422);
}

}  // namespace
}  // namespace tercet::replica
