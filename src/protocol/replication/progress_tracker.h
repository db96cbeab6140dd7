// A sequencer's picture of its followers together: who has a seat, which sets of them are a quorum,
// and how far a quorum has come.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/model/assignment.h"
#include "protocol/core/quorum.h"
#include "protocol/core/tracer.h"
#include "protocol/meters/pace.h"
#include "protocol/replication/replicator.h"

namespace tercet::protocol {

class ProgressTracker {
 public:
  struct Change {
    Slots left;      // These followers are gone. Their slots may have been given to others.
    Slots moved;     // These have a new address, were named again, or began or ceased to stand by.
    Slots seated;    // These were the learner or the standby.
    Slots unseated;  // These had seats, and have left or are being built again.
    Slots named;     // These have just been made a learner, a standby or a reserve.
    Slots stood_by;  // These were standbys or reserves before.
  };

  ProgressTracker(Epoch epoch, const SequencerLog& log, const LogAuthenticator& authenticator,
                  Transport& transport)
      : shared_{log, authenticator, transport, {epoch}} {}
  ProgressTracker(const ProgressTracker&) = delete;

  // A follower that stays keeps its slot.
  Change apply(const Assignment& assignment);

  // The seats in the assignment's order, then any learner or standby, then any reserve.
  const std::vector<Slot>& slots() const { return order_; }
  Replicator& operator[](Slot slot) { return *replicators_[slot]; }
  const Replicator& operator[](Slot slot) const { return *replicators_[slot]; }
  std::optional<Slot> find(const HostId& host) const;

  const Quorum& quorum() const { return quorum_; }
  bool is_seat(Slot slot) const { return quorum_.seats[slot]; }
  // A reserve is one too.
  bool is_standby(Slot slot) const { return standbys_[slot]; }
  bool is_reserve(Slot slot) const { return slot == reserve_; }
  std::optional<Slot> learner() const { return learner_; }
  // See SeatChange.
  bool has_pending_change() const { return after_change_.has_value(); }
  std::optional<Slot> joiner() const { return joiner_; }
  std::optional<Slot> leaver() const { return leaver_; }
  const SwapNotice& notice() const { return notice_; }
  unsigned learners_given_up() const { return learners_given_up_; }
  // Both the old quorum and the new, until the assignment next changes.
  void require_joint_quorum();
  bool is_leaving(Slot slot) const { return slot == leaver_; }
  Slots admitted() const;
  // Those whose disks hold more than genesis.
  Slots with_snapshots() const;
  // Whether somebody who answers has a snapshot from which the log goes on.
  bool has_a_snapshot_in_reach(RealTime now) const;
  // See GuestReport::is_stranded.
  bool is_stranded(RealTime now) const;
  bool all_seats_vote() const { return (admitted() & quorum_.seats) == quorum_.seats; }
  // Whether these include the three seats that a median needs, or the one of a single copy.
  bool are_enough_to_decide(Slots slots) const {
    return (slots & quorum_.seats).count() >= std::min(quorum_.seats.count(), kSeats);
  }
  bool enough_seats_vote() const { return are_enough_to_decide(admitted()); }

  // These seats voted until the last gateway handed the guest over. Until one is admitted it counts
  // for nothing, but is taken for slow and not for down, as it would have been under that gateway.
  // So two equal proposals decide a batch, and one slow host does not stall a guest that moves.
  // The same goes for a seat whose link has been reset.
  void presume_voting(Slots seats, RealTime since);
  bool is_presumed(Slot slot) const { return presumed_[slot]; }
  RealTime presumed_since() const { return presumed_since_; }
  bool presumes_any() const { return presumed_.any(); }
  // False if it was not presumed to vote.
  bool stop_presuming(Slot slot);
  // None that the guest needs, that is. One of four may be.
  bool no_seat_is_down() const;
  // A seat whose link was reset may be dead, until it answers on another.
  void note_unlinked(Slot slot, RealTime now);
  void note_linked(Slot slot) { unlinked_.reset(slot); }
  // False if enough others vote.
  bool awaits_an_unlinked_seat() const;
  bool has_long_been_unlinked(Slot slot, RealTime now) const;
  // Whether three replicas exist, so that two equal proposals are their median.
  bool may_decide() const { return no_seat_is_down() && !awaits_an_unlinked_seat(); }

