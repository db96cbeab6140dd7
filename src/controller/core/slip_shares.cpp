#include "controller/core/slip_shares.h"

#include <algorithm>

#include "cluster/membership/keys.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using Kind = Refusal::Kind;

// A guest's gateway charges its start. It cannot charge how long the deployment took to be
// answered, nor the stop, with the moment between its last report and its hearing of that.
constexpr int kSlipsOutsideTheGateway = 2;

}  // namespace

SlipShares::SlipShares(const Context& context, const Mirror& mirror, CommitChain& chain,
                       const ClusterState& state, const Quotas& quotas)
    : context_(context),
      chain_(chain),
      state_(state),
      quotas_(quotas),
      next_save_(context.loop.now() + timings::kSharesSavePeriod) {
  for (const Store::Item& item : mirror.under(keys::kShares)) {
    const auto record = context.read<SharesRecord>(item);
    if (!record) continue;
    Account& account = accounts_[item.key.substr(keys::kShares.size())];
    for (const Duration debt : record->debts) account.paid_at.insert(context.loop.now() + debt);
  }
}

uint32_t SlipShares::quota_of(const Tenant& tenant) const {
  return static_cast<uint32_t>(quotas_.of(tenant).most(&Quota::max_guests));
}

int64_t SlipShares::free_shares(const Tenant& tenant) const {
  const auto is_its = [&](const auto& entry) { return entry.second.tenant() == tenant; };
  return quota_of(tenant) - std::ranges::count_if(state_.guests(), is_its);
}

// A quota that was lowered leaves more debts than shares. The shares keep the largest.
Outcome<Duration> SlipShares::debt_for(const GuestSpec& spec) const {
  if (spec.tenant.empty()) return spec.slip_debt;
  const int64_t free = free_shares(spec.tenant);
  if (free <= 0) {
    const uint32_t most = quota_of(spec.tenant);
    return over_quota(spec.tenant, quota_kinds().front(), most - free + 1, most);
  }
  const auto account = accounts_.find(spec.tenant);
  if (account == accounts_.end() || std::ssize(account->second.paid_at) < free) return 0ns;
  const Duration debt =
      std::max(0ns, *std::next(account->second.paid_at.begin(), free - 1) - context_.loop.now());

  const Timing& timing = spec.timing;
  const Duration most = most_debt(timing) - timing.slip_refill;
  if (!timing.is_scheduled() || debt <= most) return debt;
  return refuse(Kind::kForbidden,
                "{} has spent its budget of slips, and a new guest would be suspended: wait {} s",
                spec.tenant, std::chrono::ceil<std::chrono::seconds>(debt - most).count());
}

void SlipShares::take(const Guest& guest) {
  const auto account = accounts_.find(guest.tenant());
  if (account == accounts_.end()) return;
  auto& paid_at = account->second.paid_at;
  const int64_t still_free = free_shares(guest.tenant());
  if (std::ssize(paid_at) <= still_free) return;
  paid_at.erase(std::next(paid_at.begin(), still_free));
  save(guest.tenant());
}

void SlipShares::give_back(const Guest& guest) {
  if (guest.tenant().empty()) return;
  const GuestSpec& spec = guest.record.spec;
  const Timing& timing = spec.timing;
  const RealTime now = context_.loop.now();
  RealTime paid_at = now + spec.slip_debt;
  if (guest.ladder) {
    paid_at = std::max(now, guest.ladder->paid_at);
  } else if (timing.is_scheduled()) {
    // No gateway has told this leader of it, so it may have spent everything.
    paid_at = std::max(paid_at, now + most_debt(timing) + timing.slip_refill);
  }
  if (timing.is_scheduled()) paid_at += kSlipsOutsideTheGateway * timing.slip_refill;
  accounts_[guest.tenant()].paid_at.insert(paid_at);
  save(guest.tenant());
}

void SlipShares::save(const Tenant& tenant) {
  const RealTime now = context_.loop.now();
  Account& account = accounts_.at(tenant);
  account.paid_at.erase(account.paid_at.lower_bound(now), account.paid_at.end());
  Store::Write write{keys::kShares + tenant};
  if (!account.paid_at.empty()) {
    SharesRecord record;
    for (const RealTime paid_at : account.paid_at) record.debts.push_back(paid_at - now);
    write.value = print_record(record);
  } else {
    accounts_.erase(tenant);
  }
  chain_.append({std::move(write)});
}

void SlipShares::tick() {
  if (context_.loop.now() < next_save_) return;
  next_save_ = context_.loop.now() + timings::kSharesSavePeriod;
  std::vector<Tenant> in_debt;
  for (const auto& [tenant, account] : accounts_) {
    if (!account.paid_at.empty()) in_debt.push_back(tenant);
  }
  for (const Tenant& tenant : in_debt) save(tenant);
}

std::vector<QuotaStatus> SlipShares::status() const {
  std::map<Tenant, uint32_t> in_debt;
  for (const auto& [id, guest] : state_.guests()) {
    if (!guest.tenant().empty()) in_debt.try_emplace(guest.tenant());
  }
  for (const auto& [tenant, quota] : quotas_.all()) in_debt.try_emplace(tenant);
  for (const auto& [tenant, account] : accounts_) {
    const auto& paid_at = account.paid_at;
    in_debt[tenant] = std::distance(paid_at.begin(), paid_at.lower_bound(context_.loop.now()));
  }
  std::vector<QuotaStatus> quotas;
  for (const auto& [tenant, shares] : in_debt) quotas.push_back({tenant, quota_of(tenant), shares});
  return quotas;
}

}  // namespace tercet::controller
