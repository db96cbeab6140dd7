#include "protocol/sequencer/backpressure.h"

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {

// The queue is what is saved but not yet run. A slow network or disk does not lengthen that, and
// refusing inputs would not help those.
void Backpressure::observe(Index commit_index, RealTime now) {
  const Index next = tracker_.pace().passed() + 1;
  const bool queued = next <= commit_index && log_.contains(next);
  overload_.observe(queued ? log_.note(commit_index).when - log_.note(next).when : 0ns, now);
}

std::optional<ByteView> Backpressure::reason_to_refuse(RealTime now) const {
  if (log_.weight() > kMaxTailBytes) return "too many of its inputs are waiting to be delivered";
  if (quorum_is_behind(now) || overload_.should_refuse(now)) return "its hosts cannot keep up";
  if (tracker_.seats_agree([](const GuestDemand& demand) { return demand.backlogged; })) {
    return "it is not taking its requests";
  }
  return std::nullopt;
}

bool Backpressure::quorum_is_behind(RealTime now) const {
  const Index awaited = std::max(tracker_.pace().passed() + 1, epoch_start_);
  return log_.contains(awaited) && now - log_.note(awaited).when > kMaxQuorumLag;
}

}  // namespace tercet::protocol
