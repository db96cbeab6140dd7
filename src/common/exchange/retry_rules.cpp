#include "common/exchange/retry_rules.h"

#include <algorithm>
#include <unordered_set>

#include "common/base/format_rules.h"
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

bool frees_key_in_format4(const Response& reply) {
  const uint16_t status = reply.status;
  if (status / 100 != 4 && status != 503) return false;
  bool is_unapplied = status == 401 || status == 408 || status == 425 || status == 429;
  bool has_no_store = false;
  for (ByteView headers = reply.headers; !headers.empty();) {
    const ByteView name = take_until(headers, ':');
    ByteView value = take_until(headers, '\n');
    is_unapplied |= is_named(name, "retry-after");
    if (!is_named(name, "cache-control")) continue;
    while (!value.empty()) has_no_store |= is_named(take_until(value, ','), "no-store");
  }
  return is_unapplied && has_no_store;
}

}  // namespace

bool may_change_on_retry(ByteView name) {
  static const std::unordered_set<ByteView> names(std::begin(kChangingNames),
                                                  std::end(kChangingNames));
  const auto begins_it = [&](ByteView prefix) { return name.starts_with(prefix); };
  const auto ends_it = [&](ByteView words) {
    return name == words || (name.ends_with(words) && name[name.size() - words.size() - 1] == '-');
  };
  return names.contains(name) || std::ranges::any_of(kChangingPrefixes, begins_it) ||
         std::ranges::any_of(kChangingLastWords, ends_it);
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

bool says_nothing_was_done(const Response& reply, Format format) {
  if (reply.status < 400 || !format_rules::frees_keys(format)) return false;
  if (!format_rules::frees_keys_by_own_header(format)) return frees_key_in_format4(reply);
  return has_true_header(reply.headers, kNothingDoneHeader);
}

bool has_true_header(ByteView headers, ByteView wanted) {
  while (!headers.empty()) {
    const ByteView name = take_until(headers, ':');
    if (is_named(take_until(headers, '\n'), "true") && is_named(name, wanted)) return true;
  }
  return false;
}

}  // namespace tercet
