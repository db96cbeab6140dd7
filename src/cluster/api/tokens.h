// The tokens that are derived from the operator's, so that there is one secret to keep. None tells
// anything of the token from which it comes.
#pragma once

#include <string>

#include "common/base/bytes.h"
#include "common/base/hash.h"

namespace tercet::api {

// A viewer sees all that the operator sees of hosts and load, but changes nothing and reads no
// guest's logs. Browsers and Prometheus get the viewer's token, so that neither keeps the
// operator's.
inline std::string viewer_token(const std::string& operator_token) {
  return to_hex(sha256("viewer of " + operator_token));
}

// A browser cannot add a header to a link, so /view/TOKEN/PATH is PATH with the viewer's token.
constexpr ByteView kViewPrefix = "/view/";

// A node learns every token that it is sent. So each has one of its own, which is the operator's on
// its admin port and worth nothing elsewhere. Commands and controllers make it from this key.
inline std::string key_to_nodes(const std::string& operator_token) {
  return to_hex(sha256("nodes of " + operator_token));
}

inline std::string node_token(const std::string& key_to_nodes, const std::string& node) {
  return to_hex(keyed_hash(key_to_nodes, node));
}

}  // namespace tercet::api
