// The leader's part in passing on the keys of guests' environments: see
// cluster/records/env_encryption.h. A new leader has none, and gets them from the guests' seats
// and gateways. It gives each to every gateway, and to the guest's own hosts alone.
#pragma once

#include <map>

#include "controller/commands/stopper.h"
#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class EnvKeyKeeper {
 public:
  struct Parts {
    FailureDetector& detector;
    ClusterState& state;
    const Health& health;
    Stopper& stopper;
  };

  EnvKeyKeeper(const cluster::Context& context, const Parts& parts)
      : context_(context), parts_(parts) {}

  void on_message(const cluster::Hello& from, const cluster::EnvKeys& message);
  // Sends a new guest's key before etcd has its spec, since this leader may not live to hear that.
  void on_added(const Guest& guest);
  // Sends the key ahead of each spec that was written, so that no failover waits for a question.
  void on_commit(const std::vector<Store::Write>& writes);
  void tick();

 private:
  void give(Role role, const std::string& node, const std::vector<GuestId>& guests);
  void give_up_unstarted_guests(const std::vector<GuestId>& keyless);

  const cluster::Context& context_;
  const Parts parts_;
  RealTime next_question_;
  std::map<GuestId, RealTime> unanswered_since_;  // Of guests that have not started.
};

}  // namespace tercet::controller
