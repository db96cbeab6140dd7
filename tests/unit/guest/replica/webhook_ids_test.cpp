// A signed webhook has one id, and is signed for that.
#include <gtest/gtest.h>

#include "guest/process/webhook.h"

namespace tercet::guest {
namespace {

Bytes signed_webhook_with(ByteView headers) {
  constexpr ByteView kUrl = "http://merchant/", kKey = "key";
  const uint32_t layout[] = {0, kUrl.size(), static_cast<uint32_t>(headers.size()), kKey.size()};
  return Bytes(reinterpret_cast<const char*>(layout), sizeof layout) +
         fmt::format("{}{}{}body", kUrl, headers, kKey);
}

Bytes attempt_of(const Bytes& name, ByteView headers, Format format = Format::kSixth) {
  const Bytes encoded = signed_webhook_with(headers);
  return Webhook::parse(encoded).value().headers_of_attempt({.name = name}, 1234, format);
}

TEST(WebhookIds, AProgramsOwnTakesThePlaceOfTercets) {
  constexpr ByteView kKey = "Idempotency-Key: k\r\n";
  const Bytes with_own = Bytes(kKey) + "Webhook-Id: evt_7\r\n";
  EXPECT_EQ(attempt_of("random", with_own), attempt_of("evt_7", kKey));
  EXPECT_NE(attempt_of("random", with_own, Format::kFifth).find("Webhook-Id: random"), Bytes::npos);
}

TEST(WebhookIds, AHeaderThatWouldSpoilTheSignatureFailsTheCommit) {
  EXPECT_TRUE(Webhook::can_be_sent(signed_webhook_with("webhook-id: 7\r\n"), Format::kSixth));
  for (const ByteView headers : {"Webhook-Signature: v1,a\r\n", "webhook-timestamp: 1\r\n",
                                 "Webhook-Id: 1\r\nWebhook-Id: 2\r\n", "Webhook-Id: \r\n"}) {
    EXPECT_FALSE(Webhook::can_be_sent(signed_webhook_with(headers), Format::kSixth)) << headers;
    EXPECT_TRUE(Webhook::can_be_sent(signed_webhook_with(headers), Format::kFifth)) << headers;
  }
}

}  // namespace
}  // namespace tercet::guest
