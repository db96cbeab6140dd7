#include "protocol/follower/apply_cursor.h"

namespace tercet::protocol {

void ApplyCursor::gather_decisions(const Entry& entry) {
  for (const Decision& decision : entry.decisions) {
    if (decision.batch <= decided_) continue;
    decided_ = decision.batch;
    decisions_.push_back({decision, entry.id()});
  }
  if (entry.parks()) parkings_.push_back(entry.id());
}

bool ApplyCursor::play(const Entry& entry, ApplyPlan& plan) {
  if (begun_ < entry.index) {
    begun_ = entry.index;
    for (const HeldSpan& span : entry.held.value) {
      plan.actions.push_back(
          HoldOutputs{entry.skips ? horizon_ : std::min(span.from, entry.anchor), span});
    }
    if (entry.skips || entry.withholds) {
      plan.actions.push_back(Skip{entry.skips ? horizon_ : entry.anchor,
                                  entry.anchor + (entry.withholds ? tick_ : 0ns)});
    }
    if (entry.clocks) plan.actions.push_back(SetClocks{entry.anchor, *entry.clocks});
    if (entry.entropy.value) plan.actions.push_back(Reseed{entry.anchor, *entry.entropy.value});
    if (entry.checkpoint)
      plan.actions.push_back(Mark{entry.id(), entry.anchor, entry.compares_only, entry.format});
  }
  horizon_ = entry.anchor;
  // After the checkpoint, so a replica that starts from that must be told too.
  if (!entry.upgrade.empty() && std::exchange(ordered_, entry.index) < entry.index) {
    plan.actions.push_back(BeginUpgrade{entry.anchor, entry.upgrade});
  }
  if (entry.is_batch() && !play_batch(entry, plan)) return false;
  if (!parkings_.empty() && parkings_.front().index <= entry.index) parkings_.pop_front();
  horizon_ += tick_;
  return true;
}

// Another batch's decision can come first only from a log that a hostile seat has made up. That may
// hold its guest up, but not stop this host.
bool ApplyCursor::play_batch(const Entry& entry, ApplyPlan& plan) {
  if (!decisions_.empty() && decisions_.front().decision.batch == entry.index) {
    const auto [decision, in] = decisions_.front();
    decisions_.pop_front();
    plan.actions.push_back(Delivery{entry.id(), decision.time, entry.inputs, in, entry.anchor});
    return true;
  }
  if (parkings_.empty()) return false;
  plan.actions.push_back(Park{entry.id(), entry.anchor, entry.inputs, parkings_.front()});
  return true;
}

}  // namespace tercet::protocol
