// Where a client connects from. Under pressure, those of one source give way to the others.
#pragma once

#include <arpa/inet.h>
#include <netinet/in.h>

#include <cstdint>
#include <cstring>
#include <string>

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

// The whole address as text, with no port. An IPv4 client of an IPv6 socket has its IPv4 address.
inline std::string ip_of(const sockaddr_in6& peer) {
  char text[INET6_ADDRSTRLEN] = "";
  if (peer.sin6_family == AF_INET || IN6_IS_ADDR_V4MAPPED(&peer.sin6_addr)) {
    const in_addr old{static_cast<in_addr_t>(static_cast<uint64_t>(source_of(peer)) >> 32)};
    inet_ntop(AF_INET, &old, text, sizeof text);
  } else {
    inet_ntop(AF_INET6, &peer.sin6_addr, text, sizeof text);
  }
  return text;
}

}  // namespace tercet::net
