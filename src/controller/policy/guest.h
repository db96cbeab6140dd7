// What the leader knows of one guest: its record in etcd, and what its gateway has said of it.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/records/records.h"
#include "common/spec/replica_memory.h"

namespace tercet::controller {

using Tenant = std::string;  // Empty for the operator's own guests.

struct Guest {
  struct ReplicaStatus {
    ReplicaState state = ReplicaState::kCatchingUp;
    RealTime since;
    bool has_voted = false;  // At some time in this epoch.
    RealTime unsound_since;  // Unless it is voting: since when it has not been.
  };

  // As the last gateway that had the guest's log reported it.
  struct Ladder {
    uint64_t slips = 0;
    RealTime paid_at;
    RealTime slowed_until;
    RealTime leak_paid_at;
  };

  // When it has a fourth replica that it does not otherwise need: see standby_policy.h.
  struct Precaution {
    RealTime from;
    RealTime until;
  };

  // So that idle guests, too, are spread over the gateways.
  static constexpr uint64_t kIdleLoad = 50;

  cluster::GuestRecord record;

  // The rest is known to this leader alone.
  RealTime written_at;  // Its assignment.
  RealTime epoch_since;
  uint64_t epoch_version = 0;                // Older reports speak of another epoch.
  std::optional<GuestReport> report;         // The latest of this epoch.
  RealTime handed_over_at;                   // Since when such reports have had `is_handed_over`.
  SavedMark mark;                            // The latest. See cluster::SavedMarks.
  std::map<HostId, ReplicaStatus> replicas;  // How long each has been as that report says,
  ReplicaStatus standby;                     // its standby, if it has one,
  ReplicaStatus reserve;                     // and its reserve.
  std::optional<Ladder> ladder;              // These four outlast an epoch.
  RealTime served_at = RealTime::min();      // By its gateway's last such report.
  Precaution precaution;
  std::string halt_reason;
  bool is_being_stopped = false;  // See Stopper.
  uint32_t requests_per_second = 0;
  uint64_t sampled_requests = 0;
  std::optional<RealTime> sampled_at;

  GuestId id() const { return record.spec.id; }
  const std::string& name() const { return record.spec.name; }
  const Tenant& tenant() const { return record.spec.tenant; }
  const Assignment& assignment() const { return record.assignment; }
  // On its gateway, in requests a second.
  uint64_t load() const { return kIdleLoad + requests_per_second; }
  bool is(GuestState state) const { return report && report->state == state; }
  bool has_cold_pages() const { return cold_pages_of(record.spec, record.keys_went_to_disk) > 0; }
  bool needs_origin() const {
    return !record.spec.origin.empty() && !(report && report->has_snapshots);
  }
  // Enough of its hosts have its state to give it to the others.
  bool has_taken_its_origin() const {
    return !needs_origin() ||
           (!assignment().fresh && (is(GuestState::kServing) || is(GuestState::kHalted)) &&
            !report->is_restoring);
  }
  // Null unless the gateway has spoken of the assignment as it now is. Act on nothing else.
  const GuestReport* current_report() const {
    return report && report->version == assignment().version ? &*report : nullptr;
  }
  SavedMark saved() const {
    return std::max(
        {assignment().takeover.saved, mark, report ? report->saved.value : SavedMark{}});
  }
  bool is_where_the_operator_put_it() const {
    return record.chosen_hosts && record.lineage.swaps == 0;
  }
  bool has_forgotten(const HostId& seat) const {
    return std::ranges::count(assignment().forgotten, seat) != 0;
  }
  bool is_late_on(const HostId& host) const {
    return report && std::ranges::any_of(report->replicas, [&](const ReplicaReport& replica) {
             return replica.late && replica.host == host;
           });
  }
  bool votes_on(const HostId& host) const {
    const ReplicaState state = replica_on(host).state;
    return state == ReplicaState::kVoting || state == ReplicaState::kSlow;
  }
  ReplicaStatus replica_on(const HostId& host) const {
    const auto found = replicas.find(host);
    return found == replicas.end()
               ? ReplicaStatus{.since = epoch_since, .unsound_since = epoch_since}
               : found->second;
  }
};

}  // namespace tercet::controller
