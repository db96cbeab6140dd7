// The host's side of the protocol, for one guest. It follows the sequencer's session, and joins the
// parts that log entries, propose, tell the replica what to run, verify its checkpoints and send
// its outputs. It does no I/O and reads no clock.
//
// The replica runs entries without waiting for their sync, but all that comes of them is held until
// they are on the disk. So two copies of anything that it makes prove that the entries behind it
// are saved. If entries that it has run turn out never to have been saved, then nothing that came
// of them has left, and it starts over from its checkpoint.
#pragma once

#include <optional>
#include <vector>

#include "protocol/core/messages.h"
#include "protocol/core/tracer.h"
#include "protocol/follower/apply_cursor.h"
#include "protocol/follower/checkpoint_verifier.h"
#include "protocol/follower/durable_log.h"
#include "protocol/follower/outbox.h"
#include "protocol/follower/proposer.h"
#include "protocol/follower/report_timer.h"

namespace tercet::protocol {

class Follower {
 public:
  // What a follower asks of its host. None may call back into the follower before it returns.
  class Effects : public LogWriter {
   public:
    virtual void send(Session session, const ToSequencer& message) = 0;
    virtual void discard_replica() = 0;
    // From the stored checkpoint. Ends in on_replica_ready() or on_snapshot_lost().
    virtual void restore_replica() = 0;
    // From another host. If that works, it ends in on_installed() and on_replica_ready().
    virtual void install_snapshot(const Rebuild& order) = 0;
    // Put a snapshot that the replica took on disk. Ends in on_stored().
    virtual void store(const Checkpoint& checkpoint) = 0;
    // Have the replica repeat its open outputs.
    virtual void repeat_open_outputs() = 0;
    // Put this on the disk, in place of any earlier one.
    virtual Ticket write_notice(const SwapNotice& notice) = 0;

   protected:
    ~Effects() = default;
  };

  struct Arrival {
    RealTime now;
    Duration gateway_lead{};  // See LinkClock.
  };

  // What the replica did with some or all of an ApplyPlan.
  struct Outcome {
    std::vector<Output> outputs;
    std::vector<Checkpoint> hashes;
    std::optional<Index> executed;  // Set once it has reached the plan's horizon.
    // These two are as in Progress.
    GuestDemand demand;
    VirtualTime reached;
  };

  // `found` and `stored` are what the disk holds, which may be old. `promised` is from etcd.
  Follower(const GuestSpec& spec, Epoch promised, FollowerLog found, const Checkpoint& stored,
           Effects& effects);

  // From the gateway.
  void promise(Epoch epoch);
  void note_config_version(uint64_t version) { config_version_ = version; }
  // Why a message of this session is refused, if it is.
  std::optional<Lost> refusal(Session session, const ToFollower& message) const;
  void receive(Session session, ToFollower message, const Arrival& arrival);
  void end_session();
  bool has_session() const { return stage_ != Stage::kAlone; }
  bool admitted() const { return stage_ == Stage::kAdmitted; }
  bool has_caught_up() const { return stage_ >= Stage::kStandingBy; }

  // To the gateway: when there is next something to tell it, and the telling.
  std::optional<RealTime> next_report() const;
  void report(RealTime now);
  void report_work(const Work& work) { effects_.send(session_, work); }

  // The host's log.
  void on_synced(Ticket ticket);
  // The oldest write that is still needed.
  std::optional<Ticket> oldest_ticket() const { return log_.oldest_ticket(); }
  const FollowerLog& log() const { return log_.entries(); }
  size_t log_weight() const { return log_.weight(); }
  // Writes all that is needed again, so that older writes are not.
  void rewrite_log() { log_.rewrite(); }

  // The replica.
  void on_replica_ready();
  // Only once the last one is finished. Its entries may be yet to be synced.
  std::optional<ApplyPlan> next_plan();
  void on_outcome(Outcome outcome);
  void on_memory_corrupt();
  // How often its replica has computed something else than the others.
  size_t wrong_results() const { return wrong_results_; }
  // The module of this upgrade is loaded.
  void on_prepared(uint64_t upgrade);