  // The furthest that the admitted members of `quorum` have come, by one measure.
  Index reached(const Quorum& quorum, Index (Replicator::*measure)() const) const;
  // Every seat says that it has this entry on its disk, and so does a learner that may be one now.
  Index synced_by_all() const;
  // A quorum has sent every output that was made before this.
  VirtualTime time_reached() const;
  // What an admitted follower says of the guest at this entry, which it must have executed last.
  const GuestDemand& demand_at(Index settled) const;
  // The samples of the guest's backlog that a quorum has taken. One is full only if two say so: a
  // liar could otherwise have an idle guest's requests refused, and it would never run again to
  // give a truer sample.
  BacklogSample agreed_backlog() const;
  // Whether two admitted seats say something of the guest.
  template <class Predicate>
  bool seats_agree(Predicate holds) const {
    const Slots voters = admitted();
    return Quorum{quorum_.seats}.met_by(
        slots_where([&](Slot slot) { return voters[slot] && holds((*this)[slot].demand()); }));
  }
  // The size of the guest's snapshot, by the word of two seats.
  uint16_t snapshot_mib() const { return quorum_.reached(points_of(&Replicator::stored_mib)); }
  const SequencerLog& log() const { return shared_.log; }
  // For a laggard that is still heard.
  size_t most_log_kept() const;
  // The sequencer's log is not needed before this entry.
  Index first_needed(RealTime now) const;
  // Whether a seat that gets nowhere from its own snapshot is to be given a later one.
  bool is_outdated(Slot slot) const;

  // Starts the clocks of those that are not admitted. Call it whenever that may have changed.
  void monitor_catch_ups(RealTime now);

  // The weight of what has been recalled, and still awaits its time.
  void note_recalled(size_t weight) { recalled_ = weight; }
  size_t recalled() const { return recalled_; }

  void measure_pace(RealTime now);
  const Pace& pace() const { return pace_; }
  Duration lag(Slot slot, RealTime now) const { return pace_.lag((*this)[slot].executed(), now); }
  void trace_seats(const Timing& timing, const Tracer& tracer) const;

 private:
  // How far each follower has come by one measure. Zero for one that is not admitted.
  template <class Measure, class Point = std::invoke_result_t<Measure, const Replicator&>>
  PerSlot<Point> points_of(Measure measure) const {
    PerSlot<Point> points{};
    for (const Slot slot : order_) {
      if ((*this)[slot].is_admitted()) points[slot] = std::invoke(measure, (*this)[slot]);
    }
    return points;
  }

  Slots slots_of(const std::vector<HostId>& hosts) const;
  MatesByZone mates_of(const Assignment& assignment) const;
  void note_pending_change(const Assignment& assignment);
  void name(const Learner& extra, Change& change);

  Replicator::Shared shared_;
  PerSlot<std::optional<Replicator>> replicators_;
  std::vector<Slot> order_;
  Quorum quorum_;
  std::optional<Slot> learner_;
  Slots standbys_;
  std::optional<Slot> reserve_;
  std::optional<Quorum> after_change_;  // These four are of the pending change.
  std::optional<Slot> joiner_;
  std::optional<Slot> leaver_;
  SwapNotice notice_;
  unsigned learners_given_up_ = 0;  // In a row.
  Pace pace_;
  Slots presumed_;
  RealTime presumed_since_;
  Slots unlinked_;
  RealTime unlinked_since_;
  size_t recalled_ = 0;
};

}  // namespace tercet::protocol
