// Proposals from seat to seat (see route.h). Each seat takes the median itself, and its replica is
// given a batch only when that decision is on its disk.
#include "protocol/median.h"
#include "protocol/route.h"
#include "protocol/seat.h"

namespace tercet::protocol {
namespace {

// A decision that has found no sync to share by this long before its anchor gets its own.
constexpr Duration kSyncLead = 1ms;

}  // namespace

void Seat::share_proposals(RealTime now) {
  for (const auto& [proposal, ticket] : proposals_) {
    if (ticket > durable_) break;
    if (proposal.batch <= shared_) continue;
    shared_ = proposal.batch;
    effects_.tell_peers(session_, proposal);
    hear(proposal, now);
  }
}

void Seat::hear(const Proposal& proposal, RealTime now) {
  if (proposal.batch <= decided_) return;
  heard_[proposal.batch].push_back(proposal.time);
  decide(now);
}

void Seat::decide(RealTime now) {
  for (; log_.contains(decided_ + 1); ++decided_) {
    const Entry& entry = log_[decided_ + 1];
    if (!entry.is_batch()) continue;
    const auto time = median(timing_, heard_[entry.index]);
    if (!time) return;
    heard_.erase(entry.index);
    const Decision decision{entry.index, *time};
    decisions_.push_back({decision, effects_.write(decision)});
    effects_.sync_by(route() == Route::kThrifty
                         ? RealTime(time->time_since_epoch() - clock_lead() - kSyncLead)
                         : now);
    log_.note(entry.index).arrived = now;  // The wait for a decision is not the replica's lag.
  }
}

Index Seat::playable() const {
  if (!seats_decide()) return synced_;
  const auto unsynced = std::ranges::upper_bound(decisions_, durable_, {}, &OwnDecision::ticket);
  return std::min(synced_, unsynced == decisions_.end() ? decided_ : unsynced->decision.batch - 1);
}

}  // namespace tercet::protocol
