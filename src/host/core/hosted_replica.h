// All that a host does for one guest. It joins the guest's follower to the log, to its replica on
// the worker threads, and to its snapshot on disk.
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "host/cold/tree_exchange.h"
#include "host/core/executor.h"
#include "host/core/gateway_link.h"
#include "host/core/group_log.h"
#include "host/core/work_reporter.h"
#include "host/snapshots/snapshot_store.h"
#include "host/snapshots/transfer.h"
#include "protocol/follower/follower.h"

namespace tercet::host {

class HostedReplica;

// What a host's replicas share.
struct HostContext {
  Loop& loop;
  Network& network;
  GroupLog& log;
  Programs& programs;
  TransferBudget& transfers;
  Programs::Fetch fetch_origin;
  // Its archiver has given none of that origin's cold pages for some seconds. It is repeated.
  std::function<void(const std::string& origin)> on_starved;
  size_t pages_at_once;  // See Executor.
  // Asks for a call of that replica's poll() soon.
  std::function<void(HostedReplica&)> request_poll;
  std::function<protocol::Ticket(GuestId, const SwapNotice&)> write_notice;
  std::function<void(GuestId, const std::vector<Member>&)> write_peers;
  std::function<void(const Error&)> on_disk_failure;
  std::function<void(const std::string&)> warn;
};

class HostedReplica final : private protocol::Follower::Effects {
 public:
  HostedReplica(const HostContext& context, const GuestSpec& spec, Epoch epoch,
                protocol::FollowerLog log, std::shared_ptr<SnapshotStore> snapshots);

  protocol::Follower& follower() { return follower_; }
  SnapshotStore& snapshots() { return *snapshots_; }

  void receive(GatewayLink& from, protocol::Session session, protocol::ToFollower message,
               const protocol::Follower::Arrival& arrival);
  void on_gateway_closed(const GatewayLink& gateway);

  // Its snapshot may go only to hosts that its gateway has lately named.
  void allow_supply(const HostId& to);
  bool may_supply(const HostId& to) const;

  // Takes the spec as etcd has it now. It loads the module of an upgrade that is coming, so that
  // the guest need not wait for that, and lets go of the one that an upgrade has replaced.
  void follow(const GuestSpec& spec);

  // Reports and runs whatever is due. Returns when it is next to be called, at the latest.
  // While `frames_gather`, it is sure to be called again before the log is synced.
  std::optional<RealTime> poll(RealTime now, bool frames_gather);
  // If not, and poll() asked for no further call, only an event can give it something to do.
  bool awaits_sync() const { return !context_.log.is_durable(last_write_); }

  // Has the memory of a replica that nothing else wakes looked at too.
  void do_housekeeping(RealTime now);
  // These pages of the snapshot on disk are damaged. The replica runs on, and gives back those that
  // it has not changed since. The others are in its next snapshot, which it asks for.
  void mend_snapshot(std::span<const PageId> pages);
  bool corrupt(uint64_t entropy);
  void corrupt_next_snapshot(uint64_t entropy) { snapshot_flip_ = entropy; }
  // Before it is destroyed, has its memory freed off the loop.
  void retire();
  // By the guest, since the last call.
  Duration take_time_run() { return std::exchange(time_run_, {}); }

 private:
  void send(protocol::Session session, const protocol::ToSequencer& message) override;
  protocol::Ticket write(const protocol::LogRecord& record) override;
  protocol::Ticket write_notice(const SwapNotice& notice) override;
  void discard_replica() override;
  void restore_replica() override;
  void install_snapshot(const protocol::Rebuild& order) override;
  void store(const Checkpoint& checkpoint) override;
  void repeat_open_outputs() override { order_.repeat_open_outputs = true; }

