#include "protocol/meters/deadline_meter.h"

#include <algorithm>
#include <cmath>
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
constexpr Duration kOverrunCountsFor = 10s;
// Five times what 5,000 requests a second of 500 bytes put into a step.
constexpr size_t kLargeEntry = 128 << 10;

}  // namespace

void DeadlineMeter::add_step(Index entry, VirtualTime began, size_t input_bytes) {
  inputs_in_by_ = std::max(inputs_in_by_, began + time_for_inputs(input_bytes));
  open_.push_back({entry, began, inputs_in_by_ - began,
                   input_bytes >= kLargeEntry ? Load::kLargeEntry : Load::kLight});
}

void DeadlineMeter::on_progress(Slot slot, Index executed, VirtualTime reached, VirtualTime now) {
  const auto is_complete = [&](const Step& step) {
    return step.entry <= executed || step.began + head_of_step(timing_) <= reached;
  };
  const auto beyond = std::ranges::partition_point(open_, is_complete);
  for (auto step = std::reverse_iterator(beyond); step != open_.rend(); ++step) {
    if (step->completed[slot]) return;
    // The quickest seat's word counts, since no stall or neighbour has held that one up. A slower
    // seat may still be at the work of the step before.
    const std::optional<VirtualTime>& strained_at = seats_[slot].strained_at;
    if (step->completed.none() && strained_at && *strained_at >= step->began - timing_.tick) {
      step->load = Load::kComputation;
    }
    step->completed[slot] = true;
    step->took[slot] = step->age_at(now);
  }
}

std::optional<DeadlineMeter::Straggle> DeadlineMeter::on_late_step(Slots seats, VirtualTime now) {
  const auto late = std::ranges::find_if(
      open_, [&](const Step& step) { return (step.completed & seats).count() < 2; });
  if (late == open_.end()) return std::nullopt;
  // A seat that has yet to complete an earlier step is late for that one's load.
  Load load = late->load;
  for (auto step = open_.begin(); step != late; ++step) {
    if ((step->completed & seats) != seats) load = std::max(load, step->load);
  }
  if (load == Load::kLight) return std::nullopt;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (!seats[slot] || !late->completed[slot]) continue;
    if (const auto blame = stragglers_.on_loaded_slip(slot, now)) return Straggle{load, *blame};
  }
  return std::nullopt;
}

void DeadlineMeter::count(Slots seats, Duration deadline, VirtualTime now) {
  for (; !open_.empty(); open_.pop_front()) {
    const Step& step = open_.front();
    if ((step.completed & seats) != seats && now - step.began < kMaxGap) return;
    count(step, seats, deadline, now);
  }
}

void DeadlineMeter::count(const Step& step, Slots seats, Duration deadline, VirtualTime now) {
  static_assert(kSeats == 3);
  if (seats.count() != kSeats) return;
  std::array<std::pair<Duration, Slot>, kSeats> arrivals;
  for (Slot slot = 0, found = 0; slot < kSlots; ++slot) {
    if (!seats[slot]) continue;
    arrivals[found++] = {step.completed[slot] ? step.took[slot] : step.age_at(now), slot};
  }
  std::ranges::sort(arrivals);
  const auto& [first, second, third] = arrivals;
  ++steps_;
  as_it_was_.add(step.began, second.first);
  seats_[first.second].without.add(step.began, third.first);
  seats_[second.second].without.add(step.began, third.first);
  seats_[third.second].without.add(step.began, second.first);

  if (step.postponed == 0ns) recent_.push_back({now, second.first});
  if (recent_.size() > kStepsKept) recent_.pop_front();
  if (now - minute_began_ >= kMinute) end_minute(now);
  ++steps_in_minute_;
  // If two are late, it is more likely the guest, the gateway or the deadline than their hosts.
  if (third.first > deadline && second.first <= deadline) ++seats_[third.second].late_steps;
  // A seat that works off a stall trails in step after step, each time by less. That is one race
  // lost and not many, or whichever seat had last stalled would nearly always trail.
  Slots racing = seats & step.completed;
  for (const auto& [took, slot] : arrivals) {
    Seat& seat = seats_[slot];
    const bool was_busy = std::exchange(seat.busy_until, step.began + took) > step.began;
    const Duration before = std::exchange(seat.last_took, took);
    if (was_busy && took < before) racing.reset(slot);
  }
  if (step.load != Load::kLight) stragglers_.on_loaded_step(racing, step.took, deadline);
}

void DeadlineMeter::end_minute(VirtualTime now) {
  const uint32_t steps = std::exchange(steps_in_minute_, 0);
  for (Seat& seat : seats_) {
    const uint32_t late = std::exchange(seat.late_steps, 0);
    seat.was_late = late >= kFewestLateSteps && late * kLateOneStepIn > steps;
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

bool DeadlineMeter::is_late(Slot slot, VirtualTime now) const {
  const Seat& seat = seats_[slot];
  return (seat.was_late && now - minute_began_ < 2 * kMinute) ||
         (seat.overran_at && now - *seat.overran_at < kOverrunCountsFor);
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
