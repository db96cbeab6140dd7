// Which gateways find which machines slow just now. To a gateway whose own network stalls, hosts
// all over the cluster seem slow at once, and to nobody else. Moving their replicas would not help.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/ids.h"
#include "runtime/loop.h"

namespace tercet::controller {

class Complaints {
 public:
  explicit Complaints(const Loop& loop) : loop_(loop) {}

  // A complaint stands for a moment, unless it is made again.
  void note(const GatewayId& gateway, const std::string& machine) {
    made_at_[machine][gateway] = loop_.now();
  }
  void expire() {
    for (auto& [machine, gateways] : made_at_) {
      std::erase_if(gateways, [&](const auto& made) { return loop_.now() - made.second > kLife; });
    }
    std::erase_if(made_at_, [](const auto& entry) { return entry.second.empty(); });
  }

  // Whether the trouble between the two is more likely the gateway's.
  bool point_at(const GatewayId& gateway, const std::string& machine) const {
    const auto is_its_alone = [&](const auto& entry) {
      return entry.second.size() == 1 && entry.second.contains(gateway);
    };
    const auto found = made_at_.find(machine);
    return found != made_at_.end() && is_its_alone(*found) &&
           std::ranges::count_if(made_at_, is_its_alone) >= kTooManyMachines;
  }

 private:
  static constexpr Duration kLife = 200ms;
  static constexpr int kTooManyMachines = 3;

  const Loop& loop_;
  std::map<std::string, std::map<GatewayId, RealTime>> made_at_;
};

}  // namespace tercet::controller
