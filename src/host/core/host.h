// A host: the replicas that sit here, their one log, and the links that gateways open to it.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/model/assignment.h"
#include "common/model/trace.h"
#include "common/runtime/disk.h"
#include "common/spec/spec.h"
#include "host/core/disk_watch.h"
#include "host/core/hosted_replica.h"
#include "host/core/inventory.h"
#include "host/core/module_shelf.h"
#include "host/core/rot_mender.h"
#include "host/core/snapshot_supplier.h"
#include "host/snapshots/exporter.h"

namespace tercet::host {

struct HostCounters {
  uint64_t replicas = 0;
  uint64_t modules = 0;        // Translated.
  uint64_t kept_replicas = 0;  // On the disk, and served to nobody.
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t syncs = 0;
  uint64_t log_bytes = 0;
  uint64_t snapshot_bytes_supplied = 0;
  uint64_t damage_found = 0;  // How often a part of a file was not as it had been written.
};

class Host {
 public:
  struct Options {
    HostId id;
    Address listen;
    size_t segment_size = 8 << 20;
    // Of modules, and of restored guests' origins.
    Programs::Fetch fetch;
    // How far either has come. Optional.
    Programs::BytesFetched bytes_fetched;
    Programs::OnLoaded on_module_loaded;  // Optional.
    // Whether a module that no replica here needs may be deleted.
    std::function<bool(const std::string& hash)> may_drop_module = [](const std::string&) {
      return true;
    };
    // See HostContext.
    std::function<void(const std::string& origin)> on_starved = [](const std::string&) {};
    // Takes over a link whose peer asks for modules.
    Network::OnAccept serve_modules = [](std::unique_ptr<Link>) {};
    // The disk failed. The host has closed its links and will do nothing more.
    std::function<void(const Error&)> on_failure;
    // The disk has begun to hang, or has ceased to. Optional.
    std::function<void(bool hangs)> on_disk_hangs;
    // Something that the operator should know of, though the host goes on.
    std::function<void(const std::string&)> on_warning;
    // After the first set_replica_configs(), and whenever the report has changed.
    std::function<void(const InventoryReport&)> on_inventory;
    // These two are for its TransferBudget. The second is optional.
    uint64_t transfer_bytes_per_second = 0;
    std::function<void(uint32_t weight)> on_transfers;
    size_t checkpoint_pages_at_once = Executor::kPagesAtOnce;
    cold::CacheLimits cold_cache;  // For each replica.
  };

  // Reads the disk, and listens. It serves no guest until set_replica_configs().
  static Result<std::unique_ptr<Host>> open(Loop& loop, Network& network, Disk& disk,
                                            Options options);

  Address address() const { return address_; }

  // All of both that etcd holds. Whatever else the disk holds is kept, and served to nobody. The
  // first call must come from a linearizable read made after this process started, for that is what
  // fences old gateways.
  void set_replica_configs(std::vector<ReplicaConfig> configs,
                           std::vector<Tombstone> tombstones = {});

  // For a rebuild. Empty until etcd has spoken.
  std::optional<std::vector<ReplicaOnDisk>> holdings() const;
  std::map<GuestId, Bytes> env_keys() const { return inventory_.env_keys(); }
  ModuleShelf& modules() { return modules_; }
  // Gives a module or an origin once the disk has a sound and durable copy.
  void store_module(const std::string& hash, std::function<void(SharedBytes)> done,
                    std::weak_ptr<char> asker);
  // The other seats that should have it.
  std::vector<Member> peers_with_module(const std::string& hash) const;

  TransferBudget& transfers() { return transfers_; }

  // For a backup, from the guest's snapshot on this disk if that is at `at_least` or later. One is
  // made at a time.
  void export_state(GuestId guest, Index at_least, uint64_t revision,
                    std::function<void(Exported)> done);

  // Null to stop recording.
  void set_trace_sink(trace::Sink* sink);
  HostCounters counters() const;
  // The guest that has run for longest since the last call. Zero if none has run.
  GuestId take_busiest();

  // Fault injection: flips a bit in the memory of this guest's replica. False if there is none.
  bool corrupt(GuestId guest);
  // Likewise in its next snapshot, between the hashing and the writing.
  void corrupt_next_snapshot(GuestId guest, uint64_t entropy);
  // The entries that it holds in memory for this guest. Null if it has no replica.
  const protocol::FollowerLog* log_of(GuestId guest);

 private:
  // After its HostHello it is a gateway's link, an upload, or a seat's that asks for pages.
  struct Connection {
    std::unique_ptr<Link> link;
    std::optional<GatewayLink> gateway;
    std::optional<SnapshotSupplier> supplier;
    RealTime heard_at;
    unsigned silent_periods = 0;
  };
  using Connections = std::list<Connection>;
  struct DuePromise {
    Epoch epoch;  // Of the guest's config.
    std::unique_ptr<Timer> timer;
  };

  Host(Loop& loop, Network& network, Disk& disk, Options options);
  void fetch_module(const std::string& hash, std::function<void(SharedBytes)> done,
                    std::weak_ptr<char> asker);
  void reconcile();
  void serve(const ReplicaConfig& config);
  void promise_soon(GuestId guest, Epoch epoch);
  void report_inventory();
  HostedReplica* replica_of(GuestId guest) const;

  void accept(std::unique_ptr<Link> link);
  void on_message(Connections::iterator connection, const SharedBytes& message);
  bool greet(Connections::iterator connection, const SharedBytes& message);
  void supply_awaited_snapshots();
  bool on_frame(GatewayLink& gateway, const SharedBytes& frame);
  void close(Connections::iterator connection);
  void announce_calendar();

  void request_poll();
  void request_poll(HostedReplica& hosted);
  void poll_all();
  RealTime poll_replicas(RealTime now, bool frames_gather);
  void poll();
  bool lets_frames_gather(RealTime now);
  void commit();
  protocol::Ticket reclaim_log();
  void do_housekeeping();
  void on_disk_hangs(bool hangs) const;
  void stop(const Error& error);
  void warn(const std::string& message) const;

  Loop& loop_;
  const Options options_;
  GroupLog log_;
  ModuleShelf modules_;
  Programs programs_;
  TransferBudget transfers_;
  const HostContext context_;

  Inventory inventory_;
  std::vector<ReplicaConfig> configs_;
  std::optional<InventoryReport> reported_;  // Empty until etcd has spoken.
  bool awaits_files_ = false;                // Some guest may serve, and does not yet.
  std::map<GuestId, std::unique_ptr<HostedReplica>> replicas_;
  std::map<GuestId, DuePromise> due_promises_;
  // Those that are in the middle of something. The others' memory is cold, and is left so.
  std::vector<HostedReplica*> polled_;

  std::unique_ptr<Listener> listener_;
  Address address_;
  Connections connections_;

  Duration shortest_tick_{};
  RealTime gather_until_;  // Of the latest tick.
  RealTime reclaim_at_;
  bool poll_requested_ = false;
  bool stopped_ = false;
  bool exporting_ = false;
  std::unique_ptr<Timer> report_timer_;
  RealTime report_timer_set_for_ = RealTime::max();
  std::unique_ptr<Timer> housekeeping_timer_;
  DiskWatch disk_watch_;
  RotMender rot_mender_;
  const SnapshotSupplier::Sources supplies_;
  trace::Sink* sink_ = nullptr;
  HostCounters counters_;
  Lifetime lifetime_;
};

}  // namespace tercet::host
