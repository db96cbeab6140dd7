// Connections through the operator's HTTP proxy, by CONNECT (RFC 9110, 9.3.6). Partners then see
// the proxy's address, whichever gateway a guest is on. TLS stays between the gateway and the
// partner.
#pragma once

#include <string>
#include <vector>

#include "platform/os/origin_pattern.h"
#include "platform/streams/tcp_stream.h"

namespace tercet::net {

struct CallProxy {
  HostPort server;
  Bytes headers;                       // Of each CONNECT.
  std::vector<OriginPattern> origins;  // Empty for all.

  // `credentials` is empty, or "USER:PASSWORD".
  static Result<CallProxy> parse(ByteView url, ByteView credentials,
                                 const std::vector<std::string>& origins);
  bool is_for(const Origin& origin) const;
};

// With `resolve`, the proxy is given addresses from that, since it might find another for the name.
// They race, as those of a direct connection do.
std::unique_ptr<Stream> dial_through(EventLoop& loop, const CallProxy& proxy,
                                     const HostPort& server, const Resolve& resolve);

}  // namespace tercet::net
