#include "platform/loop/name_servers.h"

#include <netdb.h>
#include <resolv.h>

#include <algorithm>
#include <cstring>

namespace tercet::net {
namespace {

static_assert(kMostNameServers == MAXNS);

NameAnswer get_addresses(const HostPort& where, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(where.port);
  // is_loopback() vouches for "localhost", so no name server may be asked what it means.
  const char* host = where.host == "localhost" ? nullptr : where.host.c_str();
  if (const int error = getaddrinfo(host, port.c_str(), &hints, &found)) {
    return {fail("cannot resolve {}: {}", where.host, gai_strerror(error)),
            error == EAI_NONAME || error == EAI_NODATA};
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* each = found; each; each = each->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back(Endpoint{.size = each->ai_addrlen});
    std::memcpy(&endpoint.storage, each->ai_addr, each->ai_addrlen);
  }
  freeaddrinfo(found);
  return {endpoints};
}

}  // namespace

Endpoints resolve_numbers(const HostPort& where) {
  return get_addresses(where, AI_NUMERICHOST).endpoints;
}

Endpoints resolve_name(const HostPort& where) { return get_addresses(where, 0).endpoints; }

// getaddrinfo() follows `_res`, of which each thread has its own: see resolver(3).
bool put_name_server_first(int number) {
  if (number >= _res.nscount) return false;
  const auto rotate = [&](auto* servers) {
    std::rotate(servers, servers + number, servers + _res.nscount);
  };
  rotate(_res.nsaddr_list);
  rotate(_res._u._ext.nsaddrs);  // Those of IPv6 are here.
  return true;
}

NameAnswer ask_name_servers(const HostPort& where, int first) {
  if (first == 0) return get_addresses(where, 0);
  if (res_init() != 0 || !put_name_server_first(first))
    return {fail("there is no further name server")};
  NameAnswer answer = get_addresses(where, 0);
  res_init();
  return answer;
}

}  // namespace tercet::net
