// Replicates a sequencer's log to one follower, and knows how far that follower has come.
//
// A first start, a restart, a broken link, a new gateway and a learner all take the same way:
//
//   Waiting -> Fencing -> Fenced -> Following -> Admitted
//      ^                    |           \-> StandingBy, if no seat is meant for it
//      +--- needs a snapshot, or from any stage: its session is closed
#pragma once

#include <optional>

#include "protocol/core/authenticator.h"
#include "protocol/core/messages.h"
#include "protocol/meters/catch_up_monitor.h"
#include "protocol/replication/sequencer_log.h"

namespace tercet::protocol {

// The gateway's links to hosts.
class Transport {
 public:
  virtual void send(const Member& to, Session session, const ToFollower& message) = 0;
  // See Append.
  virtual InputId first_awaited() const = 0;

 protected:
  ~Transport() = default;
};

class Replicator {
 public:
  enum class Stage {
    kWaiting,     // To be fenced again.
    kFencing,     // For the status of its log.
    kFenced,      // For the sequencer to have a log to compare that with.
    kFollowing,   // It is sent entries, but does not count.
    kStandingBy,  // It has caught up, and still does not count.
    kAdmitted,    // It has caught up. If it has a seat, it votes.
  };

  // What the replicators of one sequencer share.
  struct Shared {
    const SequencerLog& log;
    const LogAuthenticator& authenticator;
    Transport& transport;
    Session last_session;  // A host may leave and come back, and its sessions must still rise.
  };

  // What the sequencer must do next, since it concerns more than this follower.
  enum class Due { kNothing, kCompareLogs, kCaughtUp, kDismiss, kMarkDown };

  Replicator(Member member, Shared& shared) : member_(std::move(member)), shared_(shared) {}

  const Member& member() const { return member_; }
  // False if the member is the same as before.
  bool readdress(const Member& member) { return std::exchange(member_, member) != member; }
  // The assignment's version that named it as a learner. Zero if this gateway never knew it as one.
  uint64_t named_in() const { return named_in_; }
  void set_named_in(uint64_t version) { named_in_ = version; }

  // What the follower says. Nothing counts unless hears() has accepted its session.
  bool hears(Session session, RealTime now);
  void on_status(LogStatus status, RealTime now);
  void on_work(Work work, bool needed, RealTime now);
  void on_noted(const Noted& noted) { noted_ = noted.version; }
  void on_no_snapshot() { says_no_snapshot_ = true; }
  // Whether the follower speaks only of entries that it was sent.
  bool is_possible(const Progress& progress) const;
  // `horizon` is how far the whole log lets a replica run.
  void on_progress(const Progress& progress, VirtualTime horizon, RealTime now);

  // Retries and feeds. `lag` is how far it is behind the second-fastest replica, and it may be
  // admitted once that is at most `allowed_lag`.
  Due supervise(Duration lag, Duration allowed_lag, RealTime now);
  RealTime next_wake(bool has_seat, RealTime now) const;

  void send(const ToFollower& message);
  void fence(RealTime now);
  // Has it follow from where its log agrees with the sequencer's. False if it needs a snapshot.
  [[nodiscard]] bool start_following(Duration clock_offset, RealTime now);
  // The order is repeated, with whoever can supply by then, until the follower has a snapshot.
  void order_rebuild(Rebuild order, RealTime now);
  void feed(RealTime now);
  // True if this ends a rebuild.
  bool admit(const Admit& admit, RealTime now);
  void stand_by(RealTime now);
  // Once in each session, and only while it is admitted.
  void give_notice(const SwapNotice& notice);
  // Once in each session for each version of the assignment, when it votes and has a snapshot.
  void name_peers(const Assignment& assignment);
  // See DropSpare. Once in each session for each index.
  void drop_spare_before(Index index);
  bool has_noted(const SwapNotice& notice) const { return noted_ == notice.version; }
  // It will be fenced again, after a wait that grows with each session that came to nothing.
  void close_session(RealTime now);
  void mark_down();
  void mark_rebuilding() { rebuilding_ = true; }

