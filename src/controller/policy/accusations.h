// Which tenants' guests have complained of something, and when. A guest can make its own replicas
// lag, so one tenant's word holds only for that tenant. The word of two holds for everybody.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "controller/policy/guest.h"

namespace tercet::controller {

class Accusations {
 public:
  // Unless it is `credible`, it confirms nobody else's.
  void add(const Tenant& tenant, bool credible, RealTime now) {
    Latest& latest = by_tenant_[tenant];
    latest.any = now;
    if (credible) latest.credible = now;
  }
  void expire(RealTime before) {
    std::erase_if(by_tenant_, [&](const auto& entry) { return entry.second.any < before; });
  }
  bool empty() const { return by_tenant_.empty(); }

  bool are_confirmed(RealTime since) const {
    const auto counts = [&](const auto& entry) { return entry.second.credible > since; };
    return std::ranges::count_if(by_tenant_, counts) >= kTenantsToConfirm;
  }
  bool hold_for(const Tenant& tenant, RealTime since) const {
    const auto own = by_tenant_.find(tenant);
    return (own != by_tenant_.end() && own->second.any > since) || are_confirmed(since);
  }
  bool any(RealTime since) const {
    return std::ranges::any_of(by_tenant_, [&](auto& entry) { return entry.second.any > since; });
  }
  std::vector<Tenant> accusers(RealTime since) const {
    std::vector<Tenant> tenants;
    for (const auto& [tenant, latest] : by_tenant_) {
      if (latest.any > since) tenants.push_back(tenant);
    }
    return tenants;
  }
  // The operator has no cause to harm its own cluster.
  bool are_the_operators(RealTime since) const {
    const auto own = by_tenant_.find(Tenant{});
    return own != by_tenant_.end() && own->second.credible > since;
  }

 private:
  static constexpr int kTenantsToConfirm = 2;

  struct Latest {
    RealTime any;
    RealTime credible = RealTime::min();
  };

  std::map<Tenant, Latest> by_tenant_;
};

}  // namespace tercet::controller
