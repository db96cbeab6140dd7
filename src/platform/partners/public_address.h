// Which addresses a class of origins may lead to. Whoever controls a name chooses its addresses, so
// the check is of those that are about to be dialled, and never of the name.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/runtime/lifetime.h"
#include "platform/streams/tcp_stream.h"

namespace tercet::net {

// False for all that IANA's registries of special addresses do not call globally reachable, and for
// an IPv6 address that stands for such a one.
bool is_public(const Endpoint& endpoint);

// Resolves names that tenants choose, and gives only their public addresses. A look-up takes one of
// the process's threads for as long as a name server likes, so tenants take turns at some.
// A name that has lately had an answer does not wait for its turn: it gets that answer again.
class PublicResolver {
 public:
  static constexpr size_t kMostAtOnce = Resolver::kThreads - 32;  // The rest are for other names.
  static constexpr size_t kMostOfATenant = 96;

  explicit PublicResolver(Resolve look_up) : look_up_(std::move(look_up)) {}

  // `done` may be called at once.
  void resolve(const std::string& tenant, const HostPort& where, Resolver::Done done);

 private:
  struct TenantLookUps {
    std::map<Address, std::vector<Resolver::Done>> waiters;
    std::deque<HostPort> unasked;
    size_t waiter_count = 0;
    size_t under_way = 0;
    uint64_t last_turn = 0;
  };

  struct LastAnswer {
    Endpoints endpoints;
    RealTime when;
  };

  void ask_next();
  void on_answer(const std::string& tenant, const HostPort& where, const Endpoints& found);

  const Resolve look_up_;
  std::map<std::string, TenantLookUps> tenants_;
  std::map<std::string, std::map<Address, LastAnswer>> last_answers_;  // By tenant.
  size_t under_way_ = 0;
  uint64_t turns_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::net
