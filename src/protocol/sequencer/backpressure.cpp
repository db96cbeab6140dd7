#include "protocol/sequencer/backpressure.h"

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {

namespace {

// A guest whose next instruction is this near its horizon was not waiting for anything.
constexpr Duration kBusyWithin = 1ms;

}  // namespace

ByteView explain(Congestion congestion) {
  switch (congestion) {
    case Congestion::kLogFull:
      return "too many of its inputs are waiting to be delivered";
    case Congestion::kBacklog:
    case Congestion::kUnread:
      return "it is not taking its requests";
    default:
      return "its hosts cannot keep up";
  }
}

// The queue is what is saved but not yet run. A slow network or disk does not lengthen that, and
// refusing inputs would not help those.
void Backpressure::observe(Index commit_index) {
  const Index next = first_unfinished();
  const bool queued = next <= commit_index && log_.contains(next);
  run_queue_ = queued ? log_.note(commit_index).when - log_.note(next).when : 0ns;
}

// An idle guest is sent no entries, so its replica may last have reached a time long ago.
void Backpressure::pass_on(Slot slot, Admission& admission, VirtualTime now) const {
  admission.set_voting_seats(tracker_.quorum().seats & tracker_.admitted(),
                             tracker_.quorum().zone_mates);
  const Replicator& seat = tracker_[slot];
  if (!log_.contains(seat.synced())) return;
  Admission::SeatProgress progress{log_[seat.synced()].anchor};
  if (const Index next = seat.executed() + 1; next <= seat.synced()) {
    progress.reached =
        std::max(seat.reached(), log_.contains(next) ? log_[next].anchor : VirtualTime{});
  }
  admission.on_progress(slot, progress, now);
}

std::optional<Congestion> Backpressure::past_a_bound(RealTime now) const {
  if (log_is_full()) return Congestion::kLogFull;
  if (!quorum_is_behind(now)) return std::nullopt;
  const bool overruns = run_queue_ > kMaxQuorumLag / 2 && is_computing();
  return overruns ? Congestion::kCannotRun : Congestion::kHostsBehind;
}

// A slower clock takes work only from a guest that has work of its own. One that merely answers
// requests would do all the same work, and fall behind with those as well.
bool Backpressure::is_computing() const {
  const Index settled = tracker_.reached(tracker_.quorum(), &Replicator::settled);
  if (settled == 0 || !log_.contains(settled + 1)) return false;
  const auto next_activity = tracker_.demand_at(settled).next_activity;
  return next_activity && *next_activity <= log_[settled + 1].anchor + kBusyWithin;
}

// A replica that is behind finishes many entries at once. Meanwhile it may pass a checkpoint, at
// which the log is then cut.
Index Backpressure::first_unfinished() const {
  return std::max({tracker_.pace().passed() + 1, epoch_start_, log_.first()});
}

// Entries before the quorum's snapshot are kept only for a laggard or a standby, and must not
// count.
bool Backpressure::log_is_full() const {
  if (!log_.empty() && log_[log_.last()].parked.value > kMaxTailBytes) return true;
  const size_t room = kMaxTailBytes - std::min(kMaxTailBytes, tracker_.recalled());
  if (log_.weight() <= room) return false;
  const Index stored = tracker_.reached(tracker_.quorum(), &Replicator::stored);
  return stored == 0 || log_.weight_after(stored - 1) > room;
}

bool Backpressure::quorum_is_behind(RealTime now) const {
  const Index awaited = first_unfinished();
  return log_.contains(awaited) && now - log_.note(awaited).when > kMaxQuorumLag;
}

}  // namespace tercet::protocol
