// Hosts that gateways have lately complained of, though they may look well from here. A slow host
// that has been emptied would otherwise be the first choice for the next replica.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "placement/choice.h"
#include "runtime/loop.h"

namespace tercet::controller {

class Suspects {
 public:
  Suspects(const Loop& loop, const placement::Fleet& fleet) : loop_(loop), fleet_(fleet) {}

  void accuse(const HostId& host) { accused_at_[host] = loop_.now(); }
  // A machine that cannot build one replica may well be out of its gateway's reach. Its other hosts
  // would look well from here, and be the emptiest. Three machines leave no other choice.
  void accuse_with_machine(placement::Place place) {
    const auto& host = fleet_.host(place);
    accuse(host.id);
    std::erase_if(machine_accused_at_,
                  [&](const auto& entry) { return loop_.now() - entry.second >= kMemory; });
    if (host.capacity && fleet_.machines() > 3) {
      machine_accused_at_[host.capacity->machine] = loop_.now();
    }
  }
  // For a host that has restarted, or is gone.
  void clear(const HostId& host) { accused_at_.erase(host); }

  // Of the hosts accused within `age`. If the cluster can spare a machine, those of the one that
  // has most count as one: that is a single fault.
  size_t count_scattered(Duration age) const {
    std::map<std::string_view, size_t> on_machine;
    size_t all = 0, most = 1;
    for (const auto& [id, accused_at] : accused_at_) {
      if (loop_.now() - accused_at >= age) continue;
      ++all;
      const auto place = fleet_.find(id);
      if (!place || !fleet_.host(*place).capacity || fleet_.machines() <= 3) continue;
      most = std::max(most, ++on_machine[fleet_.host(*place).capacity->machine]);
    }
    return all - (most - 1);
  }

  // Calls `choose` with ever fewer hosts to avoid, until it finds some. Unless `desperate`, hosts
  // that are in trouble right now stay out.
  template <class Choose>
  auto avoiding(bool desperate, Choose choose) const {
    auto chosen = choose(accused_within(kMemory));
    if (!chosen) chosen = choose(accused_within(3s));
    if (!chosen && desperate) chosen = choose(placement::Avoid());
    return chosen;
  }

 private:
  static constexpr Duration kMemory = 60s;

  placement::Avoid accused_within(Duration age) const {
    return [this, age](placement::Place place) {
      const auto is_in = [&](const auto& accused, const auto& name) {
        const auto found = accused.find(name);
        return found != accused.end() && loop_.now() - found->second < age;
      };
      const auto& host = fleet_.host(place);
      return is_in(accused_at_, host.id) ||
             (host.capacity && is_in(machine_accused_at_, host.capacity->machine));
    };
  }

  const Loop& loop_;
  const placement::Fleet& fleet_;
  std::map<HostId, RealTime> accused_at_;
  std::map<std::string, RealTime> machine_accused_at_;
};

}  // namespace tercet::controller
