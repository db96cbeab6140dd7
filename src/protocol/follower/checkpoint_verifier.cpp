#include "protocol/follower/checkpoint_verifier.h"

#include <algorithm>
#include <utility>

#include "common/base/probe.h"

namespace tercet::protocol {

void CheckpointVerifier::add_own(std::span<const Checkpoint> hashes) {
  own_.insert(own_.end(), hashes.begin(), hashes.end());
}

bool CheckpointVerifier::add_agreed(const Checkpoint& agreed) {
  if (!agreed_.empty() && agreed.index <= agreed_.back().index) return false;
  agreed_.push_back(agreed);
  return true;
}

CheckpointVerifier::Comparison CheckpointVerifier::compare() {
  Comparison comparison;
  for (auto own = own_.begin(); own != own_.end();) {
    const auto agreed = std::ranges::find(agreed_, own->index, &Checkpoint::index);
    if (agreed == agreed_.end()) {
      ++own;
    } else if (*agreed == *own) {
      if (own->index >= disagreed_at_) disagreed_at_ = 0;
      comparison.confirmed.push_back(*agreed);
      // A hash covers all that went before, so earlier checkpoints need no agreement of their own.
      sent_ -= std::min<size_t>(sent_, own + 1 - own_.begin());
      own = own_.erase(own_.begin(), own + 1);
    } else {
      TERCET_PROBE("follower: its hash was not the agreed one");
      const bool again = std::exchange(disagreed_at_, own->index) != 0;
      comparison.culprit = again ? Culprit::kSnapshot : Culprit::kReplica;
      break;
    }
  }
  return comparison;
}

std::vector<Checkpoint> CheckpointVerifier::take_unsent() {
  return {own_.begin() + std::exchange(sent_, own_.size()), own_.end()};
}

void CheckpointVerifier::forget_own() {
  own_.clear();
  sent_ = 0;
}

void CheckpointVerifier::forget_agreed_through(Index index) {
  std::erase_if(agreed_, [&](const Checkpoint& agreed) { return agreed.index <= index; });
}

void CheckpointVerifier::forget_agreed_after(Index index) {
  std::erase_if(agreed_, [&](const Checkpoint& agreed) { return agreed.index > index; });
}

}  // namespace tercet::protocol
