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

bool has_header(const Bytes& headers, ByteView lower_case_name) {
  return absl::AsciiStrToLower('\n' + headers).find(fmt::format("\n{}:", lower_case_name)) !=
         Bytes::npos;
}

Bytes percent_decoded(ByteView text) {
  Bytes decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '%' && at + 2 < text.size() && absl::ascii_isxdigit(text[at + 1]) &&
        absl::ascii_isxdigit(text[at + 2])) {
      decoded += absl::HexStringToBytes(Bytes(text.substr(at + 1, 2)));
      at += 2;
    } else {
      decoded += text[at];
    }
  }
  return decoded;
}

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
  Webhook webhook{layout.retry_seconds == 0 ? kUsualRetrySpan : 1s * layout.retry_seconds,
                  Bytes(url), Bytes(headers), Bytes(key), encoded};
  if (key.starts_with(kBase64KeyPrefix) &&
      (!absl::Base64Unescape(Bytes(key.substr(kBase64KeyPrefix.size())), &webhook.signing_key) ||
       webhook.signing_key.empty()))
    return std::nullopt;
  return webhook;
}

bool Webhook::can_be_sent(ByteView encoded) {
  std::optional<Webhook> webhook = parse(encoded);
  if (!webhook) return false;
  webhook->move_credentials_to_header();
  return has_sound_origin(webhook->url) &&
         webhook->headers.size() <= kMaxHeaders - kRoomForAddedHeaders;
}

void Webhook::move_credentials_to_header() {
  const ByteView authority = authority_of(url);
  const size_t end = authority.rfind('@');
  if (end == ByteView::npos) return;
  Bytes credentials = percent_decoded(authority.substr(0, end));
  if (authority.find(':') > end) credentials += ':';
  if (end > 0 && !has_header(headers, "authorization"))
    headers += fmt::format("Authorization: Basic {}\r\n", absl::Base64Escape(credentials));
  url.erase(authority.data() - url.data(), end + 1);
}

Bytes Webhook::headers_of_attempt(ByteView id, uint64_t unix_seconds) const {
  Bytes all(headers);
  if (!has_header(headers, "idempotency-key")) all += fmt::format("Idempotency-Key: {}\r\n", id);
  if (signing_key.empty()) return all;
  const Bytes signature = crypto::hmac(*crypto::find_hash(kSha256Number), signing_key,
                                       fmt::format("{}.{}.{}", id, unix_seconds, body));
  return all +
         fmt::format("Webhook-Id: {}\r\nWebhook-Timestamp: {}\r\nWebhook-Signature: v1,{}\r\n", id,
                     unix_seconds, absl::Base64Escape(signature));
}

}  // namespace tercet::guest
