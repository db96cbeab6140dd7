// A client that follows a redirect keeps its headers, and so its idempotency key. Its second
// request is no misuse of that key. To refuse it would tell a client that has paid that it has not.
#pragma once

#include "common/base/format_rules.h"
#include "common/exchange/exchange.h"
#include "common/exchange/header_lines.h"

namespace tercet::format_rules {
constexpr Rule lets_keys_follow_redirects{Format::kSixth};
}  // namespace tercet::format_rules

namespace tercet::replica {

enum class Sequel : uint8_t {
  kNone,
  kRead,       // A GET or a HEAD, which needs no key.
  kResent,     // Another method, at the place that has moved. It needs a key of its own.
  kElsewhere,  // The place has moved, but not to this request's. A later redirect may lead there.
};

// Whether `target`, which is below the guest's URL, can be where `location` leads. The URL that the
// client asked for is not known here, so only their ends are compared.
inline bool may_lead_to(ByteView location, ByteView target) {
  location = location.substr(0, location.find('#'));
  if (const size_t slash = location.find_first_of("/?");
      slash != ByteView::npos && location.substr(slash).starts_with("//")) {
    location.remove_prefix(std::min(location.find_first_of("/?", slash + 2), location.size()));
  }
  while (location.starts_with("./") || location.starts_with("../"))
    location.remove_prefix(location.find('/') + 1);
  if (location.empty()) location = "/";
  if (location.starts_with("/g/") &&
      location.substr(std::min(location.find('/', 3), location.size())) == target)
    return true;
  return location.starts_with('/') ? target == location : target.ends_with(location);
}

// What `request` is to the client that got `reply` for another request.
inline Sequel sequel_to(const Response& reply, const Request& request) {
  const bool has_moved = reply.status == 301 || reply.status == 307 || reply.status == 308;
  if (!has_moved && reply.status != 302 && reply.status != 303) return Sequel::kNone;
  if (request.method == "GET" || request.method == "HEAD") return Sequel::kRead;
  // The first request may have paid, and have redirected to its own URL.
  if (!has_moved) return Sequel::kNone;
  for (ByteView rest = reply.headers; !rest.empty();) {
    const bool is_location =
        header_lines::is_named(header_lines::take_until(rest, ':'), "location");
    const ByteView value = header_lines::take_until(rest, '\n');
    if (is_location && may_lead_to(value, request.target)) return Sequel::kResent;
  }
  return Sequel::kElsewhere;
}

}  // namespace tercet::replica
