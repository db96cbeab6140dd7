#include "platform/streams/handshake_queue.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace tercet::net {
namespace {

// Each change of who is shut out costs about as much as a handshake.
constexpr int kCreditToReopen = 32;
// In the fair queue, which charges about 10 us for a request.
constexpr Duration kPriceOfQuitter = 4ms;

}  // namespace

HandshakeQueue::HandshakeQueue(EventLoop& loop, Offload offload, Hold hold,
                               std::shared_ptr<HandshakeCounters> counters, ShutOut shut_out)
    : loop_(loop),
      offload_(std::move(offload)),
      hold_(std::move(hold)),
      counters_(std::move(counters)),
      shut_out_(std::move(shut_out)),
      quitters_turn_(loop.poller(), Poller::Watch::kNoDescriptor, *this, Party::kQuitters) {
  quitters_turn_.want(true, false);
}

// Shutting quitters out restores the credit although their storm goes on. Were they forgiven then,
// each would have to be found out again, a timeout later.
bool HandshakeQueue::is_calm() const {
  return credit_ == kMostCredit && started_ >= probation_ends_;
}

void HandshakeQueue::note_end(bool has_succeeded, ClientSource source) {
  ++(has_succeeded ? counters_->completed : counters_->failed);
  if (has_succeeded || is_calm()) return;
  if (failures_.size() == kMaxWaiting) failures_.clear();
  if (++failures_[source] == kFailuresOfQuitter && quitters_.size() < kMaxWaiting)
    quitters_.insert(source);
}

// With nobody waiting, no handshake would ever earn the credit to reopen.
void HandshakeQueue::review_quitters() {
  const bool is_shut = waiting_ > 0 && credit_ < (quitters_shut_out_ > 0 ? kCreditToReopen : 0);
  const size_t count = is_shut ? quitters_.size() : 0;
  if (count >= quitters_shut_out_ && count <= quitters_shut_out_ + quitters_shut_out_ / 8) return;
  quitters_shut_out_ = count;
  is_shut ? shut_out_(quitters_) : shut_out_({});
}

void HandshakeQueue::begin(Step step, ClientSource source) {
  if (waiting_ == kMaxWaiting) {
    loop_.defer([oldest = take(std::get<ClientSource>(*ranks_.rbegin()), /*newest=*/false)] {
      if (!oldest.owner.expired()) oldest.turn_away();
    });
  }
  Line& line = lines_[source];
  if (!line.waiters.empty()) remove_from_indexes(source, line);
  line.waiters.push_back({std::move(step), ++arrivals_});
  line.is_quitters = quitters_.contains(source);
  add_to_indexes(source, line);
  ++waiting_;
  ++counters_->waiting;
  credit_ = std::max(credit_ - 1, -kMostCredit);
  if (credit_ < 0) probation_ends_ = started_ + kProbation;
  run_next();
}

void HandshakeQueue::add_to_indexes(ClientSource source, const Line& line) {
  ranks_.insert(rank_of(source, line));
  oldest_.emplace(line.waiters.front().arrival, source);
}

void HandshakeQueue::remove_from_indexes(ClientSource source, const Line& line) {
  TERCET_CHECK(ranks_.erase(rank_of(source, line)) == 1);
  oldest_.erase(line.waiters.front().arrival);
}

HandshakeQueue::Step HandshakeQueue::take(ClientSource source, bool newest) {
  Line& line = lines_.at(source);
  remove_from_indexes(source, line);
  Step step = std::move((newest ? line.waiters.back() : line.waiters.front()).step);
  newest ? line.waiters.pop_back() : line.waiters.pop_front();
  --waiting_;
  --counters_->waiting;
  if (line.waiters.empty()) {
    lines_.erase(source);
  } else {
    add_to_indexes(source, line);
  }
  return step;
}

HandshakeQueue::Step HandshakeQueue::take_newest() {
  return take(std::get<ClientSource>(*ranks_.begin()), /*newest=*/true);
}

void HandshakeQueue::resume(Step step) {
  begun_.push_back(std::move(step));
  run_next();
}

bool HandshakeQueue::is_catching_up() const {
  return is_gaining_ && waiting_ > kRound && quitters_.empty();
}

// Workers that have run out of steps wait until the loop has had its slice of a shared core.
bool HandshakeQueue::has_room() const {
  return running_ < (is_catching_up() ? kRound : kMaxRunning);
}

bool HandshakeQueue::only_quitters_wait() const {
  return waiting_ > 0 && !quitters_.empty() && std::get<bool>(*ranks_.begin());
}

void HandshakeQueue::run_next() {
  while (has_room() && !begun_.empty()) {
    Step step = std::move(begun_.front());
    begun_.pop_front();
    if (!step.owner.expired()) run(std::move(step));
  }
  while (has_room() && waiting_ > 0 && !only_quitters_wait())
    start(take_newest(), kAdmittedForEachHandshake);
  if (has_room() && waiting_ > 0) quitters_turn_.expect_bytes();
  review_quitters();
}

void HandshakeQueue::on_ready(bool, bool) {
  while (has_room() && only_quitters_wait()) {
    Step step = started_ % 2 == 0 ? take_newest() : take(oldest_.begin()->second, /*newest=*/false);
    if (!start(std::move(step), kAdmittedForEachQuitter)) continue;
    loop_.poller().queue().surcharge(Party::kQuitters, kPriceOfQuitter);
    break;
  }
  run_next();
}

bool HandshakeQueue::start(Step step, int earned) {
  if (step.owner.expired()) return false;
  ++started_;
  credit_ = std::min(credit_ + earned, kMostCredit);
  if (is_calm()) {
    failures_.clear();
    quitters_.clear();
  }
  if (started_ % kRound == 0) {
    is_gaining_ = arrivals_ - std::exchange(arrivals_before_round_, arrivals_) < kRound;
  }
  run(std::move(step));
  return true;
}

void HandshakeQueue::run(Step step) {
  using enum EventLoop::HandshakeLane;
  ++running_;
  offload_(is_catching_up() ? kCatchingUp : kClients, std::move(step.work),
           [self = shared_from_this(), owner = step.owner, done = std::move(step.done)] {
             if (!owner.expired()) done();
             --self->running_;
             self->run_next();
           });
}

}  // namespace tercet::net
