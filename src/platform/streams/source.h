// Where a client connects from. Under pressure, those of one source give way to the others.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <cstring>

namespace tercet::net {

// An IPv4 address, or the /64 of an IPv6 one, since a client may have all of that.
enum class ClientSource : uint64_t { kUnknown };

inline ClientSource source_of(const sockaddr_in6& peer) {
  uint64_t bits = 0;
  if (peer.sin6_family == AF_INET) {
    sockaddr_in old{};
    std::memcpy(&old, &peer, sizeof old);
    bits = uint64_t{old.sin_addr.s_addr} << 32;
  } else if (IN6_IS_ADDR_V4MAPPED(&peer.sin6_addr)) {
    bits = uint64_t{peer.sin6_addr.s6_addr32[3]} << 32;
  } else {
    std::memcpy(&bits, &peer.sin6_addr, sizeof bits);
  }
  return ClientSource{bits};
}

}  // namespace tercet::net
