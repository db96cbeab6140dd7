// A host's membership of the cluster: it registers the host, tells it of its own guests and of no
// others, and fetches their modules.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/membership/context.h"
#include "cluster/membership/host_modules.h"
#include "cluster/membership/inventory_publisher.h"
#include "cluster/membership/mirror.h"
#include "cluster/membership/uplink.h"
#include "cluster/records/env_key_ring.h"

namespace tercet::cluster {

class HostAgent {
 public:
  // All of them, each time. The first call comes from a linearizable read.
  using SetReplicaConfigs = std::function<void(std::vector<ReplicaConfig>, std::vector<Tombstone>)>;

  // Of the other hosts on this machine: see TransferWeight.
  using OnTransfers = std::function<void(uint32_t weight)>;

  // What other nodes may ask of the host's disk.
  struct DiskReader {
    // Empty if the host cannot say yet.
    std::function<std::optional<std::vector<ReplicaOnDisk>>()> holdings;
    std::function<std::vector<std::string>()> modules;
    HostModules::Shelf shelf;
    std::map<GuestId, Bytes> env_keys;  // As of the host's start.
  };

  // Destroy the agent if the host's disk fails: the controller then knows at once that it is gone.
  HostAgent(
      Context context, HostRecord self, SetReplicaConfigs set_replica_configs, DiskReader disk,
      OnTransfers on_transfers = [](uint32_t) {});

  HostModules& modules() { return modules_; }

  // For Host::Options::on_inventory.
  void publish(InventoryReport report) { publisher_.publish(std::move(report)); }

  // For Host::Options::on_transfers.
  void announce_transfers(uint32_t weight) { uplink_.send(TransferWeight{weight}); }

  // For Host::Options::on_disk_hangs.
  void announce_hung_disk(bool hangs) { uplink_.announce_leaving(hangs); }

  // It has its replica configs, and the leading controller can place guests on it.
  bool ready() const;
  // As of the newest call to `set_replica_configs`, which is also made when only this has changed.
  Store::Item disk_id() const { return mirror_.get(disk_id_key_); }
  // Likewise. See keys::vouched().
  bool is_vouched_for() const { return mirror_.get(vouched_key_).value.has_value(); }

 private:
  void follow(const std::vector<Store::Item>& changes);
  void follow_placement(const std::string& key);
  void answer(const WantHoldings& wanted);
  void send_chunk(const WantChunk& wanted);

  const Context context_;
  const SetReplicaConfigs set_replica_configs_;
  DiskReader disk_;
  const std::string disk_id_key_;
  const std::string vouched_key_;
  std::map<std::string, PlacementRecord> placements_;  // By key.
  EnvKeyRing env_keys_;
  Mirror mirror_;
  InventoryPublisher publisher_;
  Uplink uplink_;
  HostModules modules_{context_, uplink_, disk_.shelf, placements_};
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
