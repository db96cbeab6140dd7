#include "protocol/sequencer/decider.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/exchange/exchange.h"
#include "protocol/core/median.h"

namespace tercet::protocol {
namespace {

constexpr size_t kHistoryLength = 128;

Decider::Batch* find(std::deque<Decider::Batch>& batches, Index index) {
  const auto found = std::ranges::lower_bound(
      batches, index, {}, [](const Decider::Batch& batch) { return batch.id.index; });
  return found != batches.end() && found->id.index == index ? &*found : nullptr;
}

}  // namespace

trace::Decided Decider::Batch::describe() const {
  trace::Decided decided{id, anchor, time, {}, ahead};
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (proposals[slot]) decided.proposals.push_back({(*hosts)[slot], *proposals[slot]});
  }
  return decided;
}

void Decider::note(const Entry& entry) {
  for (std::optional<Offer>& offer : offers_) {
    if (offer) offer->note(entry, timing_);
  }
  if (!entry.decisions.empty() && entry.decisions.back().batch > last_.batch) {
    last_ = entry.decisions.back();
    while (!undecided_.empty() && undecided_.front().id.index <= last_.batch)
      undecided_.pop_front();
  }
  if (entry.parks()) return undecided_.clear();
  if (!entry.is_batch() || entry.decides_itself()) return;
  if (answers_the_program(entry.inputs.view())) last_with_a_result_ = entry.index;
  undecided_.push_back({.id = entry.id(),
                        .anchor = entry.anchor,
                        .recalls = entry.recalls.value,
                        .weight = entry.weight() + entry.parked.value});
}

size_t Decider::undecided_weight() const {
  size_t weight = 0;
  for (const Batch& batch : undecided_) weight += batch.weight;
  return weight;
}

void Decider::open(Slot slot, const HostId& host) {
  close(slot);
  floors_[slot] = last_.time;
  proposed_for_[slot] = 0;
  auto hosts = std::make_shared<PerSlot<HostId>>(*hosts_);
  (*hosts)[slot] = host;
  hosts_ = std::move(hosts);
}

void Decider::close(Slot slot) {
  offers_[slot].reset();
  for (Batch& batch : undecided_) batch.proposals[slot].reset();
}

bool Decider::hear(Slot slot, const Proposal& proposal) {
  if (proposal.batch <= proposed_for_[slot] || proposal.time < floors_[slot]) return false;
  proposed_for_[slot] = proposal.batch;
  floors_[slot] = proposal.time;
  Batch* batch = find(proposal.batch > last_.batch ? undecided_ : history_, proposal.batch);
  if (!batch) return true;
  if (proposal.time < batch->anchor) return false;
  batch->proposals[slot] = proposal.time;
  return true;
}

const Decider::Batch* Decider::decide_next() {
  const Batch* decided = undecided_.empty() ? nullptr : decide(undecided_.front());
  if (decided) undecided_.pop_front();
  return decided;
}

const Decider::Batch* Decider::decide_ahead(trace::EntryId id, VirtualTime anchor, bool recalls) {
  if (!undecided_.empty() || anchor < last_.time) return nullptr;
  Batch batch{.id = id, .anchor = anchor, .ahead = true, .recalls = recalls};
  for (Slot slot = 0; slot < kSlots; ++slot) {
    const std::optional<Offer>& offer = offers_[slot];
    if (offer && offer->covers(anchor) && floors_[slot] <= anchor) batch.proposals[slot] = anchor;
  }
  return decide(batch);
}

const Decider::Batch* Decider::decide(const Batch& batch) {
  PerSlot<VirtualTime> heard;
  size_t count = 0;
  for (const auto& proposal : batch.proposals) {
    if (proposal) heard[count++] = *proposal;
  }
  const auto time = median(timing_, std::span(heard).first(count));
  if (!time) return nullptr;

  // Of four seats, two late ones may have decided the last batch, and the other two this one.
  last_ = {batch.id.index, std::max(*time, last_.time)};
  if (history_.size() == kHistoryLength) history_.pop_front();
  Batch& decided = history_.emplace_back(batch);
  decided.time = last_.time;
  decided.hosts = hosts_;
  return &decided;
}

}  // namespace tercet::protocol
