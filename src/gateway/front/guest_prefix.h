// A guest that is called at /g/NAME/PATH sees only /PATH, so its redirect to /reports/ would send
// the client to no guest. The gateway puts the prefix back, as a reverse proxy does.
#pragma once

#include "common/exchange/header_lines.h"
#include "platform/http/headers.h"

namespace tercet::front {

constexpr ByteView kGuestPrefix = "/g/";

inline bool is_location(const http::Header& header) {
  return header.is("location") || header.is("content-location");
}

// Whether it is that of a JavaScript guest's `request.url`, whose host is in lower case. A shard of
// the service NAME knows itself as NAME.NUMBER, which is no real host.
inline bool is_own_origin(ByteView origin, ByteView guest_name) {
  const Bytes called = "http://" + Bytes(guest_name);
  if (!header_lines::is_named(take_prefix(origin, called.size()), called)) return false;
  return origin.empty() || (origin.size() > 1 && origin.front() == '.' &&
                            origin.find_first_not_of("0123456789", 1) == ByteView::npos);
}

// A location means the guest itself if it begins at the root, or at its own origin. A path under
// /g/ already names a guest.
inline Bytes with_guest_prefix(ByteView location, ByteView guest_name) {
  const ByteView origin =
      location.substr(0, location.find_first_of("/?#", ByteView("http://").size()));
  ByteView path = location;
  if (is_own_origin(origin, guest_name)) {
    path.remove_prefix(origin.size());
  } else if (!location.starts_with('/') || location.starts_with("//")) {
    return Bytes(location);
  }
  if (path.starts_with(kGuestPrefix)) return Bytes(path);
  return Bytes(kGuestPrefix).append(guest_name).append(path);
}

}  // namespace tercet::front
