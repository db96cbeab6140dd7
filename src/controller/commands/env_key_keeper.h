// The leader's part in passing on the keys of guests' environments: see
// cluster/records/env_encryption.h. A new leader has none, and gets them from the guests' seats
// and gateways. It gives each to every gateway, and to the guest's own hosts alone.
#pragma once

#include "controller/modules/module_courier.h"
#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class EnvKeyKeeper {
 public:
  struct Parts {
    FailureDetector& detector;
    ClusterState& state;
    const ModuleCourier& courier;
  };

  EnvKeyKeeper(const cluster::Context& context, const Parts& parts)
      : context_(context), parts_(parts) {}

  void on_message(const cluster::Hello& from, const cluster::EnvKeys& message);
  void on_chunk(const cluster::Chunk& chunk);
  // Sends the key ahead of each spec that was written, so that no failover waits for a question.
  void on_commit(const std::vector<Store::Write>& writes);
  void tick();

 private:
  void give(Role role, const std::string& node, const std::vector<GuestId>& guests);
  void take(GuestId id, ByteView key);

  const cluster::Context& context_;
  const Parts parts_;
  RealTime next_question_;
};

}  // namespace tercet::controller
