// A tenant's budget of slips, in fixed shares: one for each guest that its quota lets it run.
//
// A running guest holds one share, and carries its debt in its own log. When it stops, the debt
// stays with the share, and the next guest to take that share is born with it. So redeploying
// earns nothing, and the tenant's bound is the sum of its shares' bounds.
//
// Free shares pay off their debts by this leader's monotonic clock. etcd holds durations and no
// dates, so a new leader goes on from the last record, and time with no leader pays nothing.
#pragma once

#include <map>
#include <set>

#include "controller/core/quotas.h"

namespace tercet::controller {

class SlipShares {
 public:
  SlipShares(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
             const ClusterState& state, const Quotas& quotas);

  // What a new guest would be born with: the least that a free share owes. Refuses if no share is
  // free, or if the guest would start suspended.
  Outcome<Duration> debt_for(const GuestSpec& spec) const;
  // Call take() after the guest has been added, and give_back() before it is removed. Then if etcd
  // gets only the first of the two changes, a debt is counted twice, and not lost.
  void take(const Guest& guest);
  void give_back(const Guest& guest);

  void tick();
  std::vector<QuotaStatus> status() const;

 private:
  struct Account {
    std::multiset<RealTime, std::greater<>> paid_at;  // Of its free shares that owe anything.
  };

  uint32_t quota_of(const Tenant& tenant) const;
  int64_t free_shares(const Tenant& tenant) const;
  void save(const Tenant& tenant);

  const cluster::Context& context_;
  CommitChain& chain_;
  const ClusterState& state_;
  const Quotas& quotas_;
  std::map<Tenant, Account> accounts_;
  RealTime next_save_;
};

}  // namespace tercet::controller
