// How a replica comes to count, and ceases to. A restart, a broken link, a new gateway and a
// newcomer all take the same way: fence, compare logs, catch up, admit.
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
  const Roster::Change change = roster_.apply(assignment);

  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!change.left[slot]) continue;
    decider_.close(slot);
    forget_votes(slot);
  }
  for (const Slot slot : roster_.slots()) {
    // Only a new session stops a seat from proposing.
    if (change.moved[slot] || change.unseated[slot]) dismiss(slot, now);
    if (!change.seated[slot]) continue;
    TERCET_PROBE("sequencer: seated a newcomer");
    ++counters_.rebuilds;
    if (roster_[slot].admitted()) admit(slot, now);
  }
  testify_seats();
  recount(now);
}

bool Sequencer::on_link_lost(const Member& member, RealTime now) {
  const auto slot = roster_.find(member.host);
  if (!slot || roster_[*slot].member != member) return false;
  mark_down(*slot, now);
  return true;
}

void Sequencer::send(Slot slot, const ToSeat& message) {
  const Peer& peer = roster_[slot];
  effects_.send(peer.member, {assignment_.epoch, peer.session}, message);
}

void Sequencer::supervise(Slot slot, RealTime now) {
  Peer& peer = roster_[slot];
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
      if (roster_.caught_up(slot, now)) {
        admit(slot, now);
      } else if (peer.sent + 1 < log_.first()) {
        dismiss(slot, now);
      } else if (now - peer.heard_at > kLongestSilence) {
        peer.fail();
      }
      break;
    case Stage::kAdmitted:
      if (roster_.lag(slot, now) > kMaxGap || peer.sent + 1 < log_.first()) {
        TERCET_PROBE("sequencer: a replica fell past the bound");
        mark_down(slot, now);
      }
      break;
  }
}

void Sequencer::fence(Slot slot, RealTime now) {
  Peer& peer = roster_[slot];
  peer.session = ++sessions_;
  peer.enter(Stage::kFencing, now);
  send(slot, Fence{peer.named_in});
}

void Sequencer::handle(Slot slot, Standing& standing, RealTime now) {
  Peer& peer = roster_[slot];
  if (peer.stage != Stage::kFencing) return;
  peer.stored = standing.stored ? standing.stored->index : 0;
  peer.standing = std::move(standing);
  peer.enter(Stage::kFenced, now);
}

void Sequencer::handle(Slot slot, const Work& work, RealTime now) {
  Peer& peer = roster_[slot];
  if (peer.admitted()) return;
  peer.catch_up.on_work(work, !roster_.all_seats_vote(), now);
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
      roster_[slot].catch_up.on_snapshot_installed();
      fence(slot, now);
      break;
    default:
      // A leaver may hear of the swap before its gateway does. It then counts as a slow seat,
      // which holds up nobody, and if there was no swap it falls past the bound.
      if (!roster_.is_leaving(slot) || !roster_[slot].admitted() || !roster_.swap_is_safe()) {
        dismiss(slot, now);
      }
  }
}

void Sequencer::take_on(Slot slot, RealTime now) {
  Peer& peer = roster_[slot];
  const std::optional<Index> keep = common_prefix(peer.standing, log_);
  if (!keep) {
    // The order is repeated, with whoever can supply by then, until the seat has a snapshot.
    send(slot, rebuild_order(slot, now));
    peer.rebuilding = peer.rebuilding || roster_.is_seat(slot);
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
  for (const Slot other : roster_.slots()) {
    const Index stored = roster_[other].stored;
    if (other != slot && stored > 1 && stored >= log_.first()) able.push_back(other);
  }
  std::ranges::stable_sort(able, {}, [&](Slot other) {
    return std::tuple(!roster_[other].admitted(), roster_.is_leaving(other),
                      roster_.lag(other, now));
  });
  Rebuild order{.at_least = log_.first()};
  for (const Slot other : able) order.suppliers.push_back(roster_[other].member);
  return order;
}

bool Sequencer::can_feed(const Peer& peer) const {
  if (!peer.following() || !log_.contains(peer.sent + 1)) return false;
  // A replica that is still being restored has executed nothing, but needs no old entries either.
  const Index done = std::max(peer.executed + 1, peer.stored) - 1;
  return log_.weight_after(done) < log_.weight_after(peer.sent) + kWindowBytes;
}

void Sequencer::feed(Slot slot, RealTime now) {
  Peer& peer = roster_[slot];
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
  Peer& peer = roster_[slot];
  peer.enter(Stage::kAdmitted, now);
  peer.down = false;
  peer.failures = 0;
  peer.catch_up = CatchUpMonitor();
  if (std::exchange(peer.rebuilding, false)) ++counters_.rebuilds;

  const Decider::Batch* undecided = decider_.first_undecided();
  decider_.open(slot, peer.member.host);
  send(slot, Admit{.proposes = roster_.is_seat(slot),
                   .first_undecided = undecided ? undecided->id.index : log_.last() + 1,
                   .last_decision = decider_.last_decision().time});
  if (roster_.is_seat(slot)) witness_.saw(record::Voting{peer.member.host, true});
}

void Sequencer::dismiss(Slot slot, RealTime now) {
  Peer& peer = roster_[slot];
  if (peer.admitted() && roster_.is_seat(slot)) {
    witness_.saw(record::Voting{peer.member.host, false});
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
  roster_[slot].fail();
}

void Sequencer::convict(Slot slot, RealTime now) {
  ++counters_.divergences;
  counters_.last_diverged = roster_[slot].member.host;
  witness_.saw(record::Diverged{roster_[slot].member.host});
  roster_[slot].rebuilding = true;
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

void Sequencer::testify_seats() const {
  if (!witness_.listening()) return;
  record::Seated seated{assignment_.epoch, timing_};
  for (const Member& seat : assignment_.seats) seated.seats.push_back(seat.host);
  if (assignment_.newcomer) seated.newcomer = assignment_.newcomer->member.host;
  for (const Slot slot : roster_.slots()) {
    if (roster_.quorum().next_seats.value_or(Slots())[slot]) {
      seated.next_seats.push_back(roster_[slot].member.host);
    }
  }
  witness_.saw(seated);
  for (const Slot slot : roster_.slots()) {
    const Peer& peer = roster_[slot];
    if (roster_.is_seat(slot)) witness_.saw(record::Voting{peer.member.host, peer.admitted()});
  }
}

}  // namespace tercet::protocol
