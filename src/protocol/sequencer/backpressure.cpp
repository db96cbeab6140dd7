#include "protocol/sequencer/backpressure.h"

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {

ByteView explain(Congestion congestion) {
  switch (congestion) {
    case Congestion::kLogFull:
      return "too many of its inputs are waiting to be delivered";
    case Congestion::kBacklog:
      return "it is not taking its requests";
    case Congestion::kSuspended:
      return "it is suspended for missing its schedule too often";
    default:
      return "its hosts cannot keep up";
  }
}

// The queue is what is saved but not yet run. A slow network or disk does not lengthen that, and
// refusing inputs would not help those.
void Backpressure::observe(Index commit_index, RealTime now) {
  const Index next = tracker_.pace().passed() + 1;
  const bool queued = next <= commit_index && log_.contains(next);
  run_queue_ = queued ? log_.note(commit_index).when - log_.note(next).when : 0ns;
  overload_.observe(run_queue_, now);
}

std::optional<Congestion> Backpressure::past_a_bound(RealTime now) const {
  if (log_.weight() > kMaxTailBytes) return Congestion::kLogFull;
  if (!quorum_is_behind(now)) return std::nullopt;
  return run_queue_ > kMaxQuorumLag / 2 ? Congestion::kCannotRun : Congestion::kCannotLog;
}

std::optional<Congestion> Backpressure::at_present(RealTime now) const {
  if (const auto congestion = past_a_bound(now)) return congestion;
  if (overload_.should_refuse(now)) return Congestion::kCannotRun;
  if (tracker_.seats_agree([](const GuestDemand& demand) { return demand.backlog.is_full; })) {
    return Congestion::kBacklog;
  }
  return std::nullopt;
}

bool Backpressure::quorum_is_behind(RealTime now) const {
  const Index awaited = std::max(tracker_.pace().passed() + 1, epoch_start_);
  return log_.contains(awaited) && now - log_.note(awaited).when > kMaxQuorumLag;
}

}  // namespace tercet::protocol
