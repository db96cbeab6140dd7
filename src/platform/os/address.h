// "host:port" and URLs, taken apart. An IPv6 host is written in brackets.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/result.h"

namespace tercet::net {

struct HostPort {
  std::string host;  // Without brackets.
  uint16_t port = 0;

  Address address() const;
  bool operator==(const HostPort&) const = default;
};

Result<HostPort> parse_address(ByteView address);

// True only for "localhost" and for loopback addresses in numbers.
bool is_loopback(ByteView address);

struct Origin {
  bool secure = false;
  HostPort server;  // The host in lower case, and the scheme's port if none was given.

  // One spelling for each, without the scheme's own port.
  std::string text() const;
  bool operator==(const Origin&) const = default;
};

// Takes "http://host[:port]" or "https://host[:port]", with no user and nothing after it.
Result<Origin> parse_origin(ByteView origin);

struct UrlParts {
  ByteView origin;
  ByteView target;  // Path and query. It may be empty, or lack the path.
};

// Checks nothing: parse_origin() does.
UrlParts split_url(ByteView url);

}  // namespace tercet::net
