#include "common/exchange/retry_rules.h"

#include <algorithm>
#include <array>

#include "common/exchange/header_lines.h"
#include "common/exchange/key_stamp.h"

namespace tercet {
namespace {

using header_lines::is_named, header_lines::take_until;

constexpr ByteView kChangingNames[] = {
    // The message, its transport and the client's software.
    "accept", "accept-charset", "accept-encoding", "accept-language", "cache-control",
    "content-digest", "content-length", "content-md5", "content-type", "digest", "dnt",
    "early-data", "host", "idempotency-key", "max-forwards", "pragma", "prefer", "priority",
    "referer", "repr-digest", "x-goog-api-client", "x-stripe-client-telemetry",
    // The path that it took.
    "akamai-origin-hop", "cdn-loop", "cf-connecting-ipv6", "cf-ew-via", "cf-pseudo-ipv4", "cf-ray",
    "cf-visitor", "cloudfront-forwarded-proto", "fastly-ff", "forwarded", "via", "x-amz-cf-id",
    "x-arr-log-id", "x-azure-clientip", "x-azure-ref", "x-azure-requestchain", "x-azure-socketip",
    "x-client-port", "x-forwarded-by", "x-forwarded-host", "x-forwarded-path", "x-forwarded-port",
    "x-forwarded-prefix", "x-forwarded-proto", "x-forwarded-protocol", "x-forwarded-scheme",
    "x-forwarded-server", "x-forwarded-ssl", "x-original-host", "x-scheme", "x-timer", "x-varnish",
    "x-vercel-id", "cf-connecting-ip", "x-real-ip",
    // Where the client's address is.
    "cf-ipcity", "cf-ipcontinent", "cf-ipcountry", "cf-iplatitude", "cf-iplongitude",
    "cf-metro-code", "cf-postal-code", "cf-region", "cf-region-code", "cf-timezone",
    "cloudfront-viewer-address", "cloudfront-viewer-asn", "cloudfront-viewer-city",
    "cloudfront-viewer-http-version", "cloudfront-viewer-tls",
    // Envoy's. Its x-envoy-downstream-service-cluster names the caller.
    "x-envoy-decorator-operation", "x-envoy-downstream-service-node", "x-envoy-external-address",
    "x-envoy-internal", "x-envoy-original-path", "x-envoy-retry-on",
    // Tracing and timing.
    "b3", "baggage", "correlation-context", "grpc-trace-bin", "newrelic", "request-context",
    "sentry-trace", "sw8", "x-cloud-trace-context", "x-dynatrace", "x-ot-span-context",
    "x-queue-start", "x-request-start"};

constexpr ByteView kChangingPrefixes[] = {
    // SDKs, browsers and queues.
    "amz-sdk-", "cloudfront-is-", "cloudfront-viewer-country", "sec-ch-", "sec-fetch-",
    "x-amzn-tls-", "x-cloudtasks-task", "x-slack-retry-", "x-stainless-",
    // Tracing.
    "ot-baggage-", "ot-tracer-", "sw8-", "uberctx-", "x-b3-", "x-datadog-", "x-instana-",
    "x-newrelic-"};

// Each is the whole name, or follows a hyphen.
constexpr ByteView kChangingLastWords[] = {
    // The ids of one try.
    "correlation-id", "correlationid", "request-id", "requestid", "span-id", "spanid", "trace-id",
    "traceid", "traceparent", "tracestate", "unique-id",
    // Counts of tries, and the time that is left.
    "attempt", "attempt-count", "attempt-number", "attempts", "deadline", "retries", "retry",
    "retry-count", "timeout", "timeout-ms",
    // Signatures, and what makes each one new.
    "date", "nonce", "request-time", "signature", "signature-input", "timestamp",
    // The client's address and software.
    "client-ip", "forwarded-for", "user-agent"};

// A list of texts, to be asked about each header of each request. It knows from a length and a
// last letter which few texts to compare.
template <const auto& kTexts>
class Vocabulary {
 public:
  constexpr Vocabulary() {
    for (size_t at = 0; at < std::size(kTexts); ++at)
      next_[at] = std::exchange(first_[bucket_of(kTexts[at])], at + 1);
  }
  bool contains(ByteView text) const {
    if (text.empty()) return false;
    for (uint8_t number = first_[bucket_of(text)]; number != 0; number = next_[number - 1]) {
      if (kTexts[number - 1] == text) return true;
    }
    return false;
  }

 private:
  static_assert(std::size(kTexts) < 255);
  static constexpr uint8_t bucket_of(ByteView text) { return 29 * text.size() + text.back(); }

  // Chains of texts, by their numbers from 1.
  std::array<uint8_t, 256> first_{};
  std::array<uint8_t, std::size(kTexts)> next_{};
};

}  // namespace

bool may_change_on_retry(ByteView name) {
  static constexpr Vocabulary<kChangingNames> kNames;
  static constexpr Vocabulary<kChangingLastWords> kLastWords;
  if (name.empty()) return false;
  if (kNames.contains(name) || kLastWords.contains(name)) return true;
  for (size_t at = 0; at < name.size(); ++at) {
    if (name[at] == '-' && kLastWords.contains(name.substr(at + 1))) return true;
  }
  return std::ranges::any_of(kChangingPrefixes, [&](ByteView prefix) {
    return prefix.front() == name.front() && name.starts_with(prefix);
  });
}

bool is_random_key(ByteView key) {
  constexpr size_t kSize = 36, kVersion = 14;
  const ByteView label = key.substr(0, key.size() - std::min(key.size(), kSize));
  // In "order-1001-UUID" the UUID is more likely a merchant's, which others may know.
  if (label.find_first_of("0123456789") != ByteView::npos) return false;
  key.remove_prefix(label.size());
  if (key.size() != kSize || key[kVersion] != '4') return stamp_of(key) != kNoStamp;
  char as_version7[kSize];
  key.copy(as_version7, kSize);
  as_version7[kVersion] = '7';
  return stamp_of({as_version7, kSize}) != kNoStamp;
}

bool says_nothing_was_done(const Response& reply) {
  return reply.status >= 400 && has_true_header(reply.headers, kNothingDoneHeader);
}

bool has_true_header(ByteView headers, ByteView wanted) {
  while (!headers.empty()) {
    const ByteView name = take_until(headers, ':');
    if (is_named(take_until(headers, '\n'), "true") && is_named(name, wanted)) return true;
  }
  return false;
}

}  // namespace tercet
