// What the guest's own backlog amounts to, sample by sample.
//
// One slow request, an upgrade or a failover leaves a queue too, but that one first grows while
// nothing is taken, and then shrinks. So a queue of over 100 ms counts only once one has stood
// while the guest worked. From then on any such queue does, until there has been none for a while.
#pragma once

#include "protocol/core/messages.h"

namespace tercet::protocol {

// All but the first refuse every request.
enum class OwnBacklog : uint8_t { kNone, kStanding, kFull, kUnread };

class BacklogJudge {
 public:
  static constexpr int kSamplesToStand = 4;

  // Each sample that is newer than the last, in order.
  void on_sample(const BacklogSample& sample) {
    constexpr uint64_t kAll = (1 << kSamplesToStand) - 1;
    const bool stands =
        sample.was_queued() && ((sample.standing & kAll) == kAll || sample.at < remembers_until_);
    if (stands) remembers_until_ = sample.at + kMemory;
    sampled_at_ = sample.at;
    verdict_ = stands ? OwnBacklog::kStanding : OwnBacklog::kNone;
    if (sample.was_full() && !stands) verdict_ = OwnBacklog::kFull;
    if (sample.was_unread()) verdict_ = OwnBacklog::kUnread;
  }

  VirtualTime sampled_at() const { return sampled_at_; }
  OwnBacklog verdict() const { return verdict_; }
  bool refuses() const { return verdict_ != OwnBacklog::kNone; }

 private:
  static constexpr Duration kMemory = 2s;

  VirtualTime sampled_at_;
  VirtualTime remembers_until_;
  OwnBacklog verdict_ = OwnBacklog::kNone;
};

}  // namespace tercet::protocol
