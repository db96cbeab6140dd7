// Tells gateways from which revision on etcd's routes are no old copy's.
//
// An old copy lacks newer guests and has withdrawn tokens, and nothing in it shows that it is old.
// A gateway that believed it would answer the repeat of a payment with 404 or 401, and the client
// would take the payment for failed. So a gateway gives such refusals only once a leader has
// corrected etcd by the register, and says so. See gateway/main/directory_age.h.
#pragma once

#include <set>

#include "controller/state/commit_chain.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class EtcdVoucher {
 public:
  // `routes_revision` is that of the last change that every gateway follows.
  EtcdVoucher(FailureDetector& detector, CommitChain& chain, const Store::Revision& routes_revision)
      : detector_(detector), chain_(chain), routes_revision_(routes_revision) {}

  // It answers at once. If it cannot vouch yet, it answers again when it can.
  void on_question(const GatewayId& from, bool is_leader_confirmed);
  bool is_awaited() const { return !askers_.empty() && !is_committing_; }
  // Requires: every correction of the routes has been appended to the chain.
  void vouch();

 private:
  FailureDetector& detector_;
  CommitChain& chain_;
  const Store::Revision& routes_revision_;
  Store::Revision vouched_from_ = 0;
  bool is_committing_ = false;
  std::set<GatewayId> askers_;
};

}  // namespace tercet::controller
