// What a seat tells its gateway, and when: its proposals, its offers and its progress.
#include <algorithm>

#include "common/base/probe.h"
#include "protocol/core/limits.h"
#include "protocol/core/median.h"
#include "protocol/follower/follower.h"

namespace tercet::protocol {

// The log can be cut at a checkpoint that the replica has passed in the middle of a plan.
std::optional<Index> Follower::first_unfinished() const {
  const Index index = std::max(executed_ + 1, log_.first());
  return log_.contains(index) ? std::optional(index) : std::nullopt;
}

void Follower::propose_for(Index batch, RealTime now) {
  const Entry& entry = log_[batch];
  if (!entry.is_batch() || (entry.decides_itself() && offer_ >= entry.anchor)) return;
  FollowerNote& note = log_.note(batch);
  const VirtualTime clock = virtual_time(now);

  // A proposal that is on disk stands, so that a batch gets the median that it would have had
  // under the gateway that sealed it. Only one made by a broken clock does not.
  VirtualTime time;
  if (note.proposal && *note.proposal <= clock + kMaxProposalLead) {
    TERCET_PROBE("seat: repeated a proposal");
    time = *note.proposal;
  } else {
    const std::optional<Index> unfinished = first_unfinished();
    const Duration run_lag = unfinished ? now - log_.note(*unfinished).arrived : 0ns;
    time = propose(timing_, entry.anchor, clock, run_lag);
  }
  const Proposal proposal{batch, std::max(time, proposal_floor_)};
  note.proposal = proposal_floor_ = proposal.time;
  proposals_.push_back({proposal, effects_.write(proposal)});
}

// A replica that has run all that was sealed before some tick is, until `grace` after that tick, at
// most `grace` behind, whatever happens to its host. So it can propose for what is sealed by then.
std::optional<VirtualTime> Follower::renew_offer(RealTime now) {
  if (stage_ != Stage::kProposing || !takes_offers(timing_) || log_.empty()) return std::nullopt;
  const VirtualTime next = std::max(polled_, log_[log_.last()].anchor) + timing_.tick;
  const std::optional<Index> unfinished = first_unfinished();
  const VirtualTime reached = unfinished ? log_[*unfinished].anchor : next;
  const VirtualTime until = reached + timing_.grace;
  const bool is_news = std::exchange(repeats_offer_, false) || offer_ < until;
  if (!is_news || proposal_floor_ > next || until < virtual_time(now)) return std::nullopt;
  tracer_.trace(trace::Offered{reached, until});
  return offer_ = until;
}

VirtualTime Follower::tick_of(Index index) const {
  return output_tick(timing_, log_[index].anchor);
}

void Follower::report_by(VirtualTime time) {
  report_due_ = std::min(report_due_.value_or(time), time);
}

std::optional<RealTime> Follower::next_report() const {
  if (stage_ < Stage::kFollowing) return std::nullopt;
  std::optional<VirtualTime> due = report_due_;
  if (const auto output_due = admitted() ? outbox_.next_due() : std::nullopt) {
    due = std::min(due.value_or(*output_due), *output_due);
  }
  if (!due) return std::nullopt;
  return *due == kAtOnce ? RealTime::min() : RealTime(due->time_since_epoch() - clock_lead());
}

void Follower::trace_logged() {
  for (Index index = std::max(reported_ + 1, log_.first()); index <= synced_; ++index) {
    if (log_[index].is_batch()) tracer_.trace(trace::Logged{log_[index].id()});
  }
}

void Follower::report(RealTime now) {
  if (tracer_.enabled()) trace_logged();
  reported_ = synced_;
  Progress progress{
      .synced = synced_, .executed = executed_, .stored = stored_->index, .demand = demand_};
  for (; !proposals_.empty() && proposals_.front().ticket <= durable_; proposals_.pop_front()) {
    const Proposal& proposal = proposals_.front().proposal;
    if (!log_.contains(proposal.batch)) continue;
    progress.proposals.push_back(proposal);
    tracer_.trace(trace::Proposed{log_[proposal.batch].id(), proposal.time});
  }
  progress.offer = renew_offer(now);
  if (admitted()) {
    progress.outputs = outbox_.take_due(std::max(kAtOnce, virtual_time(now)));
    progress.hashes.assign(own_hashes_.begin() + hashes_sent_, own_hashes_.end());
    hashes_sent_ = own_hashes_.size();
  }
  report_due_.reset();
  effects_.send(session_, std::move(progress));
}

}  // namespace tercet::protocol
