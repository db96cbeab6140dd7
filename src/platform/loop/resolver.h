// From a host's name to its addresses, without blocking the loop, and without waiting for a name
// server that is silent.
//
// The C library asks the servers in turn, and gives each 5 s. A failover has 2 s, and needs new
// links. So a look-up that is unanswered is begun again at the next server, and the first addresses
// count. If no server answers, a name keeps the addresses that it last had (RFC 8767).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/runtime/loop.h"
#include "platform/loop/name_servers.h"
#include "platform/loop/priority.h"

namespace tercet::net {

// Each name takes one thread, however many wait for it, so that one tenant's dead name server does
// not hold up everyone.
class Resolver {
 public:
  using Done = std::function<void(const Endpoints&)>;
  // Runs ask_name_servers() off the loop, and later gives its answer on the loop.
  using Ask = std::function<void(const HostPort&, int first, std::function<void(NameAnswer)>)>;

  // They start only when needed, and then mostly sleep.
  static constexpr unsigned kThreads = 512;
  // Beside those, for asking further servers: so many for urgent look-ups, and so many for others.
  // No thread can be called back, so one that has lost the race still counts until it returns.
  static constexpr unsigned kSpareThreads = 128;

  static constexpr Duration kBetweenServers = 100ms;
  static constexpr Duration kPatience = 300ms;  // Before the last addresses are given.
  // An urgent link is to a node or to etcd, which prove who they are, so any age will do for it.
  // A partner's old address may have become a stranger's.
  static constexpr Duration kOldestAnswer = 10min;

  Resolver(Loop& loop, Ask ask);
  ~Resolver();

  // For names that the operator has chosen. `done` is never called at once.
  void resolve(const HostPort& where, Priority priority, Done done);
  // For names that tenants choose. It remembers nothing, since they could crowd out the others.
  void look_up(const HostPort& where, Done done);
  // That address has answered, so it comes first from now on, while the name still has it.
  void prefer(const Address& name, const Endpoint& endpoint);
  void abandon();

 private:
  struct Waiter {
    HostPort where;
    Priority priority;
    bool remembers;
    Done done;
  };
  struct LookUp;
  struct LastAnswer {
    Endpoints endpoints;
    RealTime when;
  };

  void wait(Waiter waiter);
  void ask_next_server(const std::string& host, LookUp& look_up);
  void take_answer(const std::string& host, int first, NameAnswer answer);
  void remember(const std::string& host, const Endpoints& endpoints);
  void stop_waiting(LookUp& look_up);
  const Endpoints* last_answer_for(const Waiter& waiter) const;
  void tell(const Waiter& waiter, Endpoints endpoints) const;

  Loop& loop_;
  const Ask ask_;
  std::map<std::string, std::unique_ptr<LookUp>> look_ups_;  // These two are by host.
  std::map<std::string, LastAnswer> last_answers_;
  std::map<Address, Endpoint> preferred_;
  unsigned urgent_spares_in_use_ = 0;
  unsigned other_spares_in_use_ = 0;
};

}  // namespace tercet::net
