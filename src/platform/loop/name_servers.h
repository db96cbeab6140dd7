// Asks the C library for a host's addresses.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "platform/os/address.h"

namespace tercet::net {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Never empty.
using Endpoints = Result<std::vector<Endpoint>>;

// Asks no name server, so it fails unless the host is in numbers.
Endpoints resolve_numbers(const HostPort& where);
// Blocks.
Endpoints resolve_name(const HostPort& where);

// The C library takes no more from resolv.conf.
constexpr int kMostNameServers = 3;

// For this thread's look-ups, until it calls res_init(). False if there is no such server.
bool put_name_server_first(int number);

struct NameAnswer {
  Endpoints endpoints;
  bool is_denial = false;  // A server has said that the name has no address.
};

// Blocks. As resolve_name(), but the servers of resolv.conf are asked from number `first` on. It
// fails at once if there is no such server.
NameAnswer ask_name_servers(const HostPort& where, int first);

}  // namespace tercet::net
