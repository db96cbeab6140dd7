#include "platform/loop/fair_queue.h"

#include <algorithm>
#include <utility>

namespace tercet::net {
namespace {

// A turn that seems longer has most likely lost the CPU meanwhile, which is not the party's doing.
constexpr Duration kMostCharged = 500us;

// How many shares a party has, when so many are busy. New connections may be anybody's.
int weight_of(Party party, int busy) {
  if (party == Party::kUrgent) return 4 * busy;
  return party == Party::kUnidentified || party == Party::kQuitters ? busy : 1;
}

}  // namespace

FairQueue::Member::~Member() {
  if (is_waiting()) step_out();
  queue_.withdraw(*line_);
}

void FairQueue::Member::line_up(RealTime now) {
  if (is_waiting()) return;
  if (line_->waiting.empty()) {
    // Time that a party did not ask for is not saved up.
    line_->served = std::max(line_->served, queue_.level_);
    queue_.busy_.push_back(line_);
  }
  line_->waiting.splice(line_->waiting.end(), spare_);
  since_ = now;
  ++queue_.size_;
}

void FairQueue::Member::step_out() {
  spare_.splice(spare_.end(), line_->waiting, place_);
  if (line_->waiting.empty()) std::erase(queue_.busy_, line_);
  --queue_.size_;
}

void FairQueue::Member::join(Party party) {
  if (party == line_->party) return;
  const bool waited = is_waiting();
  if (waited) step_out();
  queue_.withdraw(*std::exchange(line_, &queue_.enrol(party)));
  if (waited) line_up(since_);
}

FairQueue::Member& FairQueue::take() {
  Line& line = **std::ranges::min_element(busy_, {}, &Line::served);
  level_ = line.served;
  serving_ = &line;
  ++serving_->members;
  Member& member = *serving_->waiting.front();
  member.step_out();
  return member;
}

void FairQueue::charge(Duration spent) {
  const int weight = weight_of(serving_->party, std::max<int>(busy_.size(), 1));
  serving_->served += std::min(spent, kMostCharged) / weight;
  withdraw(*std::exchange(serving_, nullptr));
}

void FairQueue::surcharge(Party party, Duration cost) {
  const auto found = lines_.find(party);
  if (found == lines_.end()) return;
  found->second.served += cost / weight_of(party, std::max<int>(busy_.size(), 1));
}

const FairQueue::Member* FairQueue::first_of(Party party) const {
  const auto found = lines_.find(party);
  if (found == lines_.end() || found->second.waiting.empty()) return nullptr;
  return found->second.waiting.front();
}

Duration FairQueue::wait_of(Party party, RealTime now) const {
  const auto found = lines_.find(party);
  return found == lines_.end() ? 0ns : wait_in(found->second, now);
}

Duration FairQueue::longest_wait(RealTime now) const {
  Duration longest{};
  for (const Line* line : busy_) longest = std::max(longest, wait_in(*line, now));
  return longest;
}

Duration FairQueue::wait_in(const Line& line, RealTime now) {
  return line.waiting.empty() ? 0ns : now - line.waiting.front()->since_;
}

FairQueue::Line& FairQueue::enrol(Party party) {
  Line& line = lines_.try_emplace(party, Line{party}).first->second;
  ++line.members;
  return line;
}

void FairQueue::withdraw(Line& line) {
  if (--line.members == 0) lines_.erase(Party{line.party});
}

}  // namespace tercet::net
