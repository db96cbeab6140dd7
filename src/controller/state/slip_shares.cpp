#include "controller/state/slip_shares.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/model/seat_change.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using Kind = Refusal::Kind;

// A guest's gateway charges its start. It cannot charge how long the deployment took to be
// answered, nor the stop, with the moment between its last report and its hearing of that.
constexpr int kSlipsOutsideTheGateway = 2;
// One host alone decides how long a start takes, so starts are rationed. A guest's own slips never
// take its share beyond most_debt(), but those two do, and this many of them stop deployments.
constexpr int kSlipsToRefuseADeployment = 9;

Duration most_to_be_born_with(const Timing& timing) {
  return most_debt(timing) + kSlipsToRefuseADeployment * timing.slip_refill;
}

// Of `free`, when the quota has room for so many guests. A quota that was lowered leaves more
// shares than it has room for, and those that owe most are the ones that stay in use.
auto next_share(auto& free, int64_t room) {
  return std::next(free.begin(), std::min(std::ssize(free), std::max<int64_t>(room, 1)) - 1);
}

}  // namespace

SlipShares::SlipShares(const Context& context, const Mirror& mirror, CommitChain& chain,
                       const ClusterState& state, const Quotas& quotas)
    : context_(context),
      chain_(chain),
      state_(state),
      quotas_(quotas),
      next_save_(context.loop.now() + timings::kSharesSavePeriod) {
  for (const Store::Item& item : mirror.under(keys::kShares)) {
    const Tenant tenant = item.key.substr(keys::kShares.size());
    auto record = context.read<SharesRecord>(item).if_sound();
    if (!record) {
      // Damage forgives nothing: each share that may be free owes all that a usual one can.
      const size_t quota = quota_of(tenant);
      record.emplace().free.assign(quota - std::min(quota, state.guests_of(tenant)),
                                   {most_to_be_born_with({}) + Timing{}.slip_refill});
    }
    Account& account = accounts_[tenant];
    const RealTime now = context.loop.now();
    for (const auto& [debt, hosts, leak_debt] : record->free) {
      account.free.emplace(now + debt, FreeShare{hosts, now + leak_debt});
    }
    account.draws = {record->debt_for_draws, now};
  }
}

uint32_t SlipShares::quota_of(const Tenant& tenant) const {
  return static_cast<uint32_t>(quotas_.of(tenant).most(&Quota::max_guests));
}

Outcome<SlipShares::Inheritance> SlipShares::inheritance_of(const GuestSpec& spec,
                                                            const Guest* replaced,
                                                            const Actor& by) const {
  if (spec.tenant.empty()) return Inheritance{spec.slip_debt};
  const uint32_t quota = quota_of(spec.tenant);
  const auto guests = static_cast<int64_t>(state_.guests_of(spec.tenant)) - (replaced ? 1 : 0);
  if (guests >= quota) return over_quota(spec.tenant, quota_kinds().front(), guests + 1, quota);
  const auto found = accounts_.find(spec.tenant);
  Account account = found == accounts_.end() ? Account{} : found->second;
  if (replaced) add_share_of(*replaced, account);
  const RealTime now = context_.loop.now();
  if (account.free.empty()) return Inheritance{};
  const auto& [paid_at, share] = *next_share(account.free, quota - guests);
  const Duration debt = std::max(0ns, paid_at - now);

  const Timing& timing = spec.timing;
  const Duration most = most_to_be_born_with(timing);
  if (!timing.is_scheduled() || debt <= most || (replaced && by.tenant.empty())) {
    return Inheritance{debt, account.draws.has_one(now) ? std::vector<HostId>() : share.hosts,
                       std::max(0ns, share.leak_paid_at - now)};
  }
  return refuse(Kind::kForbidden,
                "{} has spent its budget of slips, and each deployment takes some: wait {} s",
                spec.tenant, std::chrono::ceil<std::chrono::seconds>(debt - most).count());
}

void SlipShares::take(const Guest& guest) {
  const Tenant& tenant = guest.tenant();
  if (tenant.empty()) return;
  Account& account = accounts_[tenant];
  const auto guests = static_cast<int64_t>(state_.guests_of(tenant));
  std::vector<HostId> last_hosts;
  if (!account.free.empty()) {
    const auto share = next_share(account.free, quota_of(tenant) - guests + 1);
    last_hosts = std::move(account.free.extract(share).mapped().hosts);
  }
  if (!guest.record.chosen_hosts && first_three_seats(guest.assignment()) != last_hosts) {
    account.draws.charge(guests + account.free.size(), context_.loop.now());
  }
  save(tenant);
}

void SlipShares::give_back(const Guest& guest) {
  if (guest.tenant().empty()) return;
  add_share_of(guest, accounts_[guest.tenant()]);
  save(guest.tenant());
}

void SlipShares::add_share_of(const Guest& guest, Account& account) const {
  const GuestSpec& spec = guest.record.spec;
  const Timing& timing = spec.timing;
  const RealTime now = context_.loop.now();
  RealTime paid_at = now + spec.slip_debt;
  if (guest.ladder) {
    paid_at = std::max(now, guest.ladder->paid_at);
  } else if (timing.is_scheduled()) {
    // No gateway has told this leader of it, so it may have spent everything.
    paid_at = std::max(paid_at, now + most_to_be_born_with(timing) + timing.slip_refill);
  }
  if (timing.is_scheduled()) paid_at += kSlipsOutsideTheGateway * timing.slip_refill;
  const RealTime leak_paid_at = guest.ladder ? guest.ladder->leak_paid_at
                                             : now + std::max(spec.leak_debt.value, kFreeLeakDebt);
  account.free.emplace(paid_at, FreeShare{first_three_seats(guest.assignment()), leak_paid_at});
}

void SlipShares::save(const Tenant& tenant) {
  const RealTime now = context_.loop.now();
  const Account& account = accounts_.at(tenant);
  SharesRecord record{.debt_for_draws = account.draws.debt(now)};
  bool owes = record.debt_for_draws > 0ns;
  for (const auto& [paid_at, share] : account.free) {
    record.free.push_back(
        {std::max(0ns, paid_at - now), share.hosts, std::max(0ns, share.leak_paid_at - now)});
    owes = owes || std::max(paid_at, share.leak_paid_at) > now;
  }
  Store::Write write{keys::kShares + tenant};
  if (owes) {
    write.value = print_record(record);
  } else {
    accounts_.erase(tenant);
  }
  chain_.append({std::move(write)});
}

void SlipShares::tick() {
  if (context_.loop.now() < next_save_) return;
  next_save_ = context_.loop.now() + timings::kSharesSavePeriod;
  for (auto next = accounts_.begin(); next != accounts_.end();) save(Tenant(next++->first));
}

std::vector<QuotaStatus> SlipShares::status() const {
  std::map<Tenant, QuotaStatus> by_tenant;
  for (const auto& [id, guest] : state_.guests()) {
    if (!guest.tenant().empty()) by_tenant.try_emplace(guest.tenant());
  }
  for (const auto& [tenant, quota] : quotas_.all()) by_tenant.try_emplace(tenant);
  for (const auto& [tenant, account] : accounts_) {
    const auto& free = account.free;
    by_tenant[tenant].free_shares = free.size();
    by_tenant[tenant].free_shares_in_debt =
        std::distance(free.begin(), free.lower_bound(context_.loop.now()));
  }
  std::vector<QuotaStatus> quotas;
  for (auto& [tenant, quota] : by_tenant) {
    quota.tenant = tenant;
    quota.max_guests = quota_of(tenant);
    quotas.push_back(std::move(quota));
  }
  return quotas;
}

}  // namespace tercet::controller
