// The leader's part in keeping modules on hosts' disks. etcd has only their
// hashes, in the guests' specs. A restored guest's origin counts as a module, and so does the key
// of a new guest's environment.
//
// The leader holds an uploaded module in memory, has hosts fetch and store it, and only then lets
// etcd name it. Later it tells a host that lacks a module which others to ask.
//
// Invariants:
//
//   1. etcd names a module only after a quorum of the hosts chosen for it have it durably.
//   2. A replica runs a module only once its own disk has it (host/snapshots/programs.h). So every
//   seat
//      that has voted has a copy.
//   3. Until then the seats may yet change. So a host deletes a copy only on the leader's word,
//      which is not given while a guest that is starting or upgrading needs the module.
//
// Uploads go out a few at a time. Fifty deployments of 1 MB at once would put 150 MB into the
// leader's network queue, ahead of its heartbeats and its writes to etcd, and it would be deposed.
//
// Nothing here is stored. Hosts report their unused copies every second, so a new leader finds
// them.
#pragma once

#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/membership/module_server.h"
#include "cluster/records/packed_module.h"
#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class ModuleCourier {
 public:
  struct Order {
    std::vector<std::string> modules;
    std::vector<HostId> hosts;
    size_t needed = 0;             // So many of the hosts must have all of the modules.
    Duration patience_for_rest{};  // After that, how long to wait for other hosts that are up.
    std::optional<ArchiverAddress> archiver;  // It has those that are no uploads,
    uint64_t archived_bytes = 0;              // which are so large.
  };

  ModuleCourier(const cluster::Context& context, FailureDetector& detector,
                const ClusterState& state);

  // Holds an upload while `asker` lives, and then while its guest is starting.
  Outcome<> hold(const std::string& tenant, const cluster::PackedModule& packed,
                 const Lifetime& asker);
  // Has hosts check their copies, or fetch one. They keep those while `asker` lives. Calls `done`
  // later, if it still does.
  void deliver(Order order, const Lifetime& asker, Done<> done);
  // Some guest may need it on a host that has yet to fetch it.
  bool is_awaited(const std::string& hash) const;
  // Each seat of a fresh guest that has yet to start gets no cold pages from its archiver.
  bool is_starved(const Guest& guest) const;
  // Some hosts that probably have a copy, the best for `asker` first.
  std::vector<HostId> find_holders(const std::string& hash, const HostId& asker = {}) const;

  void on_report(const HostId& from, const cluster::ModuleReport& report);
  void serve(std::unique_ptr<Link> link) { server_.serve(std::move(link)); }
  void tick();

 private:
  // A module that is on its way to its guests' seats.
  struct Transit {
    std::optional<SharedBytes> upload;
    std::string tenant;
    std::vector<std::weak_ptr<char>> askers;
    RealTime asked_at;                   // When one of those was last seen alive.
    std::map<HostId, RealTime> holders;  // With when each last said so.

    bool is_asked_for() const;
  };
  struct Delivery {
    Order order;
    std::map<HostId, std::set<std::string>> missing;  // No set is empty.
    std::weak_ptr<char> asker;
    Done<> done;
    size_t upload_bytes = 0;
    size_t window_bytes = 0;  // The most that its hosts ask of the leader at a time.
    std::optional<RealTime> started_at;
    RealTime deadline = RealTime::max();
    RealTime next_reminder = RealTime::max();

    size_t count_stored() const { return order.hosts.size() - missing.size(); }
  };

  bool is_up(const HostId& host) const;
  bool may_have(const HostId& host, const std::string& hash) const;
  std::vector<const Guest*> users_on(const HostId& host, const std::string& hash) const;
  void on_wanted(const HostId& from, const std::string& hash);
  void on_stored(const HostId& from, const std::string& hash);
  void on_unused(const HostId& from, const std::string& hash);
  void send(const HostId& to, const std::string& hash, cluster::ModuleOrder::Action action);
  void start_deliveries();
  void remind(Delivery& delivery);
  bool has_ended(const Delivery& delivery) const;
  void finish_deliveries();
  void sweep();

  const cluster::Context& context_;
  FailureDetector& detector_;
  const ClusterState& state_;
  std::map<std::string, Transit> transits_;
  std::list<Delivery> deliveries_;
  std::map<std::pair<GuestId, HostId>, RealTime> starved_at_;
  cluster::ModuleServer server_;
  RealTime next_sweep_;
};

}  // namespace tercet::controller
