// A viewer sees all that the operator sees of hosts and load, but changes nothing and reads no
// guest's logs. Browsers and Prometheus get the viewer's token, so that neither keeps the
// operator's.
#pragma once

#include <string>

#include "common/base/bytes.h"
#include "common/base/hash.h"

namespace tercet::api {

// Derived, so that there is no second secret to hand out to every machine.
inline std::string viewer_token(const std::string& operator_token) {
  return to_hex(sha256("viewer of " + operator_token));
}

// A browser cannot add a header to a link, so /view/TOKEN/PATH is PATH with the viewer's token.
constexpr ByteView kViewPrefix = "/view/";

}  // namespace tercet::api
