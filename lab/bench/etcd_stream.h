// The same bodies as writes to etcd, over its HTTP interface: the yardstick for a replicated write.
#pragma once

#include "cluster/api/status.h"
#include "lab/bench/load_stream.h"
#include "lab/bench/workload.h"

namespace tercet::bench {

class EtcdStream final : public LoadStream {
 public:
  EtcdStream(net::EventLoop& loop, BenchRun& run, const Bodies& bodies,
             const load::GuestClient::Options& options, const std::string& member,
             load::ArrivalRate pace, uint64_t seed);

 private:
  void issue(RealTime intended) override;

  const Bodies& bodies_;
  load::Random random_;
  load::Gateways none_;
  load::GuestClient caller_;
};

// The CPU time that each member reports of itself.
Result<std::vector<api::NodeCounters>> etcd_counters(const std::vector<std::string>& members);

}  // namespace tercet::bench
