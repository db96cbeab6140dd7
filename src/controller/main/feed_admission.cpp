#include "controller/main/feed_admission.h"

#include <algorithm>

#include "guest/process/message_rules.h"
#include "guest/process/webhook.h"
#include "platform/os/origin_pattern.h"

namespace tercet::controller {

// A wrong URL is not repeated, since it may hold a password.
Result<> check_feed(const Revision& next) {
  constexpr size_t kLongestUrl = 2048;
  // Requests wait at a quarter of the limit, and webhooks take up to half of that.
  constexpr uint32_t kFewestOpenCalls = 16;
  const std::string& url = next.calls.value.feed.value;
  if (url.empty()) return {};
  const auto malformed = fail(
      "--feed takes a URL of up to {} bytes, such as https://reports.example/feed", kLongestUrl);
  const Call call{guest::Webhook::kAttemptTimeout, {"POST", url}};
  if (url.size() > kLongestUrl || guest::check_call(call) != guest::MessageVerdict::kAccepted)
    return malformed;
  if (guest::authority_of(url).find('@') != ByteView::npos) {
    return fail("--feed must not hold a password: give the header's value as --secret {}=FILE",
                CallSettings::kFeedAuthorization);
  }
  const Result<net::Origin> origin = net::parse_origin(guest::origin_of(url));
  if (!origin) return malformed;
  if (std::ranges::none_of(next.allowed_calls, [&](const std::string& each) {
        return net::OriginPattern::parse(each).value().covers(*origin);
      })) {
    return fail("the feed goes to {}: give that with --allow-call too, or give --no-feed",
                guest::origin_of(url));
  }
  if (next.calls.value.open_calls < kFewestOpenCalls)
    return fail("with a feed, --open-calls must be at least {}", kFewestOpenCalls);
  return guest::Webhook::of_feed(next.secrets.value, "").map([](const auto&) {});
}

}  // namespace tercet::controller