  bool is_fenced() const { return stage_ == Stage::kFenced; }
  bool is_following() const { return stage_ >= Stage::kFollowing; }
  bool has_caught_up() const { return stage_ >= Stage::kStandingBy; }
  bool is_standing_by() const { return stage_ == Stage::kStandingBy; }
  bool is_admitted() const { return stage_ == Stage::kAdmitted; }
  // It has followed for a while, and its host has neither run an entry nor done any work for it.
  bool is_stuck() const { return is_stuck_; }
  // It is at work, and has run what it was meant to, but is still too far behind to count. One
  // that only waits for its disk is not, since it would gain nothing if the guest stopped.
  bool is_outrun(RealTime now) const;
  ReplicaState state(bool lags, bool is_learner, RealTime now) const;

  RealTime stage_since() const { return since_; }
  RealTime heard_at() const { return heard_at_; }
  const LogStatus& status() const { return status_; }
  // As of that status. See NoSnapshot.
  bool has_lost_its_snapshot() const { return has_lost_its_snapshot_; }
  Index sent() const { return sent_; }
  Index synced() const { return synced_; }
  Index executed() const { return executed_; }
  Index stored() const { return stored_; }
  uint16_t stored_mib() const { return stored_mib_; }
  uint64_t prepared() const { return prepared_; }
  const GuestDemand& demand() const { return demand_; }
  // The last entry of which it has sent every output, and how the guest stood there.
  Index settled() const { return settled_; }
  const GuestDemand& settled_demand() const { return settled_demand_; }
  // It has sent every output that was made before this.
  VirtualTime reached() const { return reached_; }
  CatchUpMonitor& catch_up() { return catch_up_; }

 private:
  void enter(Stage stage, RealTime now);
  void finish_catching_up(Stage stage, RealTime now);
  void note_advance(RealTime now);
  bool can_feed() const;
  bool needs_dropped_entries() const { return sent_ + 1 < shared_.log.first(); }
  CatchUpMonitor::Replay measure_replay(const Progress& progress, VirtualTime horizon) const;

  Member member_;
  Shared& shared_;
  uint64_t named_in_ = 0;

  Stage stage_ = Stage::kWaiting;
  uint64_t session_ = 0;  // Zero while it has none.
  RealTime since_;
  RealTime retry_at_;
  RealTime heard_at_;
  RealTime fed_at_;

  CatchUpMonitor catch_up_;  // Until it has caught up.
  unsigned failures_ = 0;    // Sessions in a row that came to nothing.
  bool down_ = false;        // From a failure until it has caught up again.
  bool at_work_ = false;     // Its host has reported work on it since that failure.
  int snapshots_refused_ = 0;
  bool rebuilding_ = false;

  Work work_;
  RealTime advanced_at_;
  bool is_stuck_ = false;  // It outlasts the session.

  LogStatus status_;
  bool says_no_snapshot_ = false;  // Since its last fence.
  bool has_lost_its_snapshot_ = false;
  Index target_ = 0;  // It has caught up when it has executed this.
  Index sent_ = 0;
  Index synced_ = 0;
  Index synced_before_ = 0;  // Its last sync but one.
  Index executed_ = 0;
  Index stored_ = 0;
  uint16_t stored_mib_ = 0;
  uint64_t prepared_ = 0;
  GuestDemand demand_;
  Index settled_ = 0;
  GuestDemand settled_demand_;
  VirtualTime reached_;
  uint64_t notice_given_ = 0;  // The versions of SwapNotices, in this session.
  uint64_t noted_ = 0;
  uint64_t peers_named_ = 0;  // The assignment's version, likewise.
  Index spare_dropped_before_ = 0;
};

}  // namespace tercet::protocol
