// A gateway's picture of one guest's replicas: who they are, how far each has come, and who counts.
#pragma once

#include <optional>
#include <vector>

#include "common/model/assignment.h"
#include "protocol/core/messages.h"
#include "protocol/core/quorum.h"
#include "protocol/sequencer/catch_up_monitor.h"
#include "protocol/sequencer/pace.h"

namespace tercet::protocol {

struct Peer {
  enum class Stage {
    kWaiting,    // For `retry_at`, to be fenced again.
    kFencing,    // For its status.
    kFenced,     // For the gateway to have the log.
    kFollowing,  // It is sent entries, but does not count.
    kAdmitted,   // It has caught up. If it has a seat, it votes.
  };

  Member member;
  uint64_t named_in = 0;  // If this gateway has known it as a learner.
  Stage stage = Stage::kWaiting;
  RealTime since;  // When it entered this stage.
  RealTime retry_at;
  RealTime heard_at;
  RealTime fed_at;          // When it was last sent an entry.
  CatchUpMonitor catch_up;  // Until it is admitted.
  unsigned failures = 0;    // Sessions in a row that came to nothing.
  bool down = false;        // From a failure until it is admitted again.
  bool at_work = false;     // Its host has reported work on it since that failure.
  bool rebuilding = false;

  uint64_t session = 0;
  LogStatus status;
  Index target = 0;  // It has caught up when it has executed this.
  Index sent = 0;
  Index synced = 0;
  Index executed = 0;
  Index stored = 0;
  GuestDemand demand;

  bool following() const { return stage >= Stage::kFollowing; }
  bool admitted() const { return stage == Stage::kAdmitted; }
  void fail() {
    down = true;
    at_work = false;
  }
  void enter(Stage next, RealTime now) {
    stage = next;
    since = now;
  }
};

class ProgressTracker {
 public:
  struct Change {
    Slots left;      // These peers are gone. Their slots may have been given to others.
    Slots moved;     // These have a new address, or were given up and named again.
    Slots seated;    // These were learners.
    Slots unseated;  // These had seats, and are learners now.
  };
  // A peer that stays keeps its slot.
  Change apply(const Assignment& assignment);

  // The seats in the assignment's order, then any learner.
  const std::vector<Slot>& slots() const { return order_; }
  Peer& operator[](Slot slot) { return *peers_[slot]; }
  const Peer& operator[](Slot slot) const { return *peers_[slot]; }
  std::optional<Slot> find(const HostId& host) const;

  const Quorum& quorum() const { return quorum_; }
  bool is_seat(Slot slot) const { return quorum_.seats[slot]; }
  bool is_leaving(Slot slot) const { return learner_ && slot == leaver_; }
  Slots admitted() const;
  bool all_seats_vote() const { return (admitted() & quorum_.seats) == quorum_.seats; }

  // The furthest that the admitted members of `quorum` have come, by one measure.
  Index reached(const Quorum& quorum, Index Peer::*measure) const;

  // Whether a following peer is near enough to the others to be admitted.
  bool caught_up(Slot slot, RealTime now) const;
  // Starts the clocks of those that are not admitted. Call it whenever that may have changed.
  void monitor_catch_ups(RealTime now);

  // Once the learner is admitted, requires both the old and the new majority until the assignment
  // next changes. `last` is the end of the log. True if that begins now.
  bool prepare_swap(Index last);
  // Whether all that was saved before prepare_swap() is on a majority of the new seats too.
  bool swap_is_safe() const;

  // The last entry that two seats have executed.
  Index executed_by_two() const { return reached(Quorum{quorum_.seats}, &Peer::executed); }
  // `sealed` is when that entry was.
  void measure_pace(RealTime sealed, RealTime now);
  const Pace& pace() const { return pace_; }
  Duration lag(Slot slot, RealTime now) const { return pace_.lag(peers_[slot]->executed, now); }
  ReplicaState state(Slot slot, RealTime now) const;

 private:
  PerSlot<std::optional<Peer>> peers_;
  std::vector<Slot> order_;
  Quorum quorum_;
  std::optional<Slot> learner_;
  Slot leaver_ = 0;
  Index swap_target_ = 0;
  unsigned learners_given_up_ = 0;  // In a row.
  Pace pace_;
};

}  // namespace tercet::protocol
