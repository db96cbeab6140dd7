#include "protocol/schedule/throttle.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/check.h"

namespace tercet::protocol {
namespace {

// With the deadline and a tick, an admitted request then takes under 250 ms.
constexpr Duration kAllowance = 128ms;
// Of their capacity, what the hosts are given just after a cut.
constexpr double kUtilisation = 0.9;
constexpr Duration kPeriodPerCut = 2s;
// Requests come in bunches, so the limit may be saved up for this long.
constexpr Duration kBurst = kAllowance / 3;
// If they come in bursts, it is saved up for this long, and a burst may take as long to run.
constexpr Duration kLongBurst = kAllowance * 3 / 4;
constexpr Duration kBurstsRemembered = 2s;
constexpr Duration kRecent = 512ms;
constexpr Duration kCalm = 3s;
// By then a limit has grown to hundreds of times the last capacity,
constexpr int kPeriodsOfGrowth = 4;
// and by then beyond any load. One that stopped short of its guest's load would never be lifted.
constexpr int kPeriodsToNoLimit = 6;

// Hosts with this much of a queue are flat out, and one that lasts twice as long has stood.
constexpr Duration kShortestQueue = kAllowance / 8;
// Hosts that report no progress for this long have stalled.
constexpr Duration kStall = 100ms;
// Hosts are given so many times the length of a stall to make up for it, as any can that are under
// four fifths busy.
constexpr int kStallsToCatchUp = 4;
// Fewer requests say nothing of a rate, and refusing them would not relieve the hosts.
constexpr uint64_t kFewestRequests = 8;

}  // namespace

Throttle::Throttle(const Timing& timing)
    : timing_(timing), allowance_(rung_within(timing, kAllowance)) {}

// The hosts may take seconds over the bursts from before a cut. A limit that grew meanwhile, or was
// lifted, would let the next ones through whole.
void Throttle::note_refusal(VirtualTime now) {
  arrivals_.note(now);
  if (limit_ && now > limit_->refused_at && arrivals_.sees_bursts(now)) {
    limit_->since = limit_->refused_at = now;
  }
}

bool Throttle::admits(VirtualTime now) {
  arrivals_.note(now);
  if (limit_) refill(now);
  if (limit_ && limit_->tokens < 1) {
    limit_->refused_at = now;
    return false;
  }
  if (limit_) --limit_->tokens;
  if (counts_.empty() || counts_.back().tick < now) {
    counts_.push_back({now, admitted_});
    while (now - counts_.front().tick > kCalm) counts_.pop_front();
  }
  ++admitted_;
  return true;
}

// After p periods the limit is the last capacity times kUtilisation^(1 - p^3).
double Throttle::limit_at(VirtualTime now) const {
  const double periods = std::min<double>(
      to_seconds(now - limit_->since) / to_seconds(limit_->period), kPeriodsToNoLimit);
  return limit_->first_rate * std::pow(kUtilisation, -periods * periods * periods);
}

void Throttle::refill(VirtualTime now) {
  if (now <= limit_->filled_at) return;
  const double rate = limit_at(now);
  const Duration elapsed = now - std::exchange(limit_->filled_at, now);
  const double most = 1 + rate * to_seconds(std::max(limit_->saved_for, timing_.tick));
  limit_->tokens = std::min(limit_->tokens + rate * to_seconds(elapsed), most);
}

VirtualTime Throttle::cut(double share, Rung rung, bool is_out_of_slips, VirtualTime now) {
  // A deep cut means that the capacity has moved, and it may soon move back.
  const unsigned cuts = 1 + (limit_ ? limit_->cuts / (share < 0.75 ? 2 : 1) : 0);
  const Duration longest = std::max(kPeriodPerCut, timing_.slip_refill * 3 / 2);
  const double rate = share * std::max(rate_to_cut(now), kFewestRequests / to_seconds(kRecent));
  const Duration queued_for = std::clamp(wait_on(timing_, rung), kAllowance, kRecent);
  const double queued = admitted_between(now - queued_for, now);
  limit_ = {
      .since = now,
      .period = is_out_of_slips && cuts > 1 ? longest : std::min(cuts * kPeriodPerCut, longest),
      .cuts = cuts,
      .first_rate = rate,
      .saved_for = arrivals_.sees_bursts(now) ? kLongBurst : kBurst,
      .tokens = -queued,
      .filled_at = now,
      .refused_at = now};
  const auto pause = std::chrono::duration_cast<Duration>(queued / rate * 1s);
  return round_up(now + pause, timing_.tick);
}

// Hosts that often have a short queue, and never a long one, must not keep the guest on its rung.
VirtualTime Throttle::lifts_at(VirtualTime busy_at) const {
  const VirtualTime grown_at = limit_.value().since + kPeriodsOfGrowth * limit_->period;
  return round_up(std::max(limit_->refused_at, std::min(busy_at, grown_at)) + kCalm, timing_.tick);
}

double Throttle::recent_rate(VirtualTime now) const {
  return admitted_between(now - kRecent, now) / to_seconds(kRecent);
}

double Throttle::rate_to_cut(VirtualTime now) const {
  if (!arrivals_.sees_bursts(now)) return recent_rate(now);
  if (limit_ && now - limit_->refused_at < kBurstsRemembered) return limit_at(now);
  uint64_t largest = 0;
  for (const Count& count : counts_) {
    largest = std::max(largest, admitted_before(count.tick + kLongBurst) - count.admitted_before);
  }
  return largest / to_seconds(kLongBurst);
}

uint64_t Throttle::admitted_between(VirtualTime from, VirtualTime to) const {
  TERCET_CHECK(from <= to);
  return admitted_before(to) - admitted_before(from);
}

uint64_t Throttle::admitted_before(VirtualTime time) const {
  const auto count = std::ranges::lower_bound(counts_, time, {}, &Count::tick);
  return count == counts_.end() ? admitted_ : count->admitted_before;
}

void CapacityMeter::on_progress(VirtualTime settled, Duration queue, VirtualTime now) {
  const std::optional<double> last_verdict = std::exchange(capacity_, std::nullopt);
  // What was admitted before the last cut says nothing of whether that was enough.
  if (queue < kShortestQueue || settled < cut_at_) return busy_.reset();
  if (!busy_ || now - busy_->progressed_at > kStall) {
    busy_ = {now, settled, now, settled};
    return on_stall(now - settled, now);
  }
  // A cut waits for a tick. If the last report before each tick only told of a sync, it would
  // never be made.
  if (settled <= busy_->settled) {
    capacity_ = last_verdict;
    return;
  }
  busy_->progressed_at = now;
  busy_->settled = settled;

  const Duration lasted = now - busy_->since;
  if (lasted >= 2 * kShortestQueue) busy_at_ = now;
  if (!is_overload(queue, lasted, now)) return;
  // Hosts that spend most of the time on one burst say nothing of a rate until they have run it.
  if (throttle_.has_limit() && 2 * (settled - busy_->settled_then) < lasted &&
      throttle_.arrivals().sees_bursts(now)) {
    return;
  }
  const uint64_t done = throttle_.admitted_between(busy_->settled_then, settled);
  const double capacity = done / to_seconds(lasted);
  // Hosts that do well more than they are given are only catching up.
  if (done >= kFewestRequests && kUtilisation * capacity < throttle_.recent_rate(now)) {
    capacity_ = capacity;
  }
}

// Bursts that the hosts can run in the long run are no overload, however long each of them takes.
void CapacityMeter::time_bursts(VirtualTime settled, VirtualTime saved, VirtualTime now) {
  if (settled <= saved) {
    if (!run_) run_ = {now, settled};
    return;
  }
  const std::optional<Run> run = std::exchange(run_, std::nullopt);
  if (!run || run->settled_then < cut_at_ || run->settled_then > now) return;
  const Duration lasted = now - run->since;
  if (lasted <= (throttle_.has_limit() ? kLongBurst : 2 * kAllowance)) return;
  const bool has_stalled =
      !busy_ || busy_->since - run->since > kStall || now - busy_->progressed_at > kStall;
  const uint64_t done = throttle_.admitted_between(run->settled_then, now);
  const double capacity = done / to_seconds(lasted);
  const BurstWatch& arrivals = throttle_.arrivals();
  if (!has_stalled && done >= kFewestRequests && arrivals.sees_bursts(now) &&
      capacity < arrivals.rate(now)) {
    burst_capacity_ = capacity;
  }
}

// A guest with a limit is known to be near its hosts' capacity, and must be cut before its
// allowance is used up. Any other has the benefit of the doubt, and more of it while the queue is
// short.
bool CapacityMeter::is_overload(Duration queue, Duration lasted, VirtualTime now) const {
  if (queue < kAllowance / 3) return false;
  if (throttle_.has_limit()) return lasted >= kAllowance;
  return now >= excused_until_ && lasted >= (queue >= kAllowance ? 2 : 6) * kAllowance;
}

void CapacityMeter::on_stall(Duration length, VirtualTime end) {
  if (length > kStall) excused_until_ = std::max(excused_until_, end + kStallsToCatchUp * length);
}

uint32_t CapacityMeter::take_cut(VirtualTime now) {
  const double wanted = kUtilisation * (capacity_ ? *capacity_ : burst_capacity_.value());
  const double rate = throttle_.rate_to_cut(now);
  capacity_ = burst_capacity_ = std::nullopt;
  const auto error = [&](double share) { return std::abs(share * rate - wanted); };
  busy_.reset();
  // A burst that was admitted just before a congestion is sealed only after it.
  cut_at_ = throttle_.arrivals().sees_bursts(now) ? now + kRecent : now;
  return std::ranges::min_element(kCutShares, {}, error) - kCutShares.begin();
}

}  // namespace tercet::protocol
