// A guest that is called at /g/NAME/PATH sees only /PATH, so its redirect to /reports/ would send
// the client to no guest. The gateway puts the prefix back, as a reverse proxy does.
#pragma once

#include <utility>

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

inline ByteView origin_of_location(ByteView location) {
  return location.substr(0, location.find_first_of("/?#", ByteView("http://").size()));
}

// A location means the guest itself if it begins at the root, or at its own origin. A path under
// /g/ already names a guest.
inline Bytes with_guest_prefix(ByteView location, ByteView guest_name) {
  const ByteView origin = origin_of_location(location);
  ByteView path = location;
  if (is_own_origin(origin, guest_name)) {
    path.remove_prefix(origin.size());
  } else if (!location.starts_with('/') || location.starts_with("//")) {
    return Bytes(location);
  }
  if (path.starts_with(kGuestPrefix)) return Bytes(path);
  return Bytes(kGuestPrefix).append(guest_name).append(path);
}

// To another of its tenant's guests, a guest's own origin is http://NAME.tercet.
inline Bytes with_siblings_origin(ByteView location, ByteView guest_name) {
  const ByteView origin = origin_of_location(location);
  if (!is_own_origin(origin, guest_name)) return Bytes(location);
  return "http://" + Bytes(guest_name).append(".tercet").append(location.substr(origin.size()));
}

// `headers` are well formed.
inline void rewrite_locations(Bytes& headers, ByteView guest_name,
                              Bytes (*rewrite)(ByteView location, ByteView guest_name)) {
  bool has_location = false;
  for (ByteView rest = headers; const auto header = http::take_header(rest);)
    has_location |= is_location(*header);
  if (!has_location) return;
  const Bytes given = std::exchange(headers, {});
  for (ByteView rest = given; const auto header = http::take_header(rest);) {
    http::append_header(headers, header->name,
                        is_location(*header) ? rewrite(header->value, guest_name) : header->value);
  }
}

}  // namespace tercet::front
