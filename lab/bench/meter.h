// What the system's processes spent over a run, also those that died or started during it.
#pragma once

#include <map>
#include <vector>

#include "cluster/api/status.h"

namespace tercet::bench {

struct Cost {
  double host_cpu_seconds = 0;
  double gateway_cpu_seconds = 0;
  double controller_cpu_seconds = 0;
  double etcd_cpu_seconds = 0;
  double messages = 0;  // Frames between nodes.
  double proposal_messages = 0;
  double bytes = 0;  // On the gateways' links to hosts.
  double syncs = 0;

  double cpu_seconds() const {
    return host_cpu_seconds + gateway_cpu_seconds + controller_cpu_seconds + etcd_cpu_seconds;
  }
  TERCET_FIELDS(host_cpu_seconds, gateway_cpu_seconds, controller_cpu_seconds, etcd_cpu_seconds,
                messages, proposal_messages, bytes, syncs)
};

// A process that dies takes with it what it spent since the last sample.
class Meter {
 public:
  // The first marks the start.
  void sample(const std::vector<api::NodeCounters>& counters);

  Cost cost() const;
  uint64_t resident_bytes() const { return resident_bytes_; }

 private:
  struct Process {
    api::NodeCounters first;
    api::NodeCounters last;
  };

  std::map<std::tuple<std::string, std::string, uint64_t>, Process> processes_;
  uint64_t resident_bytes_ = 0;
};

}  // namespace tercet::bench
