// How a replica comes to count, and ceases to. A restart, a broken link, a new gateway and a
// learner all take the same way: fence, compare logs, catch up, admit.
#include <algorithm>

#include "common/base/probe.h"
#include "protocol/core/limits.h"
#include "protocol/sequencer/recovery.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::protocol {
namespace {

using Stage = Peer::Stage;

constexpr Duration kFirstRetry = 4ms;
constexpr Duration kLongestRetry = 250ms;
// A host answers a fence at once, whatever its guests and its disk are doing.
constexpr Duration kFencePatience = 400ms;
// From then on it reports its work ten times a second, likewise.
constexpr Duration kLongestSilence = 1s;

}  // namespace

void Sequencer::reassign(const Assignment& assignment, RealTime now) {
  TERCET_CHECK(assignment.epoch == assignment_.epoch);
  if (assignment.version <= assignment_.version) return;
  assignment_ = assignment;
  const ProgressTracker::Change change = tracker_.apply(assignment);

  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!change.left[slot]) continue;
    decider_.close(slot);
    forget_votes(slot);
  }
  for (const Slot slot : tracker_.slots()) {
    // Only a new session stops a seat from proposing.
    if (change.moved[slot] || change.unseated[slot]) dismiss(slot, now);
    if (!change.seated[slot]) continue;
    TERCET_PROBE("sequencer: seated a learner");
    ++counters_.rebuilds;
    if (tracker_[slot].admitted()) admit(slot, now);
  }
  trace_seats();
  recount(now);
}

bool Sequencer::on_link_lost(const Member& member, RealTime now) {
  const auto slot = tracker_.find(member.host);
  if (!slot || tracker_[*slot].member != member) return false;
  mark_down(*slot, now);
  return true;
}

void Sequencer::send(Slot slot, const ToFollower& message) {
  const Peer& peer = tracker_[slot];
  effects_.send(peer.member, {assignment_.epoch, peer.session}, message);
}

void Sequencer::supervise(Slot slot, RealTime now) {
  Peer& peer = tracker_[slot];
  if (now >= peer.fed_at + kFeedPeriod) feed(slot, now);
  switch (peer.stage) {
    case Stage::kWaiting:
      if (now >= peer.retry_at) fence(slot, now);
      break;
    case Stage::kFencing:
      if (now - peer.since > kFencePatience) peer.fail();
      break;
    case Stage::kFenced:
      if (epoch_start_ != 0) take_on(slot, now);
      break;
    case Stage::kFollowing:
      if (tracker_.caught_up(slot, now)) {
        admit(slot, now);
      } else if (peer.sent + 1 < log_.first()) {
        dismiss(slot, now);
      } else if (now - peer.heard_at > kLongestSilence) {
        peer.fail();
      }
      break;
    case Stage::kAdmitted:
      if (tracker_.lag(slot, now) > kMaxGap || peer.sent + 1 < log_.first()) {
        TERCET_PROBE("sequencer: a replica fell past the bound");
        mark_down(slot, now);
      }
      break;
  }
}

void Sequencer::fence(Slot slot, RealTime now) {
  Peer& peer = tracker_[slot];
  peer.session = ++sessions_;
  peer.enter(Stage::kFencing, now);
  send(slot, Fence{peer.named_in});
}

void Sequencer::handle(Slot slot, LogStatus& status, RealTime now) {
  Peer& peer = tracker_[slot];
  if (peer.stage != Stage::kFencing) return;
  peer.stored = status.stored ? status.stored->index : 0;
  peer.status = std::move(status);
  peer.enter(Stage::kFenced, now);
}

void Sequencer::handle(Slot slot, const Work& work, RealTime now) {
  Peer& peer = tracker_[slot];
  if (peer.admitted()) return;
  peer.catch_up.on_work(work, !tracker_.all_seats_vote(), now);
  peer.at_work = true;
}

void Sequencer::handle(Slot slot, const Lost& lost, RealTime now) {
  switch (lost.cause) {
    case Lost::Cause::kDeposed:
      TERCET_PROBE("sequencer: deposed");
      deposed_ = true;
      break;
    case Lost::Cause::kDiverged:
      convict(slot, now);
      break;
    case Lost::Cause::kSnapshotLost:
      dismiss(slot, now);
      break;
    case Lost::Cause::kRebuilt:
      tracker_[slot].catch_up.on_snapshot_installed();
      fence(slot, now);
      break;
    default:
      // A leaver may hear of the swap before its gateway does. It then counts as a slow seat,
      // which holds up nobody, and if there was no swap it falls past the bound.
      if (!tracker_.is_leaving(slot) || !tracker_[slot].admitted() || !tracker_.swap_is_safe()) {
        dismiss(slot, now);
      }
  }
}

void Sequencer::take_on(Slot slot, RealTime now) {
  Peer& peer = tracker_[slot];
  const std::optional<Index> keep = common_prefix(peer.status, log_);
  if (!keep) {
    // The order is repeated, with whoever can supply by then, until the seat has a snapshot.
    send(slot, rebuild_order(slot, now));
    peer.rebuilding = peer.rebuilding || tracker_.is_seat(slot);
    peer.stored = 0;
    peer.enter(Stage::kWaiting, now);
    peer.retry_at = now + kLongestRetry;
    return;
  }
  // The target covers whatever the seat said it had before it restarted.
  peer.target = log_.last();
  peer.catch_up.on_following(peer.target);
  peer.sent = *keep;
  peer.enter(Stage::kFollowing, now);
  peer.heard_at = now;
  send(slot, Follow{*keep, clock_offset_, peer.target});
  feed(slot, now);
}

