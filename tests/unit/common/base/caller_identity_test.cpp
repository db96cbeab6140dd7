// Gateways and replicas of different releases must name one caller alike, and recorded keys keep
// the name. So these compare with what release 0.3.0 computed, for many drawn headers.
#include "common/model/caller_identity.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/exchange/retry_rules.h"

namespace tercet {
namespace {

class CallerIdentityTest : public testing::Test {
 protected:
  ByteView any(std::initializer_list<ByteView> texts) {
    return texts.begin()[random() % texts.size()];
  }
  // Made of the words of the rules, so that many match one, or nearly do.
  Bytes any_name() {
    Bytes name;
    for (size_t words = 1 + random() % 3; words > 0; --words) {
      name += any({"x",
                   "x-b3",
                   "accept",
                   "content",
                   "type",
                   "host",
                   "sec-ch",
                   "sw8",
                   "b3",
                   "ot",
                   "request",
                   "id",
                   "user",
                   "agent",
                   "client-ip",
                   "date",
                   "retry",
                   "count",
                   "cf",
                   "ray",
                   "cookie",
                   "signature",
                   "input",
                   "authorization",
                   "cloudfront-viewer",
                   "country",
                   "x-cloudtasks",
                   "task",
                   "tracer",
                   "traceparent",
                   "timeout",
                   "ms",
                   "idempotency-key",
                   "api",
                   "forwarded",
                   "for",
                   ""});
      if (words > 1 && random() % 8 != 0) name += '-';
    }
    return name;
  }
  Bytes any_headers() {
    Bytes headers;
    for (size_t lines = random() % 12; lines > 0; --lines) {
      Bytes name = random() % 4 == 0 ? Bytes(any({"authorization", "cookie", "api"})) : any_name();
      if (!name.empty() && name[0] != '-' && random() % 2 == 0) name[0] ^= 0x20;
      headers.append(name).append(": ");
      headers.append(any({"", "1", "2", "Bearer one", "bearer two", "b=2; a=1", "keyid=\"ann\"",
                          "AWS4-HMAC Credential=KEY/x", "Signature keyId=\"bob\""}));
      headers.append("\r\n");
    }
    return headers;
  }

  std::mt19937 random{1};
  uint64_t sum = 0;
};

TEST_F(CallerIdentityTest, TheSameNamesMayChangeOnARetryAsEver) {
  size_t changing = 0;
  for (int round = 0; round < 200'000; ++round) {
    const bool may_change = may_change_on_retry(any_name());
    changing += may_change;
    sum = checksum(encode(may_change), sum);
  }
  EXPECT_EQ(changing, 49729u);
  EXPECT_EQ(sum, 12749269718894816457u);
}

TEST_F(CallerIdentityTest, CallersScopesAndSignaturesHaveTheSameHashesAsEver) {
  GuestSpec listing;
  listing.key_headers = {KeyHeaders{{"Date"}, {"Api", "authorization"}}};
  const GuestSpec plain;
  for (int round = 0; round < 20'000; ++round) {
    const GuestSpec& spec = round % 3 == 0 ? listing : plain;
    const Bytes headers = any_headers();
    Bytes storage;
    const CallerIdentity caller =
        identify_caller(spec, headers, round % 2 == 0 ? "" : sha256("token"), storage);
    sum = checksum(encode(caller, signatures_of(spec, "order-1", headers),
                          scope_of_keys({"Api", "Cookie", "authorization"}, headers)),
                   sum);
  }
  EXPECT_EQ(sum, 3026247870771654818u);
}

}  // namespace
}  // namespace tercet
