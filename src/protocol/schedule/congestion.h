// Why a guest's new inputs are kept from it, or the guest is frozen: given no more time.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/core/messages.h"

namespace tercet::protocol {

// Unless it says otherwise, requests are refused and the results of calls wait at the gateway.
enum class Congestion : uint8_t {
  // The hosts' pace brings these about, so on a schedule each is a slip.
  kLogFull,
  kCannotRun,    // The hosts log its entries, but do not keep up with its computing. It is frozen.
  kHostsBehind,  // They are behind for any other reason. It is frozen.
  kLongPause,    // Delivery has long been paused. It is frozen, but its inputs are still saved.

  // These follow from the guest's own program, and from its slips so far.
  kBacklog,    // It leaves its inputs untaken. Results go through, since it may need one to get on.
  kUnread,     // It has not even looked at them, and they take much room.
  kSuspended,  // It owes too many slips. It is frozen.
};

// What the guest's own backlog amounts to, sample by sample.
//
// One slow request, an upgrade or a failover leaves a queue too, but that one first grows while
// nothing is taken, and then shrinks. So a guest is refused for a queue of over 100 ms only once
// one has stood while it worked. From then on it is refused for any such queue, until it has had
// none for a while.
class BacklogJudge {
 public:
  // Each sample that is newer than the last, in order.
  void note(const BacklogSample& sample) {
    const bool has_stood = (sample.standing & kSamplesToStand) == kSamplesToStand;
    const bool is_overloaded = sample.was_queued() && (has_stood || sample.at < strict_until_);
    if (is_overloaded) strict_until_ = sample.at + kMemory;
    sampled_at_ = sample.at;
    verdict_.reset();
    if (sample.was_full() || is_overloaded) verdict_ = Congestion::kBacklog;
    if (sample.was_unread()) verdict_ = Congestion::kUnread;
  }

  VirtualTime sampled_at() const { return sampled_at_; }
  std::optional<Congestion> verdict() const { return verdict_; }

 private:
  static constexpr uint64_t kSamplesToStand = 0b1111;  // The last four.
  static constexpr Duration kMemory = 2s;

  VirtualTime sampled_at_;
  VirtualTime strict_until_;
  std::optional<Congestion> verdict_;
};

}  // namespace tercet::protocol
