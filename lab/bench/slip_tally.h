// How often a run's guests slipped, from samples of what the controller says of them.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>

#include "cluster/api/status.h"

namespace tercet::bench {

struct SlipSummary {
  uint64_t slips = 0;
  unsigned highest_rung = 0;

  void add(const SlipSummary& more) {
    slips += more.slips;
    highest_rung = std::max(highest_rung, more.highest_rung);
  }
  TERCET_FIELDS(slips, highest_rung)
};

// Any thread may use it.
class SlipTally {
 public:
  // Only the guests that are named here count, from the slips that they had then.
  void enter(const api::GuestView& guest) {
    const std::lock_guard lock(mutex_);
    if (guest.leak_bound) last_seen_[guest.id] = guest.slips;
  }

  // The first sample marks the start.
  void sample(const std::vector<api::GuestView>& guests) {
    const std::lock_guard lock(mutex_);
    for (const api::GuestView& guest : guests) {
      const auto last = last_seen_.find(guest.id);
      if (last == last_seen_.end() || guest.slips < last->second) continue;
      const uint64_t before = std::exchange(last->second, guest.slips);
      if (figures_) figures_->add({guest.slips - before, guest.rung});
    }
    if (!figures_ && !last_seen_.empty()) figures_.emplace();
  }

  // Empty if no guest with a schedule was sampled.
  std::optional<SlipSummary> figures() const {
    const std::lock_guard lock(mutex_);
    return figures_;
  }

 private:
  mutable std::mutex mutex_;
  std::map<uint64_t, uint64_t> last_seen_;
  std::optional<SlipSummary> figures_;
};

}  // namespace tercet::bench
