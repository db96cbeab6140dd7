#include "protocol/sequencer/progress_tracker.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

// A replica that has just been admitted may still be working off what it missed.
constexpr Duration kProbation = 1s;
// No client waits for a guest's first start, so it skips the strictest tries.
constexpr unsigned kTriesSkippedAtStart = 2;

}  // namespace

ProgressTracker::Change ProgressTracker::apply(const Assignment& assignment) {
  const std::vector<Member> members = assignment.members();
  TERCET_CHECK(members.size() <= kSlots);

  Change change;
  const std::optional<Slot> last_learner = learner_;
  for (const Slot slot : order_) {
    if (std::ranges::count(members, peers_[slot]->member.host, &Member::host) > 0) continue;
    peers_[slot].reset();
    change.left.set(slot);
  }

  order_.clear();
  const Slots seats_before = std::exchange(quorum_, {}).seats;
  for (const Member& member : members) {
    std::optional<Slot> slot = find(member.host);
    const bool stays = slot.has_value();
    if (!stays) {
      slot = std::ranges::find(peers_, false, &std::optional<Peer>::has_value) - peers_.begin();
      peers_[*slot] = Peer{member};
      // Each try at a first start is an epoch.
      if (assignment.fresh) {
        peers_[*slot]->catch_up = CatchUpMonitor(kTriesSkippedAtStart + assignment.epoch.value);
      }
    }
    change.moved[*slot] = std::exchange(peers_[*slot]->member, member) != member;
    quorum_.seats[*slot] = order_.size() < assignment.seats.size();
    change.seated[*slot] = stays && slot == learner_ && is_seat(*slot);
    change.unseated[*slot] = stays && seats_before[*slot] && !is_seat(*slot);
    order_.push_back(*slot);
  }

  learner_.reset();
  if (change.seated.any()) learners_given_up_ = 0;
  if (last_learner && change.left[*last_learner]) ++learners_given_up_;
  if (assignment.learner) {
    learner_ = order_.back();
    const uint64_t named_in = assignment.learner->named_in;
    const uint64_t known = std::exchange(peers_[*learner_]->named_in, named_in);
    if (known != 0 && known != named_in) change.moved.set(*learner_);
    if (known != named_in) peers_[*learner_]->catch_up = CatchUpMonitor(learners_given_up_);
    leaver_ = find(assignment.learner->replaces).value();
  }
  return change;
}

std::optional<Slot> ProgressTracker::find(const HostId& host) const {
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (peers_[slot] && peers_[slot]->member.host == host) return slot;
  }
  return std::nullopt;
}

Slots ProgressTracker::admitted() const {
  return slots_where([&](Slot slot) { return peers_[slot] && peers_[slot]->admitted(); });
}

Index ProgressTracker::reached(const Quorum& quorum, Index Peer::*measure) const {
  PerSlot<Index> points{};
  for (const Slot slot : order_) {
    if (peers_[slot]->admitted()) points[slot] = *peers_[slot].*measure;
  }
  return quorum.reached(points);
}

bool ProgressTracker::caught_up(Slot slot, RealTime now) const {
  const Peer& peer = *peers_[slot];
  // Delivery may be waiting for it. If not, it can take the time to get close.
  const Duration allowed_lag = all_seats_vote() ? kSlowLag / 3 : kMaxGap / 2;
  return peer.executed >= peer.target && lag(slot, now) <= allowed_lag;
}

void ProgressTracker::monitor_catch_ups(RealTime now) {
  if (!learner_ && all_seats_vote()) learners_given_up_ = 0;
  // While no replica is ready, nothing says that another host would do better.
  if (admitted().none()) return;
  for (const Slot slot : order_) {
    if (!peers_[slot]->admitted()) peers_[slot]->catch_up.begin(now);
  }
}

bool ProgressTracker::prepare_swap(Index last) {
  if (!learner_ || quorum_.next_seats || !peers_[*learner_]->admitted()) return false;
  TERCET_PROBE("roster: joint quorum");
  quorum_.next_seats = Slots(quorum_.seats).reset(leaver_).set(*learner_);
  swap_target_ = last;
  return true;
}

bool ProgressTracker::swap_is_safe() const {
  return quorum_.next_seats && peers_[*learner_]->admitted() &&
         reached(Quorum{*quorum_.next_seats}, &Peer::synced) >= swap_target_;
}

void ProgressTracker::measure_pace(RealTime sealed, RealTime now) {
  pace_.advance(executed_by_two(), now - sealed, now);
}

ReplicaState ProgressTracker::state(Slot slot, RealTime now) const {
  const Peer& peer = *peers_[slot];
  if (!peer.admitted()) {
    if (peer.catch_up.has_stalled(now))
      return peer.down ? ReplicaState::kDown : ReplicaState::kStalled;
    // When one learner after another seems down, they may only be slow to answer.
    const bool excused = peer.at_work || (slot == learner_ && peer.catch_up.is_lenient());
    return peer.down && !excused ? ReplicaState::kDown : ReplicaState::kCatchingUp;
  }
  const bool slow = pace_.is_slow(peer.executed, now) && now - peer.since > kProbation;
  return slow ? ReplicaState::kSlow : ReplicaState::kVoting;
}

}  // namespace tercet::protocol
