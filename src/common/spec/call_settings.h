// A guest's settings for its calls to partners, beside the origins that it may call.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/fields.h"
#include "common/base/format.h"
#include "common/base/result.h"
#include "common/base/time.h"

namespace tercet {

struct CallSettings {
  // Requests wait at a quarter of the limit, and 5,000 calls a second that take 2 s are 10,000.
  static constexpr uint32_t kUsualOpenCalls = 50'000;
  static constexpr uint32_t kFewestOpenCalls = 4;
  static constexpr uint32_t kMostOpenCalls = 200'000;
  static constexpr Duration kUsualReplyTimeout = 10s;
  static constexpr Duration kLongestReplyTimeout = 120s;
  // The secrets of these names go with each batch of a feed.
  static constexpr const char* kFeedSigningKey = "feed-signing-key";
  static constexpr const char* kFeedAuthorization = "feed-authorization";

  uint32_t open_calls = kUsualOpenCalls;  // Beyond so many, a call fails.
  std::optional<Duration> reply_timeout;  // After this a client gets 504. Empty for the usual.
  // Those of `allowed_calls` that only a class of the operator's covers, such as "https://*". The
  // tenant may control their names, so they lead only to public addresses, as the class does.
  std::vector<std::string> public_only;
  // The tenant's word that the store holds all that the program knows. In format 5 it also lets the
  // old program of an upgrade finish beside the new one, so no new order of that format has it.
  bool overlap = false;
  // The URL to which the store's commits are posted. There is none by default, since only the
  // tenant can name a receiver. Give one for reports and exports. See journal/a-feed-of-commits.md.
  Since<Format::kSixth, std::string> feed;

  Result<> check() const {
    if (open_calls >= kFewestOpenCalls && open_calls <= kMostOpenCalls) return {};
    return fail("--open-calls must be from {} to {}", kFewestOpenCalls, kMostOpenCalls);
  }

  bool operator==(const CallSettings&) const = default;
  TERCET_FIELDS(open_calls, reply_timeout, public_only, overlap, feed)
};

}  // namespace tercet
