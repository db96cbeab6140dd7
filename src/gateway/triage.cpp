#include "gateway/triage.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

namespace tercet::gateway {
namespace {

constexpr Duration kReviewPeriod = 20ms;
// A guest's connections are read in turn, so its load shows only over many reviews.
constexpr double kLoadKept = 0.95;
constexpr double kForgottenLoad = 0.01;
// This many bytes cost about as much as a request does by itself.
constexpr double kBytesPerRequest = 4096;
// A queue is worth having: the longer it is, the more requests share each read, write and frame.
// So it is held only to what clients will bear, and to more if there are many connections.
constexpr Duration kWaitPerConnection = 130us;
constexpr Duration kShortestTarget = 300ms;
constexpr Duration kLongestTarget = 600ms;
// The part refused, for a queue that is twice its target: at once, and more for each second.
constexpr double kPromptPart = 0.3;
constexpr double kPartPerSecond = 0.6;
// A refusal is not free. Past this, a flood would leave time for nothing else.
constexpr double kMostRefused = 0.75;
// Refusals come in runs, so that requests that were read together are answered together.
constexpr double kRun = 32;
// Guests are heavy if they would be cut to shed this much.
constexpr double kHeavyPart = 0.5;
// Loads are of what has been read. While a flood waits in its own queue, or just after it, the
// busiest by that measure may be a quiet guest. So this much is never held against any.
constexpr double kAllowancePerSecond = 200;
constexpr double kAllowanceAtOnce = 2000;  // Its clients' repeats may all be read together.

// The load to which the busiest must be cut for `part` of the whole to go. `loads` is sorted.
double level_to_shed(double part, std::span<const double> loads) {
  double room = (1 - part) * std::reduce(loads.begin(), loads.end());
  for (; part > 0 && !loads.empty(); loads = loads.subspan(1)) {
    if (const double level = room / loads.size(); loads.front() > level) return level;
    room -= loads.front();
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace

Admission Triage::admit(GuestId guest, size_t bytes, Queue queue, RealTime now) {
  overload_.observe(queue.wait, now);
  if (!overload_.is_strict(now)) {
    accounts_.clear();
    steady_part_ = 0;
    return Admission::kWelcome;
  }
  if (now >= review_at_) {
    review_at_ = now + kReviewPeriod;
    review(queue);
  }
  Account& account = accounts_[guest.value];
  const double cost = 1 + bytes / kBytesPerRequest;
  account.load += cost;
  if (is_within_allowance(account, cost, now)) return Admission::kWelcome;
  account.debt += account.excess * cost;
  account.refusing = account.excess > 0 && account.debt >= (account.refusing ? 0 : kRun);
  if (!account.refusing) return account.heavy ? Admission::kTolerated : Admission::kWelcome;
  account.debt -= cost;
  return Admission::kRefused;
}

bool Triage::is_within_allowance(Account& account, double cost, RealTime now) {
  const double drained =
      to_seconds(now - std::exchange(account.used_at, now)) * kAllowancePerSecond;
  account.use = std::min(std::max(0.0, account.use - drained) + cost, 2 * kAllowanceAtOnce);
  return account.use <= kAllowanceAtOnce;
}

double Triage::part_to_refuse(Queue queue) {
  const Duration target =
      std::clamp<Duration>(queue.connections * kWaitPerConnection, kShortestTarget, kLongestTarget);
  const double error = std::min(1.0, to_seconds(queue.wait) / to_seconds(target) - 1);
  steady_part_ += error * kPartPerSecond * to_seconds(kReviewPeriod);
  steady_part_ = std::clamp(steady_part_, 0.0, kMostRefused);
  return queue.wait == 0ns ? 0 : std::min(steady_part_ + error * kPromptPart, kMostRefused);
}

void Triage::review(Queue queue) {
  absl::erase_if(accounts_, [](const auto& each) { return each.second.load < kForgottenLoad; });
  std::vector<double> loads;
  for (const auto& [guest, account] : accounts_) loads.push_back(account.load);
  std::ranges::sort(loads);

  const double level = level_to_shed(part_to_refuse(queue), loads);
  const double heavy_level = std::min(level, level_to_shed(kHeavyPart, loads));
  for (auto& [guest, account] : accounts_) {
    account.excess = std::max(0.0, 1 - level / account.load);
    account.heavy = account.load > heavy_level;
    account.load *= kLoadKept;
  }
}

}  // namespace tercet::gateway
