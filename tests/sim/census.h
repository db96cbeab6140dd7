// Who runs where, read from etcd at every revision and checked against the placement rule. It
// shares no code with src/controller/placement.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/records/records.h"
#include "sim/fleet.h"

namespace tercet::sim {

// The seats, and any learner.
std::vector<HostId> members_of(const Assignment& assignment);

class Census {
 public:
  Census(World& world, const Narration& narration, Fleet& fleet);

  const std::map<GuestId, cluster::GuestRecord>& guests() const { return guests_; }
  // Null once it has been stopped.
  const cluster::GuestRecord* find(GuestId guest) const;
  bool was_stopped(GuestId guest) const { return stopped_.contains(guest); }

  // A guest that has accepted inputs got a new seat.
  std::function<void(const cluster::GuestRecord&)> on_swap;
  // With each revision of a guest's record, the last included.
  using Hosts = std::vector<HostId>;
  std::function<void(GuestId, const Hosts& before, const Hosts& after)> on_members;

  // The leader must report just those yields of the rules that keep tenants apart that there are.
  // Does nothing while the leader is ahead of etcd, or behind it.
  void check_yields();

  // etcd has been restored from a copy: takes it as it now is.
  void recount();
  // etcd is empty. Its guests stay here as they last were, and are `missing` until it has them
  // again.
  void lose_etcd();
  const std::set<GuestId>& missing() const { return missing_; }

 private:
  void follow(const std::vector<Store::Item>& changes);
  void count_machines();
  void check_spread(const cluster::GuestRecord& record);
  void check_change(const cluster::GuestRecord& before, const cluster::GuestRecord& after);
  void check_placement();
  controller::GuestYields yields_of(const cluster::GuestRecord& record) const;

  const Etcd& etcd_;
  const Narration& narration_;
  Fleet& fleet_;
  std::map<std::string, GuestId> ids_;  // By key.
  std::map<GuestId, cluster::GuestRecord> guests_;
  std::set<GuestId> stopped_;
  std::set<GuestId> missing_;
  std::map<GuestId, std::string> seeds_;  // Of every guest that any copy of etcd has had.
  size_t machines_ = 0;
  // Placed while the cluster had under three machines, and not spread out again since.
  std::set<GuestId> crowded_;
};

}  // namespace tercet::sim
