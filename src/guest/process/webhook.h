// A POST that a transaction leaves in the outbox. sdk/tercet_timers.h describes its bytes.
#pragma once

#include <optional>

#include "common/exchange/exchange.h"

namespace tercet::guest {

struct Webhook {
  static constexpr Duration kAttemptTimeout = 30s;
  static constexpr Duration kUsualRetrySpan = 72h;

  // Empty if it is malformed. The body is a view into `encoded`, which need not be trusted.
  static std::optional<Webhook> parse(ByteView encoded);

  // Whether a gateway would take its URL and its headers, once its credentials are moved.
  static bool can_be_sent(ByteView encoded);

  // With its idempotency key, and with a signature by Standard Webhooks if it has a signing key.
  Bytes headers_of_attempt(ByteView id, uint64_t unix_seconds) const;
  // Turns the URL's "user:password@" into an Authorization header, unless it has one already.
  void move_credentials_to_header();

  Duration retry_for;
  Bytes url;
  Bytes headers;
  Bytes signing_key;
  ByteView body;
};

}  // namespace tercet::guest
