// Which guests this host's disk holds, and under which replica config each last served.
//
// It alone deletes a replica, and only for a tombstone. A replica that may not serve is *kept*: its
// snapshot stays, and its log stays here in memory, to be written again as segments are reused.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/model/replica_config.h"
#include "host/core/group_log.h"
#include "host/snapshots/snapshot_store.h"

namespace tercet::host {

class Inventory {
 public:
  struct Handler {
    Task on_snapshot_erased;
    std::function<void(const Error&)> on_disk_failure;
  };
  // What a replica starts from.
  struct Files {
    protocol::FollowerLog log;
    std::shared_ptr<SnapshotStore> snapshots;
  };

  Inventory(Loop& loop, Disk& disk, GroupLog& log, Handler handler,
            cold::CacheLimits cold_cache = {})
      : loop_(loop),
        disk_(disk),
        log_(log),
        handler_(std::move(handler)),
        cold_cache_(cold_cache) {}

  // Blocks. All that it finds is kept, until it is taken.
  Result<> read_disk();

  // Takes all that etcd holds now. Returns the guests whose replicas it has just begun to delete.
  std::vector<GuestId> obey(const std::vector<Tombstone>& tombstones);
  // Whether the guest may serve under `config`. If so, that goes to the disk.
  bool accept(const ReplicaConfig& config);
  // For a guest that is accepted and does not run. Empty while a replica that was kept a moment ago
  // is still being written: ask again.
  std::optional<Files> take(GuestId guest);
  // The guest may not serve. `log` is its follower's, if it was running.
  void keep(GuestId guest, std::optional<protocol::FollowerLog> log = std::nullopt);
  std::vector<GuestId> guests() const;
  // Null if the disk holds no snapshot of it.
  SnapshotStore* snapshots_of(GuestId guest) const;
  // Null unless it is among guests().
  ColdShelf* cold_shelf_of(GuestId guest) const;
  // For a guest that runs.
  protocol::Ticket write_notice(GuestId guest, const SwapNotice& notice);
  void write_peers(GuestId guest, const std::vector<Member>& peers);
  // Where its seats were, when a gateway last said.
  std::vector<Member> peers_of(GuestId guest) const;
  // By the replica config under which the guest last served here.
  bool has_seat(GuestId guest, const HostId& host) const;
  // Whether any replica here may need this module.
  bool needs_module(const std::string& hash) const;
  std::vector<Member> peers_with_module(const std::string& hash) const;

  // For the log's next commit.
  size_t log_weight() const;
  // Writes again what is older than `overdue`, and returns the oldest write that is still needed.
  protocol::Ticket rewrite_logs(protocol::Ticket overdue);
  // Writes again the replica configs, notices and peers that are older than `first_retained`.
  void rewrite_configs(protocol::Ticket first_retained);

  bool has_tombstones() const { return !erasures_.empty(); }
  InventoryReport report() const;
  // Of the kept replicas whose replica config is known.
  std::vector<ReplicaOnDisk> holdings() const;
  // See GuestSpec::env_key.
  std::map<GuestId, Bytes> env_keys() const;

 private:
  struct Replica {
    std::optional<ReplicaConfig> config;  // Empty if the log was damaged.
    protocol::Ticket config_written = 0;
    std::optional<SwapNotice> notice;
    protocol::Ticket notice_written = 0;
    std::vector<Member> peers;
    protocol::Ticket peers_written = 0;
    std::shared_ptr<SnapshotStore> snapshots;
    bool accepted = false;
    bool is_encrypted = false;  // This process has told `snapshots` so.

    std::optional<protocol::FollowerLog> log;  // Empty while its follower has it.
    protocol::Ticket log_from = 0;             // No older write is needed,
    protocol::Ticket log_through = 0;          // and no later one was made.
  };
  struct Erasure {
    Tombstone tombstone;
    protocol::Ticket logged = 0;
    bool has_snapshot = false;
  };

  Replica& find_or_add(GuestId guest);
  protocol::Ticket erase(GuestId guest, Task on_snapshot_erased);

  Loop& loop_;
  Disk& disk_;
  GroupLog& log_;
  const Handler handler_;
  const cold::CacheLimits cold_cache_;
  std::map<GuestId, Replica> replicas_;
  std::map<GuestId, Erasure> erasures_;
  // A snapshot store outlives its replica until its jobs are done, and the guest may be back before
  // that.
  std::map<GuestId, std::weak_ptr<SnapshotStore>> snapshot_stores_;
  Lifetime lifetime_;
};

}  // namespace tercet::host
