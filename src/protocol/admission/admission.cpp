#include "protocol/admission/admission.h"

#include <algorithm>

#include "common/base/check.h"

namespace tercet::protocol {
namespace {

constexpr Duration kGrid = 64ms;
constexpr Duration kLongestQueueAtCut = 512ms;
constexpr Duration kCalmToLift = 3s;
// A seat is measured over a fraction of a second, which one garbage collection can fill. So a cut
// leaves this share of what the hosts have run for seconds, unless the last one has just failed.
constexpr double kLeastShareOfCarried = 0.85;
constexpr Duration kCutFailsWithin = 1s;
// Each question may be charged, and a wrong yes brings a cut. So they back off, as far as lets a
// load come back within half a minute, and after any seat's yes they ask for more room.
constexpr Duration kFirstRoomQuestion = 2s;
constexpr Duration kLatestRoomQuestion = 16s;
constexpr double kFirstQueuedShareWithRoom = 0.25;
constexpr double kLeastQueuedShareWithRoom = 0.001;
constexpr double kRoomTightening = 4;
constexpr double kDeepCut = 0.7;
constexpr Duration kPeriodWithRoom = 3s;
// With no questions, an overshoot shows only after 2 s. This period bounds it to about twice the
// capacity, and still gives a load back no later than the latest question would.
constexpr Duration kPeriodUnasked = 8s;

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

void Admission::set_voting_seats(Slots seats, MatesByZone zone_mates) {
  voting_.zone_mates = zone_mates;
  if (seats == voting_.seats) return;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!seats[slot]) seats_[slot] = {};
  }
  voting_.seats = seats;
}

void Admission::on_progress(Slot slot, const SeatProgress& progress, VirtualTime now) {
  if (!voting_.seats[slot]) return;
  const auto done_of = [&](const RecentCount& inputs) {
    return progress.reached ? inputs.before_tick_at(*progress.reached)
                            : inputs.before(progress.saved + tick_);
  };
  SeatLoad::Report report{done_of(budget_.admitted()), done_of(budget_.results()),
                          progress.reached.value_or(progress.saved + tick_)};
  if (progress.reached) report.queue = std::max(0ns, progress.saved - *progress.reached);
  SeatLoad& seat = seats_[slot];
  seat.on_report(report, seat.has_a_queue() ? tolerance(now) : SeatLoad::Tolerance{}, now);
}

SeatLoad::Tolerance Admission::tolerance(VirtualTime now) const {
  using enum SeatLoad::Load;
  if (is_cut()) return {budget_.is_strict(now) ? kCutAndStrict : kCut, allowance_};
  return {budget_.has_load_risen(now) ? kRisen : kSteady};
}

void Admission::on_stall(Duration length, VirtualTime end) {
  for (SeatLoad& seat : seats_) seat.on_stall(length, end);
}

size_t Admission::count_able(double rate, VirtualTime now) const {
  const double inputs = rate * budget_.inputs_per_request(now);
  return voting_.count(slots_where([&](Slot slot) { return seats_[slot].can_run(inputs, now); }));
}

bool Admission::has_had_a_queue(VirtualTime now) const {
  const auto is_at_ease = [&](Slot slot) { return seats_[slot].busy_at() < now - 1s; };
  return is_cut() ||
         (voting_.seats.count() >= kSeats && voting_.count(slots_where(is_at_ease)) < kQuorum);
}

// While a seat is down nothing is delivered, so the others have nothing to fall behind with. And a
// burst within the limit that the seats were measured for is no reason to measure them again.
bool Admission::is_any_seat_overloaded(VirtualTime now) const {
  const auto is_measured = [&](const SeatLoad& seat) { return seat.is_measured(now); };
  return std::ranges::any_of(seats_, is_measured) && voting_.seats.count() >= kSeats &&
         !(budget_.grows_slowly() && budget_.burst_left(now)) &&
         count_able(budget_.load(now), now) < voting_.count(voting_.seats);
}

VirtualTime Admission::lifts_at() const {
  return is_cut() ? std::max(budget_.refused_at(), late_at_) + kCalmToLift : kNever;
}

VirtualTime Admission::lets_grow_at(bool may_ask_seats) const {
  if (!budget_.grows_slowly()) return kNever;
  return may_ask_seats ? next_room_question_ : queue_gone_at_;
}

VirtualTime Admission::next_look(VirtualTime now, bool may_ask_seats) const {
  const VirtualTime due = may_ask_seats && is_any_seat_overloaded(now)
                              ? now
                              : std::min(lifts_at(), lets_grow_at(may_ask_seats));
  return due == kNever ? kNever : round_up(std::max(due, now), grid_);
}

std::optional<Admission::Change> Admission::look(const Meter& meter, Duration late_by,
                                                 VirtualTime now) {
  TERCET_CHECK(now == round_down(now, grid_));
  if (meter && is_any_seat_overloaded(now)) {
    const size_t able = count_able(budget_.load(now), now);
    meter(able);
    if (able < kQuorum) return cut(meter, late_by, now);
  }
  if (now >= lifts_at()) {
    budget_.lift();
    return Change{};
  }
  if (now < lets_grow_at(meter != nullptr) || (meter && !has_room(meter, now))) return std::nullopt;
  budget_.let_grow(meter ? kPeriodWithRoom : kPeriodUnasked, now);
  return Change{};
}

bool Admission::has_room(const Meter& meter, VirtualTime now) {
  const size_t seats = voting_.count(slots_where(
      [&](Slot slot) { return seats_[slot].queued_share() < queued_share_with_room_; }));
  meter(seats);
  between_room_questions_ =
      std::min((seats >= kQuorum ? 4 : 2) * between_room_questions_, kLatestRoomQuestion);
  next_room_question_ = now + between_room_questions_;
  if (seats > 0) {
    queued_share_with_room_ =
        std::max(queued_share_with_room_ / kRoomTightening, kLeastQueuedShareWithRoom);
  }
  return seats >= kQuorum;
}

Admission::Change Admission::cut(const Meter& meter, Duration late_by, VirtualTime now) {
  const double load = budget_.load(now);
  const Duration queued_for = std::clamp(late_by, kAllowance, kLongestQueueAtCut);
  const double least = now < queue_gone_at_ + kCutFailsWithin
                           ? 0
                           : kLeastShareOfCarried * budget_.carried(queued_for, now);
  uint32_t size = kCutShares.size() - 1;
  for (; size > 0 && kCutShares[size - 1] * load >= least; --size) {
    const size_t able = count_able(kCutShares[size] * load, now);
    meter(able);
    if (able >= kQuorum) break;
  }
  limit_to(kCutShares[size] * load, queued_for, now);
  return {size, queue_gone_at_};
}

void Admission::limit_to(double rate, Duration queued_for, VirtualTime now) {
  for (SeatLoad& seat : seats_) seat.start_over(budget_.admitted().total());
  // Only a deep cut may be far off, and any other keeps the backoff of those before it.
  if (!is_cut() || rate < kDeepCut * highest_rate_) {
    between_room_questions_ = kFirstRoomQuestion;
    highest_rate_ = rate;
    queued_share_with_room_ = kFirstQueuedShareWithRoom;
  }
  highest_rate_ = std::max(highest_rate_, rate);
  queue_gone_at_ = budget_.cut(rate, queued_for, now);
  next_room_question_ = queue_gone_at_ + between_room_questions_;
}

}  // namespace tercet::protocol
