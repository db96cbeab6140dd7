#include "platform/loop/resolver.h"

#include <netdb.h>

#include <algorithm>
#include <cstring>

namespace tercet::net {
namespace {

constexpr size_t kMaxPreferred = 4096;

Endpoints look_up(const HostPort& where, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(where.port);
  // is_loopback() vouches for "localhost", so no name server may be asked what it means.
  const char* host = where.host == "localhost" ? nullptr : where.host.c_str();
  if (const int error = getaddrinfo(host, port.c_str(), &hints, &found)) {
    return fail("cannot resolve {}: {}", where.host, gai_strerror(error));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* each = found; each; each = each->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back(Endpoint{.size = each->ai_addrlen});
    std::memcpy(&endpoint.storage, each->ai_addr, each->ai_addrlen);
  }
  freeaddrinfo(found);
  return endpoints;
}

void put_first(const Endpoint& wanted, std::vector<Endpoint>& all) {
  std::stable_partition(all.begin(), all.end(), [&](const Endpoint& each) {
    return each.size == wanted.size && std::memcmp(each.get(), wanted.get(), each.size) == 0;
  });
}

}  // namespace

Endpoints resolve_numbers(const HostPort& where) { return look_up(where, AI_NUMERICHOST); }
Endpoints resolve_name(const HostPort& where) { return look_up(where, 0); }

void Resolver::prefer(const Address& name, const Endpoint& endpoint) {
  if (preferred_.size() == kMaxPreferred) preferred_.clear();
  preferred_[name] = endpoint;
}

void Resolver::resolve(const HostPort& where, Done done) {
  std::vector<Done>& waiters = waiting_[where.address()];
  waiters.push_back(std::move(done));
  if (waiters.size() > 1) return;

  auto endpoints = std::make_shared<Endpoints>();
  pool_.submit([where, endpoints] { *endpoints = resolve_name(where); },
               [this, where, endpoints] {
                 const auto preferred = preferred_.find(where.address());
                 if (*endpoints && preferred != preferred_.end())
                   put_first(preferred->second, **endpoints);
                 const auto answered = waiting_.extract(where.address());
                 for (const Done& waiter : answered.mapped()) waiter(*endpoints);
               });
}

}  // namespace tercet::net
