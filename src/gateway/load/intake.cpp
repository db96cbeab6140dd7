#include "gateway/load/intake.h"

#include <algorithm>
#include <cmath>

namespace tercet::gateway {
namespace {

constexpr Duration kPeriod = 8ms;
constexpr Duration kMostBudget = kPeriod / 2;
constexpr Duration kLeastBudget = kPeriod / 64;
// A core that is three quarters busy, and keeps up, often has no break for a tick or two.
constexpr Duration kBehind = 32ms;
// To fall behind once may be a stall, which must leave no limit. Twice so soon is too much work.
constexpr Duration kStallsApart = 250ms;
// A request that seems to take longer has most likely lost the CPU meanwhile.
constexpr Duration kMostCharged = 500us;
// Each line is given a request so often, whatever the budget.
constexpr Duration kAssuredEvery = 4ms;
// To read and refuse so many requests costs the core more than to serve one.
constexpr double kRefusalsForOneReply = 16;
// It outlasts LoadShedder::kLongestRest, for which a flood's clients may be silent.
constexpr Duration kDemandMemory = 1s;

}  // namespace

Intake::Intake(Loop& loop, Core core)
    : loop_(loop),
      core_(std::move(core)),
      shedder_(loop),
      timer_(loop.make_timer([this] { serve_lines(); })),
      budget_(kMostBudget) {}

bool Intake::has_time_for(GuestId guest, RealTime now) {
  if (now >= period_ends_) begin_period(now);
  return !is_behind_ && spent_ < budget_ && !lines_.contains(guest);
}

void Intake::charge(RealTime since) { spent_ += std::min(loop_.now() - since, kMostCharged); }

void Intake::begin_period(RealTime now) {
  const Duration was_busy_for = std::exchange(busy_for_, core_.busy_for(now));
  // Too much work builds up over several periods. A core that was at ease in the last has stalled.
  const bool has_fallen_behind = was_busy_for >= kPeriod && was_busy_for <= kBehind;
  is_behind_ = busy_for_ > kBehind;
  if (now > period_ends_ + kStallsApart) {
    budget_ = kMostBudget;
  } else if (!is_behind_) {
    budget_ = std::min(kMostBudget, budget_ + budget_ / 32);
  } else if (has_fallen_behind && now < behind_at_ + kStallsApart) {
    budget_ = std::max(kLeastBudget, std::min(budget_, spent_) * 3 / 4);
  }
  if (is_behind_) behind_at_ = now;
  spent_ = {};
  period_ends_ = round_down(now, kPeriod) + kPeriod;
}

void Intake::enqueue(GuestId guest, Waiter waiter) {
  const auto found = lines_.find(guest);
  const size_t own = found == lines_.end() ? 0 : found->second.bytes;
  if (own + bytes_ + 2 * waiter.memory() > kMostBytes) {
    core_.count_shed(guest);
    return waiter.respond({.verdict = Verdict::kUnavailable, .reason = LoadShedder::kReason});
  }
  if (lines_.empty()) {
    fade_demands(waiter.since);
    timer_->set(period_ends_);
  }
  ++demands_[guest];
  push(lines_[guest], std::move(waiter));
}

void Intake::push(Line& line, Waiter waiter) {
  line.bytes += waiter.memory();
  bytes_ += waiter.memory();
  line.waiters.push_back(std::move(waiter));
}

Intake::Waiter Intake::pop(Line& line) {
  Waiter first = std::move(line.waiters.front());
  line.waiters.pop_front();
  line.bytes -= first.memory();
  bytes_ -= first.memory();
  return first;
}

void Intake::serve_first(GuestId guest, Line& line) {
  const RealTime now = loop_.now();
  Waiter first = pop(line);
  if (shedder_.choose(guest, {now - first.since}, now) == LoadShedder::Choice::kTake) {
    first.take(decode<ClientInput>(first.input).value(), std::move(first.respond));
    return charge(now);
  }
  core_.count_shed(guest);
  const auto refuse = [respond = std::move(first.respond)] {
    respond({.verdict = Verdict::kUnavailable, .reason = LoadShedder::kReason});
  };
  shedder_.refuse_in_turn(guest, refuse, now);
}

Duration Intake::fade_demands(RealTime now) {
  const Duration elapsed = now - std::exchange(served_at_, now);
  const double kept = std::exp(-to_seconds(elapsed) / to_seconds(kDemandMemory));
  for (auto& [guest, demand] : demands_) demand *= kept;
  std::erase_if(demands_, [](const auto& each) { return each.second < 1; });
  return elapsed;
}

void Intake::serve_assured(RealTime now) {
  const Duration elapsed = std::min(fade_demands(now), kStallsApart);
  double busiest = 0;
  for (const auto& [guest, demand] : demands_) busiest = std::max(busiest, demand);
  const auto others = static_cast<double>(std::max<size_t>(lines_.size(), 2) - 1);
  const double for_each_excess =
      to_seconds(elapsed) / to_seconds(kDemandMemory) / kRefusalsForOneReply / others;
  for (auto& [guest, line] : lines_) {
    const std::deque<Waiter>& waiters = line.waiters;
    while (!waiters.empty() && shedder_.is_overdue(guest, now - waiters.front().since, now)) {
      serve_first(guest, line);
    }
    const int64_t assured = std::max<int64_t>(elapsed / kAssuredEvery, 2) +
                            std::lround((busiest - demands_[guest]) * for_each_excess);
    for (int64_t left = assured; left > 0 && !waiters.empty(); --left) serve_first(guest, line);
  }
  std::erase_if(lines_, [](const auto& each) { return each.second.waiters.empty(); });
}

void Intake::serve_lines() {
  const RealTime now = loop_.now();
  if (now >= period_ends_) begin_period(now);
  serve_assured(now);
  while (!lines_.empty() && !is_behind_ && spent_ < budget_) {
    auto next = lines_.upper_bound(served_last_);
    if (next == lines_.end()) next = lines_.begin();
    served_last_ = next->first;
    serve_first(next->first, next->second);
    if (next->second.waiters.empty()) lines_.erase(next);
  }
  if (!lines_.empty()) timer_->set(period_ends_);
}

void Intake::withdraw(const Withdrawal& withdrawal) {
  const auto found = lines_.find(withdrawal.guest);
  if (found == lines_.end()) return;
  Line& line = found->second;
  std::vector<Respond> gone;
  for (size_t left = line.waiters.size(); left > 0; --left) {
    Waiter each = pop(line);
    if (std::ranges::binary_search(withdrawal.names, each.name)) {
      gone.push_back(std::move(each.respond));
    } else {
      push(line, std::move(each));
    }
  }
  if (line.waiters.empty()) lines_.erase(found);
  for (const Respond& respond : gone)
    respond({.verdict = Verdict::kUnavailable, .reason = kClientHasGone});
}

Duration Intake::longest_wait() const {
  Duration longest{};
  for (const auto& [guest, line] : lines_)
    longest = std::max(longest, loop_.now() - line.waiters.front().since);
  return longest;
}

}  // namespace tercet::gateway