  // The snapshot.
  void on_stored(const Checkpoint& checkpoint);
  void on_installed(const Checkpoint& checkpoint);
  void on_snapshot_lost();
  // No other is on its way, and the disk holds `stored`. If the snapshot was set aside for an order
  // to rebuild, it counts again, as it would after a restart: a log may yet come that reaches it.
  void take_snapshot_back(const Checkpoint& stored);
  // While it is, the follower asks for a new one.
  void set_snapshot_damaged(bool is_damaged);
  void set_snapshot_size(uint64_t bytes) {
    stored_mib_ = std::min<uint64_t>(bytes >> 20, UINT16_MAX);
  }
  // See Progress::needs_room.
  void set_needs_room(bool needs_room);

  Tracer& tracer() { return tracer_; }

 private:
  enum class Stage { kAlone, kFenced, kFollowing, kStandingBy, kAdmitted };

  void handle(Fence, const Arrival& arrival);
  void handle(const Fetch& fetch, const Arrival&);
  void handle(const FetchEarlier& fetch, const Arrival&);
  void handle(const DropSpare& order, const Arrival&) { log_.drop_spare_before(order.before); }
  void handle(const Rebuild& order, const Arrival&);
  void handle(const Follow& follow, const Arrival&);
  void handle(Append& append, const Arrival& arrival);
  void handle(const Admit& admit, const Arrival& arrival);
  void handle(StandBy, const Arrival&);
  // These three are for its host.
  static void handle(const Supply&, const Arrival&) {}
  static void handle(const Peers&, const Arrival&) {}
  static void handle(const SnapshotSize&, const Arrival&) {}
  void handle(Rewind, const Arrival&);
  void handle(const SwapNotice& notice, const Arrival&);
  void give_up_session(Lost::Cause cause);

  Index last_to_plan() const;
  void accept_what_is_synced();
  void accept(Outcome outcome);

  void start_from(const Checkpoint& checkpoint);
  void learn_agreements(Index first);
  void relearn_agreements();
  void verify_checkpoints();
  bool check_numbering();
  bool check_entries(Index first, Index last);
  void forget_replica();
  void restart_replica();
  void trace_logged() const;

  Proposer::Position position(RealTime now) const {
    return {now, timer_.virtual_time(now), executed_};
  }
  // When the first outputs of this entry would be sent. News that can wait rides with them.
  VirtualTime tick_of(Index index) const;

  const Timing timing_;
  Effects& effects_;
  Tracer tracer_;

  Session session_;  // Its epoch is the one promised.
  uint64_t config_version_ = 0;
  Stage stage_ = Stage::kAlone;
  ReportTimer timer_;
  // The epoch that it last followed, and how far that epoch's clock was ahead of this host's.
  std::optional<std::pair<Epoch, Duration>> followed_;
  Index reported_ = 0;        // As synced, in this session.
  Index prompt_through_ = 0;  // A client waits to hear that this entry is saved.
  std::optional<std::pair<Ticket, Noted>> unsynced_notice_;

  DurableLog log_;
  Proposer proposer_;

  std::optional<ApplyCursor> cursor_;  // Empty while there is no replica.
  // Of the last plan, until all of its entries are synced. The members below know nothing of them.
  std::vector<Outcome> held_;
  std::vector<trace::Delivered> held_deliveries_;  // An audit takes these to be on the disk.
  Index executed_ = 0;
  GuestDemand demand_;
  VirtualTime reached_;
  uint64_t prepared_ = 0;
  uint16_t stored_mib_ = 0;
  bool needs_room_ = false;
  size_t wrong_results_ = 0;
  bool is_snapshot_damaged_ = false;
  // By an order to rebuild, until there is a replica again or the snapshot is lost. The replica is
  // not restored before a session follows, since the next order would most often undo that.
  bool is_set_aside_ = false;
  Outbox outbox_;
  CheckpointVerifier verifier_;
};

}  // namespace tercet::protocol
