// A POST that a transaction leaves in the outbox. sdk/tercet_timers.h describes its bytes.
#pragma once

#include <optional>

#include "common/exchange/exchange.h"

namespace tercet::guest {

struct Webhook {
  static constexpr Duration kAttemptTimeout = 30s;
  static constexpr Duration kUsualRetrySpan = 72h;

  // Empty unless it can be sent. The views are into `encoded`, which need not be trusted.
  static std::optional<Webhook> parse(ByteView encoded);

  // With its idempotency key, and with a signature by Standard Webhooks if it has a signing key.
  Bytes headers_of_attempt(ByteView id, uint64_t unix_seconds) const;
  ByteView origin() const { return url.substr(0, url.find_first_of("/?", url.find("//") + 2)); }

  Duration retry_for;
  ByteView url;
  ByteView headers;
  Bytes signing_key;
  ByteView body;
};

}  // namespace tercet::guest
