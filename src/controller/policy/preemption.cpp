#include "controller/policy/preemption.h"

#include <algorithm>

#include "controller/policy/host_ranking.h"

namespace tercet::controller {

Preemption::Preemption(const Observation& seen,
                       const std::map<GuestId, ReplacementHistory>& histories) {
  for (const auto& [id, history] : histories) {
    const Guest* guest = seen.find(id);
    if (!guest || !guest->assignment().learner) continue;
    ++learners_by_tenant_[guest->tenant()];
    const Claim claim = claim_of(seen, *guest, history, guest->assignment().learner->replaces);
    if (claim != Claim::kConfirmed) holders_.push_back({guest, claim});
  }
  std::ranges::stable_sort(holders_, [&](const Holder& one, const Holder& other) {
    if (one.claim != other.claim) return one.claim < other.claim;
    return learners_of(*one.guest) > learners_of(*other.guest);
  });
}

// Even a seat on a dead host counts for less once a build has failed. It may be a guest that no
// learner can catch up with, which would take the slot back for ever.
Preemption::Claim Preemption::claim_of(const Observation& seen, const Guest& guest,
                                       const ReplacementHistory& history, const HostId& seat) {
  const auto& learner = guest.assignment().learner;
  if (learner && guest.replica_on(learner->member.host).state == ReplicaState::kStalled) {
    return Claim::kStalled;
  }
  const bool confirmed = !history.build_failed && seen.health.is_confirmed_bad(seat, seen.now);
  return confirmed ? Claim::kConfirmed : Claim::kOwnWord;
}

size_t Preemption::learners_of(const Guest& guest) const {
  const auto found = learners_by_tenant_.find(guest.tenant());
  return found == learners_by_tenant_.end() ? 0 : found->second;
}

std::optional<GuestId> Preemption::choose(const Observation& seen, const Guest& guest,
                                          const ReplacementHistory& history,
                                          const SeatNeed& wanted) const {
  // A planned move can wait, and a guest that has not started has nothing to lose.
  if (wanted.need < Need::kSlow || guest.assignment().fresh) return std::nullopt;
  const Claim claim = claim_of(seen, guest, history, wanted.seat);
  const size_t own_learners = learners_of(guest);
  const placement::Replacement replacement = last_resort(seen, guest, wanted);
  const auto will_do = [&](placement::Place place) {
    return rank_host(seen, guest, replacement, wanted.is_urgent(), place).has_value();
  };
  for (const auto& [other, its_claim] : holders_) {
    // With a lead of one, the two tenants would only take the slot from each other in turn.
    if (its_claim == claim && learners_of(*other) < own_learners + 2) break;
    if (other->tenant() == guest.tenant()) continue;
    if (std::ranges::any_of(freed_by(seen.fleet, replacement, other->id()), will_do)) {
      return other->id();
    }
  }
  return std::nullopt;
}

}  // namespace tercet::controller
