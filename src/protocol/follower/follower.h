// The host's side of the protocol, for one guest: it logs entries, proposes, tells the replica what
// it may run, and paces the outputs. It does no I/O and reads no clock.
//
// The replica is given synced entries only, so two copies of anything that it makes prove that the
// entries behind it are saved. If entries that it has run turn out never to have been saved, then
// nothing that came of them has left, and it starts over from its checkpoint.
//
// seat.cpp follows the gateway and keeps the log; seat_reports.cpp proposes and reports;
// seat_replica.cpp runs the replica and its checkpoints.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/core/messages.h"
#include "protocol/core/tracer.h"
#include "protocol/follower/apply_cursor.h"
#include "protocol/follower/log_record.h"
#include "protocol/follower/outbox.h"

namespace tercet::protocol {

class Follower {
 public:
  // What a seat asks of its host. None may call back into the seat before it returns.
  class Effects {
   public:
    virtual void send(Session session, const ToSequencer& message) = 0;
    virtual Ticket write(const LogRecord& record) = 0;
    virtual void discard_replica() = 0;
    // From the stored checkpoint. Ends in on_replica_ready() or on_snapshot_lost().
    virtual void restore_replica() = 0;
    // From another host. If that works, it ends in on_installed() and on_replica_ready().
    virtual void install_snapshot(const Rebuild& order) = 0;
    // Put a snapshot that the replica took on disk. Ends in on_stored().
    virtual void store(const Checkpoint& checkpoint) = 0;
    // Have the replica repeat its open outputs.
    virtual void repeat_open_outputs() = 0;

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
    GuestDemand demand;
  };

  // `log` and `stored` are what the disk holds, which may be old. `promised` is from etcd.
  Follower(const GuestSpec& spec, Epoch promised, FollowerLog log, const Checkpoint& stored,
           Effects& effects);

  // From the gateway.
  void promise(Epoch epoch);
  void note_residency(uint64_t version) { residency_version_ = version; }
  // Why a message of this session is refused, if it is.
  std::optional<Lost> refusal(Session session, const ToFollower& message) const;
  void receive(Session session, ToFollower message, const Arrival& arrival);
  void end_session();
  bool has_session() const { return stage_ != Stage::kAlone; }
  bool admitted() const { return stage_ >= Stage::kAdmitted; }

  // To the gateway: when there is next something to tell it, and the telling.
  std::optional<RealTime> next_report() const;
  void report(RealTime now);
  void report_work(const Work& work) { effects_.send(session_, work); }

  // The host's log.
  void on_synced(Ticket ticket);
  // The oldest write that is still needed.
  std::optional<Ticket> oldest_ticket() const;
  const FollowerLog& log() const { return log_; }
  size_t log_weight() const { return log_.weight(); }
  // Writes all that is needed again, so that older writes are not.
  void rewrite_log();

  // The replica.
  void on_replica_ready();
  // Only once the last one is finished.
  std::optional<ApplyPlan> next_plan();
  void on_outcome(Outcome outcome);
  void on_memory_corrupt();

  // The snapshot.
  void on_stored(const Checkpoint& checkpoint);
  void on_installed(const Checkpoint& checkpoint);
  void on_snapshot_lost();

  Tracer& tracer() { return tracer_; }

 private:
  enum class Stage { kAlone, kFenced, kFollowing, kAdmitted, kProposing };

  static constexpr VirtualTime kAtOnce{};  // For report_by().

  struct UnsentProposal {
    Proposal proposal;
    Ticket ticket;
  };

  void handle(Fence, const Arrival& arrival);
  void handle(const Fetch& fetch, const Arrival&);
  void handle(const Rebuild& order, const Arrival&);
  void handle(const Follow& follow, const Arrival&);
  void handle(Append& append, const Arrival& arrival);
  void handle(const Admit& admit, const Arrival& arrival);
  void handle(Rewind, const Arrival&);
  void handle(const Poll& poll, const Arrival&);

  std::optional<Index> first_unfinished() const;
  void propose_for(Index batch, RealTime now);
  std::optional<VirtualTime> renew_offer(RealTime now);
  void trace_logged();
  void learn_agreement(const Entry& entry);
  void check_hashes();
  void start_from(const Checkpoint& checkpoint);
  void forget_replica();
  void restart_replica();
  void give_up_session(Lost::Cause cause);
  // When the first outputs of this entry would be sent. News that can wait rides with them.
  VirtualTime tick_of(Index index) const;
  void report_by(VirtualTime time);

  Duration clock_lead() const { return gateway_lead_ + clock_offset_; }
  VirtualTime virtual_time(RealTime now) const {
    return VirtualTime(now.time_since_epoch() + clock_lead());
  }

  const Timing timing_;
  Effects& effects_;
  Tracer tracer_;

  Session session_;  // Its epoch is the one promised.
  uint64_t residency_version_ = 0;
  Stage stage_ = Stage::kAlone;
  bool intact_ = false;
  Duration gateway_lead_{};
  Duration clock_offset_{};
  // The epoch that it last followed, and clock_lead() as it last was in that epoch.
  std::optional<std::pair<Epoch, Duration>> followed_;
  std::optional<VirtualTime> report_due_;

  FollowerLog log_;  // Starts at `stored_`, when there is one.
  std::optional<Checkpoint> stored_;
  Index whole_at_ = 0;  // A log that is not whole becomes so with this entry.
  Index synced_ = 0;
  Index reported_ = 0;  // As synced, in this session.
  Index prompt_through_ = 0;
  Ticket durable_ = 0;
  Ticket rewritten_ = 0;

  Index first_to_propose_ = 0;
  VirtualTime proposal_floor_;
  std::deque<UnsentProposal> proposals_;
  VirtualTime polled_;
  std::optional<VirtualTime> offer_;
  bool repeats_offer_ = false;  // A gateway that polls has forgotten the last one.

  std::optional<ApplyCursor> cursor_;  // Empty while there is no replica.
  Index executed_ = 0;
  GuestDemand demand_;
  Outbox outbox_;

  std::deque<Checkpoint> own_hashes_;  // Not yet known to be agreed.
  size_t hashes_sent_ = 0;
  std::deque<Checkpoint> agreed_hashes_;  // Not yet reached by this replica.
  bool disagreed_before_ = false;
};

}  // namespace tercet::protocol
