#include "gateway/front/call_repeats.h"

#include <algorithm>
#include <charconv>
#include <ctime>
#include <utility>

#include "common/exchange/call_key.h"
#include "common/exchange/siblings.h"
#include "platform/http/headers.h"
#include "platform/http/idempotent_origin.h"

namespace tercet::front {
namespace {

using http::IdempotentOrigin;

// RFC 9110, 9.2.1.
bool is_safe_method(ByteView method) {
  return method == "GET" || method == "HEAD" || method == "OPTIONS" || method == "TRACE";
}

bool is_idempotent(ByteView method) {
  return is_safe_method(method) || method == "PUT" || method == "DELETE";
}

// A server may take two keys for none.
bool has_rival_keys(const Request& call, ByteView name) {
  size_t keys = 0;
  for (ByteView rest = call.headers; const auto header = http::take_header(rest);)
    keys += header->is(name) && !header->value.empty();
  return keys > 1;
}

// And an empty one too.
void drop_empty_lines(Bytes& headers, ByteView name) {
  const Bytes given = std::exchange(headers, {});
  for (ByteView rest = given; const auto header = http::take_header(rest);) {
    if (!header->value.empty() || !header->is(name))
      http::append_header(headers, header->name, header->value);
  }
}

// Servers that have a header of their own often take nothing but a UUID.
Bytes as_uuid(const Digest& key) {
  return fmt::format("{:08x}-{:04x}-4{:03x}-8{:03x}-{:012x}", key.high >> 32,
                     key.high >> 16 & 0xffff, key.high & 0xfff, key.low >> 48 & 0xfff,
                     key.low & 0xffff'ffff'ffff);
}

// The three forms of RFC 9110, 5.6.7.
std::optional<std::time_t> parse_http_date(ByteView text) {
  const std::string terminated(text);
  for (const char* form : {"%a, %d %b %Y %T", "%a, %d-%b-%y %T", "%a %b %d %T %Y"}) {
    std::tm parts{};
    if (strptime(terminated.c_str(), form, &parts)) return timegm(&parts);
  }
  return std::nullopt;
}

}  // namespace

bool has_own_key(const Request& call) {
  return http::find_header(call.headers, IdempotentOrigin::kUsualHeader).has_value();
}

bool may_send_again(const GuestSpec& spec, const AllowedOrigins& origins, const Request& call,
                    VirtualTime made) {
  if (is_idempotent(call.method)) return true;
  if (made < spec.idempotent_since.value) return false;
  const std::optional<ByteView> declared = origins.key_header_for(call.target);
  return declared ? !has_rival_keys(call, *declared) : has_own_key(call);
}

Duration repeat_window(const GuestSpec& spec, const AllowedOrigins& origins, const Request& call,
                       VirtualTime made) {
  if (is_safe_method(call.method)) return Duration::max();
  return may_send_again(spec, origins, call, made) ? kOldestReplayedCall + kLatestResending : 0ns;
}

// Its replicas know best what they have forgotten. A key that Tercet made shows its own age.
Duration repeat_window(const Request& call, const GuestSpec& sibling) {
  const bool judges_age = format_rules::refuses_late_repeats(sibling.format) || !has_own_key(call);
  return judges_age ? Duration::max() : surely_remembered_for(sibling.key_lifetime);
}

void add_call_keys(const AllowedOrigins& origins, const Call& call, Bytes& headers) {
  const auto own = http::find_header(call.request.headers, IdempotentOrigin::kUsualHeader);
  if (!http::find_header(headers, IdempotentOrigin::kUsualHeader)) {
    http::append_header(headers, IdempotentOrigin::kUsualHeader, quoted_call_key(call.key));
  }
  const std::optional<ByteView> declared = origins.key_header_for(call.request.target);
  if (!declared) return;
  if (http::find_header(headers, *declared)) drop_empty_lines(headers, *declared);
  if (!http::find_header(headers, *declared))
    http::append_header(headers, *declared, own ? Bytes(*own) : as_uuid(call.key));
}

RepeatVerdict judge_repeat(ByteView method, const Response& answer) {
  const uint16_t status = answer.status;
  if (status == 0) return RepeatVerdict::kUnknown;
  if (status < 400 ||
      http::lists_token(http::find_header(answer.headers, "idempotent-replayed").value_or(""),
                        "true"))
    return RepeatVerdict::kOutcome;
  constexpr uint16_t kNotNow[] = {408, 409, 422, 423, 425, 429, 503};
  if (std::ranges::count(kNotNow, status) > 0) return RepeatVerdict::kAskAgain;
  // No sending has changed anything, so this answer is as true as the first one's.
  if (is_safe_method(method)) return RepeatVerdict::kOutcome;
  return status >= 500 || http::find_header(answer.headers, "retry-after")
             ? RepeatVerdict::kAskAgain
             : RepeatVerdict::kUnknown;
}

Duration retry_after(ByteView headers, WallTime now) {
  constexpr int64_t kDay = 24 * 3600;
  const ByteView text = http::find_header(headers, "retry-after").value_or("");
  int64_t seconds = 0;
  if (const auto date = parse_http_date(text)) {
    // By the server's own calendar, if it gives that.
    const auto sent = parse_http_date(http::find_header(headers, "date").value_or(""));
    seconds = *date - sent.value_or(now.time_since_epoch() / 1s);
  } else if (std::from_chars(text.begin(), text.end(), seconds).ec ==
             std::errc::result_out_of_range) {
    seconds = kDay;
  }
  return std::chrono::seconds(std::clamp<int64_t>(seconds, 0, kDay));
}

}  // namespace tercet::front
