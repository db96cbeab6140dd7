// Whose learner must make way when a seat finds no host. A guest can have itself replaced for
// ever, and one tenant's learners would then hold every spare slot.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/policy/replacement_policy.h"

namespace tercet::controller {

class Preemption {
 public:
  // Ranks the learners that there are now. Make another once a guest has changed.
  Preemption(const Observation& seen, const std::map<GuestId, ReplacementHistory>& histories);

  // Another tenant's guest whose learner is in the way, and whose claim is weaker, or is as weak
  // while its tenant has more than an equal share of the learners.
  std::optional<GuestId> choose(const Observation& seen, const Guest& guest,
                                const ReplacementHistory& history, const SeatNeed& wanted) const;

 private:
  // How good a guest's right to a spare slot is, least first.
  enum class Claim { kStalled, kOwnWord, kConfirmed };
  struct Holder {
    const Guest* guest = nullptr;
    Claim claim = Claim::kStalled;
  };

  static Claim claim_of(const Observation& seen, const Guest& guest,
                        const ReplacementHistory& history, const HostId& seat);
  size_t learners_of(const Guest& guest) const;

  std::vector<Holder> holders_;  // The first to make way first.
  std::map<Tenant, size_t> learners_by_tenant_;
};

}  // namespace tercet::controller
