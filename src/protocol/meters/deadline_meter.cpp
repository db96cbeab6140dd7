#include "protocol/meters/deadline_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "common/spec/ladder.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {
namespace {

// A busy guest has so many steps in two seconds. A quiet one's count too, since its hosts are as
// busy as any, and since otherwise one busy tenant among quiet ones would choose for all.
constexpr size_t kStepsKept = 256;
constexpr size_t kFewestSteps = 10;
constexpr Duration kStepsCountFor = 5min;

// The budget of slips allows one late step in some thousands, which is too rare to measure. On
// recorded machines that point lay three times as far beyond the median as the 99th percentile did.
// The slowest of a few steps lies nearer than that, so it is carried further, as for a tail that
// falls off exponentially: six times with ten steps.
double reach_of_tail(int64_t steps, int64_t slower_ones) {
  const auto depth = [](int64_t all, int64_t slower) {
    return std::log(0.5 * all / (slower + 0.7));
  };
  return 3 * depth(kStepsKept, kStepsKept / 100) / depth(steps, slower_ones);
}

// Healthy seats on noisy machines were late on up to 9% of their steps.
constexpr Duration kMinute = 1min;
constexpr uint32_t kLateOneStepIn = 10;
// One stall would be a tenth of a very quiet guest's steps.
constexpr uint32_t kFewestLateSteps = 20;
constexpr uint32_t kTimesAsOftenAsAPeer = 3;
// A seat that is late so often misses a deadline every 3 s or sooner, on average.
constexpr Duration kRecovered = 10s;
// No two hosts are quite alike. A seat whose peers took over four fifths as long has only been on
// the wrong side of a deadline that they barely met.
constexpr int kAlikeWithinOnePartIn = 5;

}  // namespace

void DeadlineMeter::add_step(Index entry, VirtualTime began, size_t input_bytes) {
  inputs_in_by_ = std::max(inputs_in_by_, began + time_for_inputs(input_bytes));
  open_.push_back({entry, began, inputs_in_by_ - began});
}

void DeadlineMeter::on_progress(Slot slot, Index executed, VirtualTime reached, VirtualTime now) {
  const auto is_complete = [&](const Step& step) {
    return step.entry <= executed || step.began + head_of_step(timing_) <= reached;
  };
  const auto beyond = std::ranges::partition_point(open_, is_complete);
  for (auto step = std::reverse_iterator(beyond); step != open_.rend(); ++step) {
    if (step->completed[slot]) return;
    step->completed[slot] = true;
    step->took[slot] = step->age_at(now);
  }
}

void DeadlineMeter::count(Slots seats, Duration deadline, VirtualTime now) {
  for (; !open_.empty(); open_.pop_front()) {
    const Step& step = open_.front();
    if ((step.completed & seats) != seats && now - step.began < kMaxGap) return;
    count(step, seats, deadline, now);
  }
}

void DeadlineMeter::count(const Step& step, Slots seats, Duration deadline, VirtualTime now) {
  if (seats.count() < kSeats) return;
  PerSlot<Duration> took;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    took[slot] = step.completed[slot] ? step.took[slot] : step.age_at(now);
    if (!seats[slot]) took[slot] = Duration::max();
  }
  PerSlot<Duration> in_order = took;
  std::ranges::sort(in_order);
  const Duration second = in_order[1];
  const Duration third = in_order[2];
  ++steps_;
  as_it_was_.add(step.began, second);
  const Duration late_by = second - timing_.deadline;
  ++by_rung_[rung_of_at_least(timing_, late_by)];

  if (step.postponed == 0ns) recent_.push_back({now, second});
  if (recent_.size() > kStepsKept) recent_.pop_front();
  if (now - minute_began_ >= kMinute) end_minute(now);
  ++steps_in_minute_;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!seats[slot]) continue;
    seats_[slot].without.add(step.began, took[slot] <= second ? third : second);
    // If the step is late, it is more likely the guest, the gateway or the deadline than a host.
    const bool trails = took[slot] - second > took[slot] / kAlikeWithinOnePartIn;
    if (took[slot] > deadline && second <= deadline && trails) ++seats_[slot].late_steps;
    if (took[slot] > timing_.deadline && trails) seats_[slot].trailed_at = now;
  }
}

void DeadlineMeter::end_minute(VirtualTime now) {
  const uint32_t steps = std::exchange(steps_in_minute_, 0);
  PerSlot<uint32_t> late_steps;
  std::ranges::transform(seats_, late_steps.begin(), &Seat::late_steps);
  std::ranges::sort(late_steps, std::greater());
  const uint32_t fewest = std::max(kFewestLateSteps, kTimesAsOftenAsAPeer * late_steps[1]);
  for (Seat& seat : seats_) {
    const uint32_t late = std::exchange(seat.late_steps, 0);
    seat.was_late = late >= fewest && late * kLateOneStepIn > steps;
  }
  minute_began_ = now;
}

Duration DeadlineMeter::deadline_needed(VirtualTime now) const {
  std::vector<Duration> times;
  for (const SecondCopy& copy : recent_) {
    if (now - copy.counted_at < kStepsCountFor) times.push_back(copy.took);
  }
  if (times.size() < kFewestSteps) return 0ns;
  const auto median = times.begin() + std::ssize(times) / 2;
  const auto p99 = times.begin() + std::ssize(times) * 99 / 100;
  std::nth_element(times.begin(), p99, times.end());
  std::nth_element(times.begin(), median, p99);
  const double reach = reach_of_tail(std::ssize(times), times.end() - p99 - 1);
  return *median + std::chrono::round<Duration>(reach * (*p99 - *median));
}

Rung DeadlineMeter::take_rung_needed() {
  uint64_t may_miss = std::accumulate(by_rung_.begin(), by_rung_.end(), uint64_t{0}) / 20;
  Rung rung = top_rung(timing_);
  for (; rung > 0 && by_rung_[rung] <= may_miss; --rung) may_miss -= by_rung_[rung];
  std::ranges::fill(by_rung_, 0);
  return rung;
}

bool DeadlineMeter::is_late(Slot slot, VirtualTime now) const {
  const Seat& seat = seats_[slot];
  return seat.was_late && now - minute_began_ < 2 * kMinute && now - seat.trailed_at < kRecovered;
}

// One stall is one slip, as it is at a ReleaseGate: the steps that began during it are part of it.
void DeadlineMeter::Trial::add(VirtualTime began, Duration took) {
  for (size_t at = 0; at < kTrialDeadlines.size() && took > kTrialDeadlines[at]; ++at) {
    if (began < slipping_until[at]) continue;
    ++slips[at];
    slipping_until[at] = began + took;
  }
}

}  // namespace tercet::protocol
