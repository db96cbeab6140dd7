#include "protocol/schedule/throttle.h"

#include <algorithm>
#include <cmath>

#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

// Noise makes shorter runs of slips, on lower rungs.
constexpr unsigned kClimbsOfAnOverload = 3;
constexpr Duration kLagOfAnOverload = 100ms;
constexpr Duration kLongestClimb = 10s;
// Hosts that fall behind by more than this many times the work that they do have simply stalled.
constexpr int kMostOverload = 4;

// Of what the hosts can run. With the rest they catch up. Hosts that are only a little too slow
// need less than that, and may be no more than unlucky.
constexpr double kAdmittedShare = 0.85;
constexpr double kLeastRate = 200;
// Each probe of the hosts' capacity costs slips, so the limit grows more slowly as those run out.
// But after this long with no late step it grows at full speed again, whatever the guest owes.
constexpr double kGrowthPerSecond = 0.05;
constexpr int kRefillsOfCalm = 6;
constexpr Duration kRateMemory = 200ms;
constexpr Duration kBurst = 50ms;

}  // namespace

bool Throttle::on_slip(const ReleaseGate::Hold& hold) {
  const ReleaseGate::Hold before = std::exchange(last_, hold);
  const bool climbed = hold.rung == before.rung + 1 && hold.since - before.since < kLongestClimb;
  climbs_ = climbed ? climbs_ + 1 : 0;

  const Duration lag = wait_on(timing_, hold.rung);
  const VirtualTime missed = hold.since - lag;
  // What was admitted before the last cut says nothing of whether that was enough.
  if (climbs_ < kClimbsOfAnOverload || lag < kLagOfAnOverload || missed < cut_at_) return false;
  // Each of the two steps was just too late for the rung below the one on which it left.
  const Duration work = missed - (before.since - wait_on(timing_, before.rung));
  const Duration fell_behind = wait_on(timing_, before.rung) - wait_on(timing_, before.rung - 1);
  if (work < fell_behind / kMostOverload) return false;
  TERCET_PROBE("throttle: cut the admitted rate");
  const double share = to_seconds(work) / to_seconds(work + fell_behind);
  const double admitted = std::min(offered_, limit_.value_or(offered_));
  limit_ = std::max(kLeastRate, std::max(kAdmittedShare, share) * share * admitted);
  cut_at_ = hold.since;
  return true;
}

bool Throttle::admits(VirtualTime now, const SlipBudget& budget) {
  if (now > counted_until_) pass_time(now, budget);
  offered_ += 1 / to_seconds(kRateMemory);
  if (!limit_) return true;
  if (tokens_ < 1) return false;
  --tokens_;
  return true;
}

void Throttle::pass_time(VirtualTime now, const SlipBudget& budget) {
  const double elapsed = to_seconds(now - std::exchange(counted_until_, now));
  offered_ *= std::exp(-elapsed / to_seconds(kRateMemory));
  if (!limit_) return;
  const double budget_left =
      1.0 * slips_left(timing_, budget.paid_at() - now) / std::max(timing_.slip_burst, 1u);
  const double calm =
      to_seconds(now - last_.since) / to_seconds(kRefillsOfCalm * timing_.slip_refill);
  const double boldness = std::min(1.0, std::max(budget_left, calm));
  *limit_ *= 1 + kGrowthPerSecond * boldness * boldness * elapsed;
  tokens_ = std::min(tokens_ + *limit_ * elapsed, *limit_ * to_seconds(kBurst));
  if (*limit_ > 2 * offered_ && now - cut_at_ > kLongestClimb) limit_.reset();
}

}  // namespace tercet::protocol
