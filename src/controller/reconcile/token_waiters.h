// Callers who wait for a change of a guest's callers' token to be in force.
//
// Only the guest's own gateway enforces the token: the others' requests are checked there again.
// But that gateway serves on while it is cut off from etcd and the leader, and so does a former one
// until the hosts have heard of its successor. So to have stored the change proves nothing.
#pragma once

#include <list>

#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class TokenWaiters {
 public:
  // `routes_revision` is that of the last change that every gateway follows.
  TokenWaiters(const Loop& loop, const ClusterState& state, const FailureDetector& detector,
               const Store::Revision& routes_revision)
      : loop_(loop), state_(state), detector_(detector), routes_revision_(routes_revision) {}

  // Until no gateway can serve the guest with earlier settings than those of that `version`, which
  // must have been committed. If that takes too long, the refusal names the gateways.
  void add(GuestId guest, uint64_t version, Done<> done);
  // Answers those whose wait is over.
  void poll();
  void fail_all();

 private:
  struct Waiter {
    GuestId guest;
    uint64_t version = 0;
    Store::Revision revision = 0;
    RealTime until;
    Done<> done;
  };

  std::vector<std::string> find_laggards(const Waiter& waiter) const;
  void answer(const Waiter& waiter) const;

  const Loop& loop_;
  const ClusterState& state_;
  const FailureDetector& detector_;
  const Store::Revision& routes_revision_;
  std::list<Waiter> waiters_;
};

}  // namespace tercet::controller
