#include "gateway/core/bystanders.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/probe.h"

namespace tercet::gateway {
namespace {

// A bystander has nothing else to do, and so is quicker than a seat. Asked this long after the
// tick, it meets a stall that has caught only some seats. A busy gateway wakes then anyway, to
// judge the tick before.
constexpr Duration kCallAfterTick = 4ms;
// An answer within this time delays no step of the default deadline.
constexpr Duration kUsualAnswer = 4ms;
// All times here are multiples of this, so that guests share their wake-ups.
constexpr Duration kGrid = 2ms;
// After a stall the seats have a backlog to log and to run.
constexpr Duration kMostTimeForBacklog = 64ms;
constexpr Duration kCallsKeptFor = 4 * Bystanders::kLongestWait;
constexpr Duration kLongestSilence = 3s;
constexpr Duration kBetweenDials = 1s;

}  // namespace

Bystanders::Bystanders(Loop& loop, Network& network)
    : loop_(loop), network_(network), timer_(loop.make_timer([this] { on_timer(); })) {}

bool Bystanders::are_heeded_by(const Timing& timing, Duration deadline) {
  constexpr Timing kUsual;
  return timing.tick >= kUsual.tick && deadline >= kUsual.deadline &&
         timing.slip_burst >= kUsual.slip_burst;
}

void Bystanders::set_addresses(const std::vector<BystanderAddress>& addresses) {
  for (auto next = channels_.begin(); next != channels_.end();) {
    const bool stays = std::ranges::count(addresses, next->first) > 0;
    if (!stays) close(next->second);
    next = stays ? std::next(next) : channels_.erase(next);
  }
  for (const BystanderAddress& address : addresses) channels_.try_emplace(address);
  dial_missing();
}

size_t Bystanders::count_in_touch() const {
  return std::ranges::count_if(channels_,
                               [](const auto& each) { return each.second.has_answered; });
}

// A cluster lists a single bystander only for a shared disk.
bool Bystanders::are_enough_in_touch() const {
  return count_in_touch() >= std::clamp<size_t>(channels_.size(), 1, 2);
}

void Bystanders::dial_missing() {
  const RealTime now = loop_.now();
  for (auto& [to, each] : channels_) {
    Channel& channel = each;
    if (channel.awaited_since < now - kLongestSilence) close(channel);
    if (channel.link || now < channel.dial_at) continue;
    channel.dial_at = now + kBetweenDials;
    channel.link = network_.connect(to.address, the_node(Role::kController, to.controller));
    channel.link->start(
        {[this, &channel](const SharedBytes& answer) { on_answer(channel, answer); },
         [this, &channel] { close(channel); }});
    ask(channel, RealTime::min());
  }
}

void Bystanders::ask(Channel& channel, RealTime call) {
  channel.awaited_since = std::min(channel.awaited_since, loop_.now());
  channel.link->send(encode(call.time_since_epoch()));
}

std::optional<RealTime> Bystanders::call_roll(RealTime tick) {
  const RealTime now = loop_.now();
  const RealTime call = round_up(std::max(tick + kCallAfterTick, now + 1ns), kGrid);
  if (calls_.contains(call)) return call;
  dial_missing();
  if (!are_enough_in_touch()) return std::nullopt;
  calls_.erase(calls_.begin(), calls_.lower_bound(now - kCallsKeptFor));
  calls_.emplace(call, std::nullopt);
  gives_up_at_ = std::min(gives_up_at_, call + kLongestWait);
  timer_->set(calls_.upper_bound(asked_through_)->first);
  return call;
}

void Bystanders::on_timer() {
  const RealTime now = loop_.now();
  const auto later = calls_.upper_bound(now);
  if (later != calls_.end()) timer_->set(later->first);
  if (later == calls_.begin() || std::prev(later)->first <= asked_through_) return;
  asked_through_ = std::prev(later)->first;
  for (auto& [to, channel] : channels_) {
    if (channel.has_answered) ask(channel, asked_through_);
  }
}

void Bystanders::on_answer(Channel& channel, const SharedBytes& message) {
  const auto since_epoch = decode<Duration>(message.view());
  if (!since_epoch) return close(channel);
  channel.has_answered = true;
  channel.awaited_since = RealTime::max();
  const RealTime call(*since_epoch);
  if (call <= ended_through_ || call > asked_through_) return;
  const RealTime at = round_up(loop_.received_at(), kGrid);
  end_calls_through(call, at);
  if (at - call > kPrompt) return;
  const auto next = calls_.upper_bound(call);
  gives_up_at_ = next == calls_.end() ? RealTime::max() : next->first + kLongestWait;
}

void Bystanders::close(Channel& channel) {
  channel = {.dial_at = channel.dial_at};
  if (are_enough_in_touch() || calls_.empty()) return;
  end_calls_through(calls_.rbegin()->first, round_up(loop_.now(), kGrid));
  gives_up_at_ = RealTime::max();
}

void Bystanders::end_calls_through(RealTime call, RealTime at) {
  at = std::min(at, gives_up_at_);
  for (auto each = calls_.upper_bound(ended_through_); each != calls_.end() && each->first <= call;
       ++each) {
    each->second = at;
    if (at - each->first <= kUsualAnswer) continue;
    TERCET_PROBE("bystanders: answered late");
    ++late_calls_;
  }
  ended_through_ = std::max(ended_through_, call);
}

// A gateway that has stalled asks late, so the time counts from the question.
RealTime Bystanders::doubted_at(RealTime call) const {
  if (call <= ended_through_) return RealTime::max();
  RealTime silent_since = call;
  for (const auto& [to, channel] : channels_) {
    if (channel.has_answered) silent_since = std::max(silent_since, channel.awaited_since);
  }
  return silent_since == RealTime::max() ? silent_since : round_down(silent_since, kGrid) + kPrompt;
}

// A step that has been given up on is still judged after those before it, by the Timetable.
RealTime Bystanders::clears_at(RealTime call, Duration deadline) const {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return call;
  const RealTime soonest = std::min(round_up(loop_.now(), kGrid), gives_up_at_);
  const RealTime answered = found->second.value_or(soonest);
  const Duration late = std::max(0ns, answered - call - kUsualAnswer);
  const Duration backlog = std::min(late / (2 * kGrid) * kGrid, kMostTimeForBacklog);
  return answered + deadline / 3 + backlog;
}

}  // namespace tercet::gateway
