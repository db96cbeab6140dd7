// A guest that is called at /g/NAME/PATH sees only /PATH, so its redirect to /reports/ would send
// the client to no guest. The gateway puts the prefix back, as a reverse proxy does.
#pragma once

#include "platform/http/headers.h"

namespace tercet::front {

constexpr ByteView kGuestPrefix = "/g/";

inline bool is_location(const http::Header& header) {
  return header.is("location") || header.is("content-location");
}

// A location means the guest itself if it begins at the root, or at http://NAME, which is the
// origin of a JavaScript guest's `request.url`. A path under /g/ already names a guest.
inline Bytes with_guest_prefix(ByteView location, ByteView guest_name) {
  const Bytes own_origin = "http://" + Bytes(guest_name);
  ByteView path = location;
  if (location.substr(0, location.find_first_of("/?#", own_origin.size())) == own_origin) {
    path.remove_prefix(own_origin.size());
  } else if (!location.starts_with('/') || location.starts_with("//")) {
    return Bytes(location);
  }
  if (path.starts_with(kGuestPrefix)) return Bytes(path);
  return Bytes(kGuestPrefix).append(guest_name).append(path);
}

}  // namespace tercet::front
