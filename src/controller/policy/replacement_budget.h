// Limits the rate of replacements that can wait. There is one account for each kind of evidence,
// so that what is spent on one tenant's word alone is missed by nobody else.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <variant>

#include "controller/policy/draw_ration.h"
#include "controller/policy/guest.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

class ReplacementBudget {
 public:
  enum class Shared { kPlannedMoves, kConfirmedFaults, kLastingStorm };
  using Account = std::variant<Shared, Tenant>;

  // One host's worth, and a few more.
  static constexpr int kBurst = 16;

  bool covers(const Account& account, RealTime now) const {
    const auto found = paid_until_.find(account);
    return found == paid_until_.end() ||
           found->second <= now + (kBurst - 1) * timings::kReplacementGap;
  }
  void charge(const Account& account, RealTime now) {
    std::erase_if(paid_until_, [&](const auto& entry) { return entry.second < now; });
    paid_until_.try_emplace(account, now).first->second += account == Account(Shared::kLastingStorm)
                                                               ? timings::kStormRepairGap
                                                               : timings::kReplacementGap;
  }

  // The account of a lasting storm is small, and a tenant whose guests are slow on every host would
  // spend it all. So the tenants that wait for it take turns. Call this at every tick.
  void pass_turn(const std::set<Tenant>& waiting, RealTime now) {
    if (waiting.empty() || !covers(Shared::kLastingStorm, now)) return;
    const auto next = turn_ ? waiting.upper_bound(*turn_) : waiting.end();
    turn_ = next == waiting.end() ? *waiting.begin() : *next;
  }
  bool is_turn_of(const Tenant& tenant, const Account& account) const {
    return account != Account(Shared::kLastingStorm) || turn_.value_or(tenant) == tenant;
  }

  // A guest can make a seat late at will, and must not get a new draw of hosts for it each time.
  // Each guest has a ration too, or one that is late on any host would spend all of a large
  // tenant's.
  bool covers_a_late_seat(const Tenant& tenant, GuestId guest, RealTime now) const {
    const auto has_one = [&](const RationHolder& holder) {
      const auto found = draws_.find(holder);
      return found == draws_.end() || found->second.has_one(now);
    };
    return has_one(tenant) && has_one(guest);
  }
  bool has_all_draws(const Tenant& tenant, RealTime now) const {
    const auto found = draws_.find(tenant);
    return found == draws_.end() || found->second.debt(now) == 0ns;
  }
  void charge_for_a_late_seat(const Tenant& tenant, size_t its_guests, GuestId guest,
                              RealTime now) {
    std::erase_if(draws_, [&](const auto& entry) { return entry.second.debt(now) == 0ns; });
    draws_[tenant].charge(its_guests, now);
    draws_[guest].charge(1, now);
  }

 private:
  using RationHolder = std::variant<Tenant, GuestId>;

  std::map<RationHolder, DrawRation> draws_;
  std::map<Account, RealTime> paid_until_;
  std::optional<Tenant> turn_;
};

}  // namespace tercet::controller
