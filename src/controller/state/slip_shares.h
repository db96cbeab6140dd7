// What stays with a tenant when its guests stop, so that deploying again earns nothing.
//
// A tenant's budget of slips is in shares. A running guest holds one, and carries its debt in its
// own log. When it stops, the debt stays with the share, and the next guest to take that share is
// born with it. A tenant is given another share only when none is free. So it has as many as it has
// run guests at once, and its bound is the sum of their bounds.
//
// Each deployment is also a draw of hosts. A tenant that has had its ration of those may still
// deploy, but the new guest goes to the hosts of its share's last guest.
//
// The debt of the LeakMeter stays with the share in the same way.
//
// Debts are paid off by this leader's monotonic clock. etcd holds durations and no dates, so a new
// leader goes on from the last record, and time with no leader pays nothing. Free shares are
// forgotten once their tenant owes nothing.
#pragma once

#include <map>
#include <vector>

#include "controller/policy/draw_ration.h"
#include "controller/state/quotas.h"

namespace tercet::controller {

class SlipShares {
 public:
  struct Inheritance {
    Duration debt{};
    std::vector<HostId> hosts;  // To go back to. Empty if the guest may have a draw.
    Duration leak_debt{};
  };

  SlipShares(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
             const ClusterState& state, const Quotas& quotas);

  // What a new guest would get from the free share that owes least. Refuses if the quota is used
  // up, or if deployments have spent the share. `replaced` is a guest of the same tenant that is
  // to be given back first. The operator may replace one whatever it owes, and the debt is handed
  // on: a guest that no gateway can recover counts as owing everything, however long it waits.
  Outcome<Inheritance> inheritance_of(const GuestSpec& spec, const Guest* replaced,
                                      const Actor& by) const;
  // Call take() after the guest has been added, and give_back() before it is removed. Then if etcd
  // gets only the first of the two changes, a debt is counted twice, and not lost.
  void take(const Guest& guest);
  void give_back(const Guest& guest);

  void tick();
  std::vector<QuotaStatus> status() const;

 private:
  struct FreeShare {
    std::vector<HostId> hosts;  // Of its last guest.
    RealTime leak_paid_at;
  };
  struct Account {
    std::multimap<RealTime, FreeShare, std::greater<>> free;  // By when their slips are paid off.
    DrawRation draws;
  };

  uint32_t quota_of(const Tenant& tenant) const;
  void add_share_of(const Guest& guest, Account& account) const;
  void save(const Tenant& tenant);

  const cluster::Context& context_;
  CommitChain& chain_;
  const ClusterState& state_;
  const Quotas& quotas_;
  std::map<Tenant, Account> accounts_;
  RealTime next_save_;
};

}  // namespace tercet::controller
