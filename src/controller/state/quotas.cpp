#include "controller/state/quotas.h"

#include "cluster/records/keys.h"

namespace tercet::controller {

using namespace cluster;
using Kind = Refusal::Kind;
using Scope = QuotaKind::Scope;

Quotas::Quotas(const Context& context, const ClusterState& state, Register& records)
    : context_(context), state_(state), register_(records) {
  for (const auto& [key, value] : records.under(keys::kQuotas)) follow(key);
}

void Quotas::follow(const std::string& key) {
  if (!key.starts_with(keys::kQuotas) || !register_.get(key).value) return;
  const Tenant tenant = key.substr(keys::kQuotas.size());
  if (const auto record = context_.read<QuotaRecord>(register_.get(key)).if_sound()) {
    if (record->max_deployments != of(tenant).max_deployments) deployments_.erase(tenant);
    quotas_[tenant] = *record;
    unknown_.erase(tenant);
  } else if (!quotas_.contains(tenant)) {
    unknown_.insert(tenant);
  }
}

Outcome<> Quotas::change(const Tenant& tenant, const Quota& changes) {
  if (const Result<> named = check_name("tenant", tenant); !named) {
    return refuse(Kind::kInvalid, "{}", named.error().message);
  }
  if (changes.max_guests > kMostGuests) {
    return refuse(Kind::kInvalid, "a tenant may have at most {} guests", kMostGuests);
  }
  unknown_.erase(tenant);
  quotas_[tenant].change(changes);
  if (changes.max_deployments) deployments_.erase(tenant);
  register_.begin_step();
  register_.write(keys::kQuotas + tenant, QuotaRecord{quotas_[tenant]});
  return {};
}

Quota Quotas::of(const Tenant& tenant) const {
  const auto found = quotas_.find(tenant);
  return found == quotas_.end() ? Quota{} : found->second;
}

uint64_t Quotas::used_by(const Tenant& tenant, const QuotaKind& kind) const {
  uint64_t used = 0;
  const auto count = [&](const GuestSpec& spec) {
    if (spec.tenant != tenant) return;
    const uint64_t taken = kind.taken_by(spec);
    used = kind.scope == Scope::kAllGuests ? used + taken : std::max(used, taken);
  };
  for (const Guest* guest : state_.list_guests_of(tenant)) count(guest->record.spec);
  for (const auto& [name, guest] : state_.quarantined()) count(guest.spec);
  return used;
}

std::vector<QuotaUse> Quotas::use_of(const Tenant& tenant) const {
  std::vector<QuotaUse> uses;
  for (const QuotaKind& kind : quota_kinds()) {
    uses.push_back({&kind, of(tenant).most(kind.limit)});
    if (kind.amount) uses.back().used = used_by(tenant, kind);
  }
  return uses;
}

Outcome<> Quotas::check(const GuestSpec& spec, const Guest* replaced) const {
  const Quota quota = of(spec.tenant);
  for (const QuotaKind& kind : quota_kinds()) {
    if (!kind.amount) continue;
    const uint64_t had = spec.upgrade ? kind.amount(spec) : 0;
    uint64_t wanted = kind.taken_by(spec);
    if (wanted <= had) continue;
    if (unknown_.contains(spec.tenant)) {
      return refuse(Kind::kForbidden,
                    "the record of the quota of {} is damaged: ask the operator to set it again",
                    spec.tenant);
    }
    const uint64_t freed = replaced ? kind.taken_by(replaced->record.spec) : 0;
    if (kind.scope == Scope::kAllGuests) wanted += used_by(spec.tenant, kind) - had - freed;
    const uint64_t most = quota.most(kind.limit);
    if (wanted > most) return over_quota(spec.tenant, kind, wanted, most);
  }
  return {};
}

Outcome<> Quotas::check_may_deploy(const Tenant& tenant) const {
  constexpr auto kLimit = &Quota::max_deployments;
  if (of(tenant).most(kLimit) > 0) return {};
  return over_quota(tenant, *std::ranges::find(quota_kinds(), kLimit, &QuotaKind::limit), 1, 0);
}

bool Quotas::take_deployment(const Tenant& tenant) {
  const auto most = static_cast<uint32_t>(of(tenant).most(&Quota::max_deployments));
  return most > 0 && deployments_.try_emplace(tenant, Duration(1min) / most, most)
                         .first->second.take(context_.loop.now());
}

tl::unexpected<Refusal> over_quota(const Tenant& tenant, const QuotaKind& kind, uint64_t wanted,
                                   uint64_t most) {
  return refuse(Kind::kForbidden,
                "that would make {1} {2}, and the quota of {0} is {3}: see `tercet quota`, or have "
                "the operator run `tercet token {0} --keep {4} N`",
                tenant, wanted, kind.what, most, kind.flag);
}

}  // namespace tercet::controller
