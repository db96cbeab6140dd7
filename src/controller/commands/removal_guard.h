// Whether a command may give up a node, or the log that a gateway holds, with no --force.
//
// An acknowledged input may be on any quorum of seats and nowhere else. So the seats that are given
// up must never be a quorum. Replicas that etcd does not list count too. Likewise for a set of
// archivers.
#pragma once

#include <string>

#include "controller/recovery/kept_replicas.h"
#include "controller/state/archiver_sets.h"
#include "controller/state/failure_detector.h"
#include "controller/state/register.h"

namespace tercet::controller {

// A new epoch throws away the log that the gateway holds.
Outcome<> check_log_is_elsewhere(const Guest& guest, const Health& health);

struct RemovalGuard {
  // A forgotten host may come back with its disk. A revoked one never can.
  enum class Removal { kReversible, kFinal };

  const cluster::Mirror& mirror;
  const FailureDetector& detector;
  const ClusterState& state;
  const Health& health;
  const KeptReplicas& kept;
  const Register& records;
  const ArchiverSets& archivers;

  Outcome<> check_node(const std::string& node, Removal removal) const;
  Outcome<> check_move(const std::string& guest, const GatewayId& to) const;
  // For a guest that a restore is still starting. The Stopper asks the archive about any other.
  Outcome<> check_stop(const Guest& guest) const;
  // Also if that still waits for etcd.
  bool is_revoked(const std::string& node) const;

 private:
  Outcome<> check_seats(const HostId& host, Removal removal) const;
  Outcome<> check_unlisted_replicas(const HostId& host) const;
  Outcome<> check_archive(const std::string& node) const;
  Outcome<> check_another_could_lead(const std::string& node) const;
};

}  // namespace tercet::controller
