#include "guest/process/webhook.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "guest/crypto/hash.h"
#include "guest/files/store_pages.h"
#include "guest/process/message_rules.h"

namespace tercet::guest {
namespace {

struct WebhookLayout {
  uint32_t retry_seconds;
  std::array<uint32_t, 3> sizes;  // Of the URL, the headers and the signing key.
};

constexpr size_t kRoomForAddedHeaders = 1024;
constexpr size_t kMaxSigningKey = 1024;
constexpr ByteView kBase64KeyPrefix = "whsec_";
constexpr uint64_t kSha256Number = 256;

}  // namespace

std::optional<Webhook> Webhook::parse(ByteView encoded) {
  const auto layout = files::load_at<WebhookLayout>(encoded, 0);
  if (encoded.size() < sizeof layout) return std::nullopt;
  encoded.remove_prefix(sizeof layout);
  std::array<ByteView, 3> parts;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (layout.sizes[i] > encoded.size()) return std::nullopt;
    parts[i] = encoded.substr(0, layout.sizes[i]);
    encoded.remove_prefix(layout.sizes[i]);
  }
  const auto [url, headers, key] = parts;
  if (headers.size() > kMaxHeaders - kRoomForAddedHeaders || key.size() > kMaxSigningKey ||
      check_call({kAttemptTimeout, {"POST", url, headers, encoded}}) != MessageVerdict::kAccepted)
    return std::nullopt;
  Webhook webhook{layout.retry_seconds == 0 ? kUsualRetrySpan : 1s * layout.retry_seconds, url,
                  headers, Bytes(key), encoded};
  if (key.starts_with(kBase64KeyPrefix) &&
      (!absl::Base64Unescape(Bytes(key.substr(kBase64KeyPrefix.size())), &webhook.signing_key) ||
       webhook.signing_key.empty()))
    return std::nullopt;
  return webhook;
}

Bytes Webhook::headers_of_attempt(ByteView id, uint64_t unix_seconds) const {
  Bytes all(headers);
  if (absl::AsciiStrToLower('\n' + all).find("\nidempotency-key:") == Bytes::npos)
    all += fmt::format("Idempotency-Key: {}\r\n", id);
  if (signing_key.empty()) return all;
  const Bytes signature = crypto::hmac(*crypto::find_hash(kSha256Number), signing_key,
                                       fmt::format("{}.{}.{}", id, unix_seconds, body));
  return all +
         fmt::format("Webhook-Id: {}\r\nWebhook-Timestamp: {}\r\nWebhook-Signature: v1,{}\r\n", id,
                     unix_seconds, absl::Base64Escape(signature));
}

}  // namespace tercet::guest