Rebuild Sequencer::rebuild_order(Slot slot, RealTime now) const {
  std::vector<Slot> able;
  for (const Slot other : tracker_.slots()) {
    const Index stored = tracker_[other].stored;
    if (other != slot && stored > 1 && stored >= log_.first()) able.push_back(other);
  }
  std::ranges::stable_sort(able, {}, [&](Slot other) {
    return std::tuple(!tracker_[other].admitted(), tracker_.is_leaving(other),
                      tracker_.lag(other, now));
  });
  Rebuild order{.at_least = log_.first()};
  for (const Slot other : able) order.suppliers.push_back(tracker_[other].member);
  return order;
}

bool Sequencer::can_feed(const Peer& peer) const {
  if (!peer.following() || !log_.contains(peer.sent + 1)) return false;
  // A replica that is still being restored has executed nothing, but needs no old entries either.
  const Index done = std::max(peer.executed + 1, peer.stored) - 1;
  return log_.weight_after(done) < log_.weight_after(peer.sent) + kWindowBytes;
}

void Sequencer::feed(Slot slot, RealTime now) {
  Peer& peer = tracker_[slot];
  for (size_t fed = 0; fed < kFeedBytes && can_feed(peer); fed += log_[peer.sent].weight()) {
    ++peer.sent;
    send(slot, Append{log_[peer.sent], effects_.first_awaited(), log_.note(peer.sent).prompt});
    peer.fed_at = now;
  }
}

CatchUpMonitor::Replay Sequencer::measure_replay(const Peer& peer, const Progress& progress) const {
  const auto anchor_of = [&](Index index) {
    return log_[std::clamp(index, log_.first(), log_.last())].anchor;
  };
  const Decider::Batch* undecided = decider_.first_undecided();
  const VirtualTime horizon = undecided ? undecided->anchor : anchor_of(log_.last());
  const Index synced = std::max(peer.synced, progress.synced);
  return {.executed = progress.executed,
          .bytes_logged = log_.weight_after(peer.synced) - log_.weight_after(synced),
          .time_run = std::max(0ns, anchor_of(progress.executed) - anchor_of(peer.executed)),
          .backlog = std::max(0ns, horizon - anchor_of(progress.executed + 1))};
}

void Sequencer::admit(Slot slot, RealTime now) {
  Peer& peer = tracker_[slot];
  peer.enter(Stage::kAdmitted, now);
  peer.down = false;
  peer.failures = 0;
  peer.catch_up = CatchUpMonitor();
  if (std::exchange(peer.rebuilding, false)) ++counters_.rebuilds;

  const Decider::Batch* undecided = decider_.first_undecided();
  decider_.open(slot, peer.member.host);
  send(slot, Admit{.proposes = tracker_.is_seat(slot),
                   .first_undecided = undecided ? undecided->id.index : log_.last() + 1,
                   .last_decision = decider_.last_decision().time});
  if (tracker_.is_seat(slot)) tracer_.trace(trace::Voting{peer.member.host, true});
}

void Sequencer::dismiss(Slot slot, RealTime now) {
  Peer& peer = tracker_[slot];
  if (peer.admitted() && tracker_.is_seat(slot)) {
    tracer_.trace(trace::Voting{peer.member.host, false});
  }
  decider_.close(slot);
  if (source_ == slot && epoch_start_ == 0) source_.reset();

  peer.session = 0;
  peer.sent = peer.synced = peer.executed = 0;
  peer.enter(Stage::kWaiting, now);
  peer.retry_at = now + std::min(kLongestRetry, kFirstRetry * (1 << std::min(peer.failures++, 8u)));
}

void Sequencer::mark_down(Slot slot, RealTime now) {
  dismiss(slot, now);
  tracker_[slot].fail();
}

void Sequencer::convict(Slot slot, RealTime now) {
  ++counters_.divergences;
  counters_.last_diverged = tracker_[slot].member.host;
  tracer_.trace(trace::Diverged{tracker_[slot].member.host});
  tracker_[slot].rebuilding = true;
  forget_votes(slot);
  dismiss(slot, now);
}

void Sequencer::rewind(Slot slot, RealTime now) {
  send(slot, Rewind{});
  convict(slot, now);
}

void Sequencer::forget_votes(Slot slot) {
  vote_.withdraw(slot);
  checkpointer_.withdraw(slot);
}

void Sequencer::trace_seats() const {
  if (!tracer_.enabled()) return;
  trace::Seated seated{assignment_.epoch, timing_};
  for (const Member& seat : assignment_.seats) seated.seats.push_back(seat.host);
  if (assignment_.learner) seated.learner = assignment_.learner->member.host;
  for (const Slot slot : tracker_.slots()) {
    if (tracker_.quorum().next_seats.value_or(Slots())[slot]) {
      seated.next_seats.push_back(tracker_[slot].member.host);
    }
  }
  tracer_.trace(seated);
  for (const Slot slot : tracker_.slots()) {
    const Peer& peer = tracker_[slot];
    if (tracker_.is_seat(slot)) tracer_.trace(trace::Voting{peer.member.host, peer.admitted()});
  }
}

}  // namespace tercet::protocol
