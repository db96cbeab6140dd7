// From a host's name to its addresses, without blocking the loop.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <map>
#include <vector>

#include "platform/loop/worker_pool.h"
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

// Looks names up off the loop. Each name takes one thread, however many wait for it, so that one
// tenant's dead name server does not hold up everyone.
class Resolver {
 public:
  using Done = std::function<void(const Endpoints&)>;

  // They start only when needed, and then mostly sleep.
  static constexpr unsigned kThreads = 512;

  explicit Resolver(WorkerPool& pool) : pool_(pool) {}

  void resolve(const HostPort& where, Done done);
  // That address has answered, so it comes first from now on, while the name still has it.
  void prefer(const Address& name, const Endpoint& endpoint);
  void abandon() { waiting_.clear(); }

 private:
  WorkerPool& pool_;
  std::map<Address, std::vector<Done>> waiting_;
  std::map<Address, Endpoint> preferred_;
};

}  // namespace tercet::net
