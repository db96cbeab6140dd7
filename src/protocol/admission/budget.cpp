#include "protocol/admission/budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/check.h"

namespace tercet::protocol {
namespace {

constexpr Duration kUsualDepth = 900ms;
constexpr Duration kStrictDepth = 96ms;
// So strictness is over when those who were refused come back after their Retry-After of a second.
constexpr Duration kMostOffered = 600ms;
// It outlasts a long flood by this share of that flood's length, but still ends before then.
constexpr int kFloodsToALull = 4;
constexpr Duration kLongestLull = 960ms;

// The mean of any costs is at least three quarters of their lower quartile. So with this margin the
// price refuses no steady load that the guest can run.
constexpr double kMarginOnPrice = 1.5;
constexpr double kPriceStep = 1.125;
constexpr double kLowestPrice = 1e-6;
// The price may be that of other requests than those now coming. So many show their own first.
constexpr double kAlwaysTried = 128;

constexpr Duration kPeriodOfGuest = 1s;
constexpr Duration kGuestsLimitLasts = 2s;  // After the last refusal.
constexpr Duration kSlowPeriodOfHosts = 256s;
constexpr int kPeriodsToNoLimit = 6;

constexpr Duration kShortestWindow = 256ms;
constexpr Duration kHistory = RecentCount::kHistory;
constexpr uint64_t kSmallestSurge = 32;
constexpr double kRise = 1.4;
constexpr double kGrowth = 1.15;
// Of its clock. A ledger in C takes a twentieth at 5,000 requests a second.
constexpr double kHeavyShare = 0.125;
// A reply that takes longer most likely waits for something that is no work for the hosts.
constexpr Duration kLongestCalls = 1s;
constexpr double kLeastLoad = 16;

}  // namespace

double AdmissionBudget::Limit::rate_at(VirtualTime now) const {
  const double periods =
      std::clamp<double>(to_seconds(now - since) / to_seconds(period), 0, kPeriodsToNoLimit);
  return first_rate * std::pow(0.9, -periods * periods * periods);
}

double AdmissionBudget::Total::rate_until(const Total& later) const {
  return later.at > at ? (later.count - count) / to_seconds(later.at - at) : 0;
}

std::optional<AdmissionBudget::Reason> AdmissionBudget::refusal(VirtualTime now) {
  if (now > drained_at_) drain(now);
  ++offered_;
  if (level_ + 1 > depth()) [[unlikely]] {
    is_strict_ = true;
    note_refusal(now);
    return reason_;
  }
  ++level_;
  admitted_.add(1, now + tick_);
  return std::nullopt;
}

void AdmissionBudget::count_refusal(VirtualTime now) {
  if (now > drained_at_) drain(now);
  if (is_strict_) ++offered_;
  note_refusal(now);
}

void AdmissionBudget::note_refusal(VirtualTime now) {
  refused_at_ = now;
  const Duration lull = std::min((now - flood_began_) / kFloodsToALull, kLongestLull);
  strict_until_ = std::max(strict_until_, now + lull);
}

void AdmissionBudget::drain(VirtualTime now) {
  choose_rate(now);
  if (!is_flooded(now)) flood_began_ = now;
  is_strict_ = is_strict(now);
  const double drained = rate_ * to_seconds(std::max(0ns, now - drained_at_));
  level_ = std::max(0.0, level_ - drained);
  offered_ = std::max(0.0, std::min(offered_, rate_ * to_seconds(kMostOffered)) - drained);
  drained_at_ = std::max(drained_at_, now);
}

void AdmissionBudget::choose_rate(VirtualTime now) {
  if (!queue_ && now - refused_at_ >= kGuestsLimitLasts) by_guest_.reset();
  rate_ = kMarginOnPrice / price_;
  reason_ = Reason::kGuest;
  if (by_guest_) rate_ = std::min(rate_, by_guest_->rate_at(now));
  if (by_hosts_ && by_hosts_->rate_at(now) < rate_) {
    rate_ = by_hosts_->rate_at(now);
    reason_ = Reason::kHosts;
  }
}

void AdmissionBudget::become_strict(VirtualTime now) {
  refused_at_ = std::max(refused_at_, now);
  drain(now);
  is_strict_ = true;
  offered_ = rate_ * to_seconds(kMostOffered);
}

// More is being offered than the rate allows.
bool AdmissionBudget::is_flooded(VirtualTime now) const {
  const Duration passed = now - drained_at_;
  return is_strict_ && passed < kMostOffered && rate_ * to_seconds(passed) < offered_;
}

bool AdmissionBudget::is_strict(VirtualTime now) const {
  return is_flooded(now) || (is_strict_ && now < strict_until_);
}

std::optional<Duration> AdmissionBudget::burst_left(VirtualTime now) const {
  const double level = level_ - rate_ * to_seconds(std::max(0ns, now - drained_at_));
  if (level <= strict_depth()) return std::nullopt;
  return std::chrono::duration_cast<Duration>(level / rate_ * 1s);
}

double AdmissionBudget::strict_depth() const {
  return 2 + rate_ * to_seconds(std::max(kStrictDepth, tick_));
}

double AdmissionBudget::depth() const {
  if (is_strict_) return strict_depth();
  const double usual = 2 + rate_ * to_seconds(kUsualDepth);
  return by_guest_ || by_hosts_ ? usual : std::max(usual, kAlwaysTried);
}

// One step up for a dearer reply and three down for a cheaper one settle where a quarter are
// cheaper.
void AdmissionBudget::on_reply(Duration work, Duration took, VirtualTime now) {
  constexpr double kDown = 1 / (kPriceStep * kPriceStep * kPriceStep);
  ++replies_;
  answers_.add(1, now);
  work_ += (work - work_) / 16;
  took_ += (std::min(took, kLongestCalls) - took_) / 16;
  price_ = std::max(kLowestPrice, price_ * (to_seconds(work) > price_ ? kPriceStep : kDown));
}

void AdmissionBudget::on_queue_stands(VirtualTime since, VirtualTime sampled_at) {
  if (queue_) return;
  const bool follows_another = by_guest_ && sampled_at - last_queue_gone_.at < kHistory;
  queue_ = {.admitted = follows_another ? last_queue_gone_ : Total{since, admitted_.before(since)},
            .replies = {sampled_at, replies_}};
}

// Replies understate what a guest gets through if it waits for a slow partner. Admissions do if the
// queue was long to begin with.
void AdmissionBudget::on_queue_gone(VirtualTime sampled_at, VirtualTime now) {
  if (!queue_) return;
  last_queue_gone_ = {sampled_at, admitted_.total()};
  by_guest_ = {std::max({queue_->admitted.rate_until(last_queue_gone_),
                         queue_->replies.rate_until({sampled_at, replies_}), kLeastLoad}),
               now, kPeriodOfGuest};
  queue_.reset();
  become_strict(now);
  level_ = depth() / 2;
}

VirtualTime AdmissionBudget::cut(double rate, Duration queued_for, VirtualTime now) {
  TERCET_CHECK(rate > 0);
  by_hosts_ = {rate, now, kSlowPeriodOfHosts};
  become_strict(now);
  const Duration in_calls = results_.since(now - kHistory) > 0 ? took_ : 0ns;
  const double queued =
      std::max<double>(admitted_.since(now - queued_for),
                       admitted_.since(now - queued_for - in_calls) - rate * to_seconds(in_calls));
  level_ = depth() + queued;
  return round_up(now + std::chrono::duration_cast<Duration>(queued / rate * 1s), tick_);
}

bool AdmissionBudget::grows_slowly() const {
  return by_hosts_ && by_hosts_->period == kSlowPeriodOfHosts;
}

// It skips the flat start of the curve.
void AdmissionBudget::let_grow(Duration period, VirtualTime now) {
  TERCET_CHECK(period < kSlowPeriodOfHosts);
  by_hosts_ = {by_hosts_.value().rate_at(now), now - period * 3 / 4, period};
}

// A strict budget admits little of bursts on average, but each at its full rate.
double AdmissionBudget::load(VirtualTime now) const {
  if (is_strict(now) && reason_ == Reason::kHosts) return rate_;
  double most = 0;
  for (Duration window = kShortestWindow; window <= kHistory; window *= 2) {
    most = std::max(most, admitted_.since(now - window) / to_seconds(window));
  }
  return std::max(kLeastLoad, by_hosts_ ? std::min(most, by_hosts_->rate_at(now)) : most);
}

double AdmissionBudget::carried(Duration queued_for, VirtualTime now) const {
  TERCET_CHECK(queued_for < kHistory);
  return (admitted_.before(now - queued_for) - admitted_.before(now - kHistory)) /
         to_seconds(kHistory);
}

double AdmissionBudget::recent_rate(VirtualTime now) const {
  return admitted_.since(now - 2 * kShortestWindow) / to_seconds(2 * kShortestWindow);
}

bool AdmissionBudget::has_load_risen(VirtualTime now) const {
  return recent_rate(now) > kRise * carried(0ns, now);
}

bool AdmissionBudget::sees_a_surge(VirtualTime now) const {
  return admitted_.since(now - 2 * kShortestWindow) >= kSmallestSurge && has_load_risen(now) &&
         admitted_.since(now) > 0;
}

bool AdmissionBudget::is_heavy_and_growing(VirtualTime now) const {
  return recent_rate(now) * to_seconds(work_) > kHeavyShare &&
         recent_rate(now) > kGrowth * carried(0ns, now);
}

// Results lag behind a rise of the requests, and so do the answers.
double AdmissionBudget::inputs_per_request(VirtualTime now) const {
  return 1 + results_.since(now - kHistory) / (answers_.since(now - kHistory) + 1.0);
}

}  // namespace tercet::protocol
