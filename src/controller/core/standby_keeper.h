// Keeps each guest's standbys chosen, and renews their leases on its module. Nothing of this is in
// etcd: a new leader chooses again, and a lease that is not renewed runs out.
#pragma once

#include <map>

#include "controller/core/cluster_state.h"
#include "controller/core/failure_detector.h"
#include "controller/policy/standby_policy.h"

namespace tercet::controller {

class StandbyKeeper {
 public:
  StandbyKeeper(ClusterState& state, const Health& health, FailureDetector& detector,
                cluster::StoreProxy& proxy)
      : state_(state), health_(health), detector_(detector), proxy_(proxy) {}

  void tick();

 private:
  struct Review {
    RealTime at;
    uint64_t version = 0;  // Of the assignment.
  };

  bool is_due(const Observation& seen, const Guest& guest) const;
  void review(const Observation& seen, const Guest& guest);
  void forget_stopped_guests();

  ClusterState& state_;
  const Health& health_;
  FailureDetector& detector_;
  cluster::StoreProxy& proxy_;
  StandbyDuties duties_;
  std::map<GuestId, Review> reviews_;
  GuestId last_;  // The guests are gone through in turn, a few at each tick.
};

}  // namespace tercet::controller
