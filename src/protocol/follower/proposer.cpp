#include "protocol/follower/proposer.h"

#include <algorithm>
#include <utility>

#include "common/base/probe.h"
#include "protocol/core/limits.h"
#include "protocol/core/median.h"

namespace tercet::protocol {

void Proposer::start(Index first_undecided, VirtualTime last_decision, const Position& position) {
  active_ = true;
  first_batch_ = first_undecided;
  floor_ = last_decision;
  const FollowerLog& entries = log_.entries();
  for (Index index = std::max(first_batch_, entries.first()); index <= entries.last(); ++index) {
    propose_for(index, position);
  }
}

void Proposer::stop() {
  active_ = false;
  unsent_.clear();
  offer_.reset();
}

void Proposer::on_appended(const Position& position) {
  const Index index = log_.entries().last();
  if (offer_) offer_->note(log_.entries()[index], timing_);
  if (active_ && index >= first_batch_) propose_for(index, position);
}

// A proposal speaks of the host: of how soon it logs an entry, and not of how long the guest then
// takes to run. A guest could otherwise make its own seats late, and read real time off the median.
// The controls, which do not hide that, go by the replica.
std::optional<Index> Proposer::first_unfinished(const Position& position) const {
  const Index done = timing_.rule == TimingRule::kAnchored ? log_.synced() : position.executed;
  // The log can be cut at a checkpoint that the replica has passed in the middle of a plan.
  const Index index = std::max(done + 1, log_.entries().first());
  return log_.entries().contains(index) ? std::optional(index) : std::nullopt;
}

void Proposer::propose_for(Index batch, const Position& position) {
  const FollowerLog& entries = log_.entries();
  const Entry& entry = entries[batch];
  if (!entry.is_batch() || entry.parks()) return;
  if (entry.decides_itself() && offer_ && offer_->covers(entry.anchor)) return;

  // A proposal that is on disk stands, so that a batch gets the median that it would have had
  // under the gateway that sealed it. Only one made by a broken clock does not.
  std::optional<VirtualTime> time = entries.note(batch).proposal;
  if (time && *time <= position.clock + kMaxProposalLead) {
    TERCET_PROBE("follower: repeated a proposal");
  } else {
    const std::optional<Index> unfinished = first_unfinished(position);
    const Duration lag = unfinished ? position.now - entries.note(*unfinished).arrived : 0ns;
    time = propose(timing_, {entry.anchor, position.clock, lag, entry.ladder});
  }
  floor_ = std::max(floor_, *time);
  const Proposal proposal{batch, floor_};
  unsent_.push_back({proposal, log_.write_proposal(proposal)});
}

bool Proposer::has_synced_proposals() const {
  return !unsent_.empty() && log_.is_synced(unsent_.front().ticket);
}

std::vector<Proposal> Proposer::take_synced_proposals() {
  std::vector<Proposal> proposals;
  for (; has_synced_proposals(); unsent_.pop_front()) {
    const Proposal& proposal = unsent_.front().proposal;
    if (!log_.entries().contains(proposal.batch)) continue;
    proposals.push_back(proposal);
    tracer_.trace(trace::Proposed{log_.entries().written_id(proposal.batch), proposal.time});
  }
  return proposals;
}

std::optional<VirtualTime> Proposer::renew_offer() {
  const FollowerLog& entries = log_.entries();
  if (!active_ || !timing_.takes_offers() || entries.empty()) return std::nullopt;
  const Index synced = log_.synced();
  if (offer_ && offer_->from == floor_ && offered_after_ == synced) return std::nullopt;

  offer_ = Offer{floor_};
  offered_after_ = synced;
  if (entries.contains(synced + 1)) offer_->note(entries[synced + 1], timing_);
  tracer_.trace(trace::Offered{{synced, entries.note(entries.last()).epoch}, floor_});
  return floor_;
}

}  // namespace tercet::protocol
