#include "lab/bench/meter.h"

namespace tercet::bench {

void Meter::sample(const std::vector<api::NodeCounters>& counters) {
  const bool starting = processes_.empty();
  resident_bytes_ = 0;
  for (const api::NodeCounters& node : counters) {
    Process& process = processes_[{node.role, node.id, node.incarnation}];
    if (starting) process.first = node;
    process.last = node;
    resident_bytes_ += node.resident_bytes;
  }
}

Cost Meter::cost() const {
  using Counters = api::NodeCounters;
  Cost cost;
  for (const auto& entry : processes_) {
    const Process& process = entry.second;
    const auto spent = [&](auto Counters::*counter) {
      return static_cast<double>(process.last.*counter - process.first.*counter);
    };
    const std::string& role = process.last.role;
    (role == "host"         ? cost.host_cpu_seconds
     : role == "gateway"    ? cost.gateway_cpu_seconds
     : role == "controller" ? cost.controller_cpu_seconds
                            : cost.etcd_cpu_seconds) += spent(&Counters::cpu_seconds);
    cost.messages += spent(&Counters::frames_sent);
    cost.syncs += spent(&Counters::syncs);
    if (role != "gateway") continue;
    cost.proposal_messages += spent(&Counters::proposal_frames);
    cost.bytes += spent(&Counters::bytes_sent) + spent(&Counters::bytes_received);
  }
  return cost;
}

}  // namespace tercet::bench
