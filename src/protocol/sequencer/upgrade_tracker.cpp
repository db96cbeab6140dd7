#include "protocol/sequencer/upgrade_tracker.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::protocol {

Duration UpgradeTracker::beginning(Duration loading) {
  constexpr Duration kLongestStep = 4s;
  constexpr Duration kLongestPatience = 1s;
  Duration allowed = 250ms;
  while (allowed < loading) allowed += std::min(allowed, kLongestStep);
  // So that the third seat too has most likely loaded it, and does not fall behind.
  return allowed + std::min(allowed, kLongestPatience);
}

void UpgradeTracker::order(const std::optional<Upgrade>& upgrade) {
  if (upgrade == unlogged_) return;
  unlogged_ = upgrade;
  ordered_at_.reset();
  due_.reset();
  forget_through(logged_);
}

void UpgradeTracker::note(const Entry& entry) {
  if (entry.upgrade.empty()) return;
  if (const auto upgrade = decode<Upgrade>(entry.upgrade)) forget_through(upgrade->to.number);
}

void UpgradeTracker::on_ended(uint64_t upgrade, Index last, ByteView payload) {
  forget_through(upgrade);
  Decoder decoder(payload);
  decoder.take<UpgradeOutcome>();
  // Later snapshots may hold a program that drains, so its module stays until the next upgrade.
  const auto draining = decoder.take<uint64_t>();
  newest_ = {decoder.ok() ? draining - 1 : upgrade, last};
  if (!oldest_unsettled_) oldest_unsettled_ = newest_;
}

void UpgradeTracker::forget_through(uint64_t upgrade) {
  logged_ = std::max(logged_, upgrade);
  if (!unlogged_ || unlogged_->to.number > logged_) return;
  unlogged_.reset();
  due_.reset();
}

void UpgradeTracker::poll(RealTime now) {
  if (unlogged_) look_at_modules(now);
  if (oldest_unsettled_) look_at_snapshots();
}

// It waits for the third seat to vote too, for no input is delivered meanwhile.
void UpgradeTracker::look_at_modules(RealTime now) {
  if (!ordered_at_) ordered_at_ = now;
  Slots prepared;
  for (const Slot slot : followers_.slots()) {
    prepared[slot] = followers_[slot].prepared() == unlogged_->to.number;
  }
  if (is_held_ || !followers_.enough_seats_vote() || !followers_.quorum().met_by(prepared))
    return due_.reset();
  if (!due_) due_ = *ordered_at_ + beginning(now - *ordered_at_);
}

void UpgradeTracker::look_at_snapshots() {
  // A standby that is left without its module is given a later snapshot: see is_outdated().
  const auto is_past = [&](Slot slot) {
    return followers_.is_standby(slot) || followers_[slot].stored() > oldest_unsettled_->by;
  };
  if (!std::ranges::all_of(followers_.slots(), is_past)) return;
  settled_ = oldest_unsettled_->upgrade;
  oldest_unsettled_ = newest_.upgrade > settled_ ? std::optional(newest_) : std::nullopt;
}

void UpgradeTracker::stamp(Entry& entry) const { entry.upgrade = SharedBytes(encode(*unlogged_)); }

}  // namespace tercet::protocol