  void note_snapshot();
  void on_restore_failed(const SnapshotStore::RestoreError& failure);
  void restore_again();
  void order_pages();
  void put_back(Delta present);
  protocol::Work measure_work();
  void prepare(const std::optional<Upgrade>& upgrade);
  void adopt_revision();
  void skip_to_revision();
  void load(const std::string& module, const Lifetime& asker,
            std::function<void(SharedProgram)> take);
  void when_loaded(Task task);
  void load_program();
  void fetch_cold_pages_of(const SharedBytes& origin);
  void restore_from(SharedBytes origin);
  void download(protocol::Rebuild order);
  void adopt(std::unique_ptr<replica::Replica> replica);
  void adopt_installed(const Checkpoint& checkpoint, std::unique_ptr<replica::Replica> replica);
  void complete(const std::string& module, std::unique_ptr<replica::Replica> replica);
  bool outruns_its_disk() const;
  bool may_continue_checkpoint(RealTime now) const;
  bool make_cold_room(RealTime now);
  void start_slice(RealTime now);
  void on_slice(Executor::Slice slice);
  void schedule_scrub(RealTime now, Duration at_least_every);

  const HostContext& context_;
  GuestSpec spec_;
  std::optional<GuestSpec>
      revised_;  // Of a later revision, until it can take the place of `spec_`.
  const std::shared_ptr<SnapshotStore> snapshots_;
  GatewayLink* gateway_ = nullptr;  // Where the session is.
  protocol::Ticket last_write_ = 0;
  SharedProgram program_;  // That of `spec_`. The replica may have others.
  std::vector<Task> awaiting_program_;
  Lifetime program_lifetime_;
  size_t wrong_results_at_load_ = 0;
  uint64_t preparing_ = 0;
  SharedProgram prepared_;
  Lifetime preparation_lifetime_;

  std::map<HostId, RealTime> receivers_;  // Until when each may ask for its snapshot.
  bool installing_ = false;
  std::unique_ptr<Download> download_;
  std::unique_ptr<TreeFetch> origin_pages_;
  std::unique_ptr<Timer> origin_retry_;
  RealTime origin_pages_came_at_;
  Download::Leniency leniency_;
  Download::Hints hints_;
  // In bytes. Its budget is that of the hints only once its keys are on disk.
  uint64_t cold_pages_at_first_ = 0;
  bool has_keys_on_disk_ = false;
  // Until it has a replica again, from its own snapshot or from another host's.
  struct FailedRestore {
    bool is_damaged = false;
    RealTime retry_at;
  };
  std::optional<FailedRestore> failed_restore_;
  unsigned failed_restores_ = 0;  // In a row.

  std::shared_ptr<Executor> executor_;
  Executor::Order order_;  // For the next slice.
  bool running_ = false;
  bool unfinished_ = false;
  bool awaits_module_ = false;
  RealTime scrubbed_at_;
  std::optional<RealTime> checkpointing_since_;
  SnapshotFeed feed_;
  Index last_snapshot_begun_ = 0;
  Index collected_at_ = 0;  // The stored snapshot, when cold pages were last collected for room.
  std::optional<uint64_t> snapshot_flip_;  // An injected fault.
  std::set<PageId> damaged_pages_;         // Yet to be asked of the replica.
  bool is_putting_back_ = false;
  // Since when the replica may have changed pages of which the snapshot has the only old copy.
  std::optional<RealTime> has_changed_since_;
  std::optional<size_t> next_compared_;  // Among the snapshot's pages, while those are sought.

  std::string loading_module_;  // The last that was asked for.
  protocol::Work loading_;      // The furthest that its module was seen to have come.
  uint64_t downloaded_ = 0;
  Duration time_run_{};
  Duration last_plan_took_{};
  const std::unique_ptr<CpuMeter> replay_cpu_ = context_.loop.make_cpu_meter();
  WorkReporter work_reporter_{[this] { return measure_work(); }};

  Lifetime lifetime_;
  Lifetime replica_lifetime_;
  protocol::Follower follower_;  // Last, since its constructor has effects.
};

}  // namespace tercet::host
