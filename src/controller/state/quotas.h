// Each tenant's quota, and the check of what a tenant asks for against it.
//
// What a tenant uses is added up from its guests whenever it is needed, so there are no books that
// could go wrong. A quota that is lowered stops no guest.
#pragma once

#include <map>
#include <set>

#include "common/base/token_bucket.h"
#include "controller/state/cluster_state.h"
#include "controller/state/register.h"

namespace tercet::controller {

class Quotas {
 public:
  static constexpr uint32_t kMostGuests = 10'000;

  Quotas(const cluster::Context& context, const ClusterState& state, Register& records);

  // With each record that the Register has taken.
  void follow(const std::string& key);

  Outcome<> change(const Tenant& tenant, const Quota& changes);
  Quota of(const Tenant& tenant) const;
  // Those for whom the operator has set anything.
  const std::map<Tenant, Quota>& all() const { return quotas_; }
  std::vector<QuotaUse> use_of(const Tenant& tenant) const;

  // Whether its tenant may have this guest: a new one, or one that has just been given an upgrade.
  // Only what grows is checked, so a guest may keep what the operator has given it.
  // `replaced` is a guest of that tenant which goes when this one comes.
  Outcome<> check(const GuestSpec& spec, const Guest* replaced = nullptr) const;
  // Refuses a tenant that may make no deployments at all.
  Outcome<> check_may_deploy(const Tenant& tenant) const;
  // False if the tenant has made too many of late. A new leader has counted none.
  bool take_deployment(const Tenant& tenant);

 private:
  uint64_t used_by(const Tenant& tenant, const QuotaKind& kind) const;

  const cluster::Context& context_;
  const ClusterState& state_;
  Register& register_;
  std::map<Tenant, Quota> quotas_;
  std::set<Tenant> unknown_;  // Their records are damaged, so nothing of theirs may grow.
  std::map<Tenant, TokenBucket> deployments_;
};

// For a tenant that would have `wanted` of this kind.
[[nodiscard]] tl::unexpected<Refusal> over_quota(const Tenant& tenant, const QuotaKind& kind,
                                                 uint64_t wanted, uint64_t most);

}  // namespace tercet::controller
