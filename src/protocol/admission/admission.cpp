#include "protocol/admission/admission.h"

#include <algorithm>

#include "common/base/check.h"

namespace tercet::protocol {
namespace {

constexpr Duration kGrid = 64ms;
constexpr Duration kLongestQueueAtCut = 512ms;
constexpr Duration kPeriodInDebt = 16s;
constexpr Duration kPeriodAfterALateStep = 256s;
// Of the measured rate. A late step may be only a stall, so many of them cut no deeper than one.
constexpr double kShareAfterALateStep = 0.85;
constexpr Duration kCalmToLift = 3s;
constexpr Duration kEaseToLift = 2s;

}  // namespace

Admission::Admission(Duration tick)
    : tick_(tick), grid_(std::max<int64_t>(1, kGrid / tick) * tick) {}

// The queue passed 100 ms somewhere between two samples.
void Admission::on_backlog(OwnBacklog backlog, VirtualTime sampled_at, VirtualTime now) {
  backlog_ = backlog;
  if (backlog == OwnBacklog::kNone) budget_.on_queue_gone(sampled_at, now);
  if (backlog != OwnBacklog::kStanding) return;
  budget_.on_queue_stands(sampled_at - BacklogJudge::kSamplesToStand * kBacklogSamplePeriod,
                          sampled_at);
}

void Admission::set_voting_seats(Slots seats, Slots zone_mates) {
  voting_.zone_mates = zone_mates & seats;
  if (seats == voting_.seats) return;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!seats[slot]) seats_[slot] = {};
  }
  voting_.seats = seats;
}

void Admission::on_progress(Slot slot, const SeatProgress& progress, VirtualTime now) {
  if (!voting_.seats[slot]) return;
  const auto [saved, reached] = progress;
  using enum SeatLoad::Limit;
  const SeatLoad::Limit if_cut = budget_.is_strict(now) ? kCutAndStrict : kCut;
  seats_[slot].on_report(
      reached ? SeatLoad::Report{budget_.admitted_before_batch_at(*reached), *reached,
                                 std::max(0ns, saved - *reached)}
              : SeatLoad::Report{budget_.admitted_before(saved + tick_), saved + tick_},
      is_cut() ? if_cut : kNone, now);
}

void Admission::on_stall(Duration length, VirtualTime end) {
  for (SeatLoad& seat : seats_) seat.on_stall(length, end);
}

size_t Admission::count_able(double rate, VirtualTime now) const {
  return voting_.count(slots_where([&](Slot slot) { return seats_[slot].can_run(rate, now); }));
}

size_t Admission::count_at_ease_since(VirtualTime time) const {
  return voting_.count(slots_where([&](Slot slot) { return seats_[slot].busy_at() < time; }));
}

bool Admission::has_had_a_queue(VirtualTime now) const {
  return is_cut() || (voting_.seats.count() >= kSeats && count_at_ease_since(now - 1s) < kQuorum);
}

// While a seat is down nothing is delivered, so the others have nothing to fall behind with.
bool Admission::is_any_seat_overloaded(VirtualTime now) const {
  const auto is_measured = [&](const SeatLoad& seat) { return seat.is_measured(now); };
  return std::ranges::any_of(seats_, is_measured) && voting_.seats.count() >= kSeats &&
         !asks_nothing() && count_able(budget_.load(now), now) < voting_.count(voting_.seats);
}

// Each question may be charged, so after a no the next waits half as long again.
VirtualTime Admission::asks_to_lift_at() const {
  if (!is_cut()) return kNever;
  const VirtualTime calm_since = budget_.refused_at();
  const VirtualTime again = calm_since + (lift_refused_at_ - calm_since) * 3 / 2;
  return std::max(calm_since + kCalmToLift, std::min(again, budget_.outgrown_at() + kCalmToLift));
}

VirtualTime Admission::next_look(VirtualTime now) const {
  const VirtualTime due = is_any_seat_overloaded(now) ? now : asks_to_lift_at();
  return due == kNever ? kNever : round_up(std::max(due, now), grid_);
}

std::optional<Admission::Change> Admission::look(const Meter& meter, Duration late_by,
                                                 VirtualTime now) {
  TERCET_CHECK(now == round_down(now, grid_));
  if (is_any_seat_overloaded(now)) {
    const size_t able = count_able(budget_.load(now), now);
    meter(able);
    if (able < kQuorum) return cut(meter, late_by, now);
  }
  if (now < asks_to_lift_at()) return std::nullopt;
  // Hosts that often have a short queue, and never a long one, must not keep the guest on its rung.
  if (now < budget_.outgrown_at() + kCalmToLift && !owes_much_) {
    const size_t at_ease = count_at_ease_since(now - kEaseToLift);
    meter(at_ease);
    lift_refused_at_ = now;
    if (at_ease < kQuorum) return std::nullopt;
  }
  budget_.lift();
  return Change{};
}

Admission::Change Admission::cut(const Meter& meter, Duration late_by, VirtualTime now) {
  const double load = budget_.load(now);
  uint32_t size = kCutShares.size() - 1;
  for (; size > 0; --size) {
    const size_t able = count_able(kCutShares[size] * load, now);
    meter(able);
    if (able >= kQuorum) break;
  }
  for (SeatLoad& seat : seats_) seat.start_over(budget_.admitted());
  must_measure_ = false;
  measured_rate_ = kCutShares[size] * load;
  limit_to(measured_rate_, owes_much_ ? kPeriodInDebt : 0ns, late_by, now);
  return {size, queue_gone_at_};
}

void Admission::on_late_step(Duration late_by, VirtualTime now) {
  if (!asks_nothing() || now < queue_gone_at_ || !budget_.is_strict(now)) return;
  must_measure_ = budget_.load(now) < measured_rate_ && late_by > kLongestQueueAtCut;
  limit_to(kShareAfterALateStep * measured_rate_, kPeriodAfterALateStep, late_by, now);
}

void Admission::limit_to(double rate, Duration least_period, Duration late_by, VirtualTime now) {
  const Duration queued_for =
      std::clamp(late_by, kAllowance, owes_much_ ? 4 * kLongestQueueAtCut : kLongestQueueAtCut);
  queue_gone_at_ = budget_.cut(rate, queued_for, now, least_period);
}

}  // namespace tercet::protocol
