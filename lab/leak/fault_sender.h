// A sender with the operator's powers: it injects a fault into one of the receiver's hosts, or two.
#pragma once

#include <future>

#include "lab/leak/attacks.h"
#include "lab/leak/sender.h"
#include "tools/client/cluster.h"

namespace tercet::leak {

class FaultSender final : public Sender {
 public:
  FaultSender(const client::Cluster& cluster, const api::ClusterView& status, const Attack& attack,
              const api::GuestView& probe);

  Result<> prepare() override;
  Result<> send(const SymbolSchedule& schedule) override;
  uint64_t missed() const override { return missed_; }

 private:
  // Learns where the replicas have moved. An answer that is not there by `until` is left for the
  // next call, so that a busy or distant leader costs no symbol.
  void follow(RealTime until);
  Result<> chase(bool bit, RealTime until);
  Result<> signal(bool bit, RealTime until);
  Result<> inject(const std::string& id, api::FaultRequest fault, RealTime until) const;

  const client::Cluster& cluster_;
  const api::ClusterView& status_;
  const Attack& attack_;
  const api::GuestView probe_;
  std::vector<std::string> seats_;  // Ours come first.
  uint64_t missed_ = 0;
  std::future<Result<api::GuestView>> looking_;
};

}  // namespace tercet::leak
