// Winds a guest down on its old gateway, before a planned move. No new request is sealed. Those
// that are sealed get some time to be answered, and then the last entries get some time to be
// saved. For those that are not answered by then, see ClaimedReplies.
#pragma once

#include <optional>
#include <utility>

#include "common/runtime/loop.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::gateway {

class PlannedMove {
 public:
  explicit PlannedMove(protocol::Sequencer& sequencer) : sequencer_(sequencer) {}

  void begin(Task drained, RealTime now) {
    has_begun_ = true;
    drained_ = std::move(drained);
    deadline_ = now + kDrainPatience;
  }
  // The guest serves on. But it may still move at any moment, and with no second drain if this
  // gateway hears of that late.
  void put_off() {
    sequencer_.set_handing_over(false);
    has_begun_ = false;
    drained_ = nullptr;
    is_put_off_ = true;
  }
  bool has_begun() const { return has_begun_; }
  bool is_expected() const { return has_begun_ || is_put_off_; }

  // Takes the next step, if a move has begun. Once the guest is ready, it returns the task that
  // begin() was given, and otherwise null. `is_busy` is true while replies or results are to come.
  Task advance(bool is_busy, RealTime now) {
    if (!drained_) return nullptr;
    if (!sequencer_.is_handing_over()) {
      if (is_busy && now < deadline_) return nullptr;
      sequencer_.set_handing_over(true);
      deadline_ = now + kSavingPatience;
    }
    if (sequencer_.has_unsaved_entries() && now < deadline_) return nullptr;
    return std::exchange(drained_, nullptr);
  }
  // When advance() stops waiting.
  std::optional<RealTime> deadline() const {
    return drained_ ? std::optional(deadline_) : std::nullopt;
  }

 private:
  // A guest may put its replies off for long, and its new inputs wait meanwhile.
  static constexpr Duration kDrainPatience = 500ms;
  static constexpr Duration kSavingPatience = 100ms;

  protocol::Sequencer& sequencer_;
  bool has_begun_ = false;
  bool is_put_off_ = false;
  Task drained_;
  RealTime deadline_;
};

}  // namespace tercet::gateway
