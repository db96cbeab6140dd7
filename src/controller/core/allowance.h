// Limits the rate of replacements that can wait. There is one allowance for each kind of evidence,
// so that what is spent on one tenant's word alone is missed by nobody else.
#pragma once

#include <algorithm>
#include <map>
#include <variant>

#include "controller/core/accusations.h"

namespace tercet::controller {

class Allowance {
 public:
  enum class Shared { kPlannedMoves, kConfirmedFaults };
  using Account = std::variant<Shared, Tenant>;

  bool covers(const Account& account, RealTime now) const {
    const auto found = paid_until_.find(account);
    return found == paid_until_.end() || found->second + kCost <= now + kBurst * kCost;
  }
  void charge(const Account& account, RealTime now) {
    std::erase_if(paid_until_, [&](const auto& entry) { return entry.second < now; });
    paid_until_.try_emplace(account, now).first->second += kCost;
  }

 private:
  // Ten a second, after a burst of one host's worth and a few more.
  static constexpr Duration kCost = 100ms;
  static constexpr int kBurst = 16;

  std::map<Account, RealTime> paid_until_;
};

}  // namespace tercet::controller
