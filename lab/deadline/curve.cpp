#include "lab/deadline/curve.h"

#include <algorithm>

#include "common/spec/slips.h"

namespace tercet::deadline {
namespace {

using Trials = api::DeadlineTrialsView;

// The rest is for the other kinds of slip, and for a worse hour than the one that was measured.
constexpr double kShareOfBudget = 0.5;

bool is_usable(const GuestSamples& guest) {
  const auto& [name, before, after] = guest;
  const size_t deadlines = after.deadlines_ms.size();
  const auto is_whole = [&](const Trials& trials) {
    return trials.as_it_was.size() == deadlines &&
           std::ranges::all_of(trials.without,
                               [&](const auto& host) { return host.slips.size() == deadlines; });
  };
  return after.epoch == before.epoch && after.steps > before.steps &&
         after.counted_for_ms > before.counted_for_ms && is_whole(before) && is_whole(after);
}

double seconds_of(const GuestSamples& guest) {
  return (guest.after.counted_for_ms - guest.before.counted_for_ms) / 1000;
}

Timing timing_of(const GuestSamples& guest, double deadline_ms) {
  return {.tick = from_milliseconds(guest.after.tick_ms),
          .deadline = from_milliseconds(deadline_ms),
          .slip_refill = from_milliseconds(guest.after.slip_refill_ms)};
}

// A request waits for half of a tick to be sealed, and its reply for a fifth for its place.
double mean_latency_ms(const Trials& guest, double deadline_ms) {
  return guest.tick_ms / 2 + guest.delay_ms + deadline_ms + guest.tick_ms / 5;
}

// A host that got its seat meanwhile counts from zero.
uint64_t slips_without(const Trials::Without& now, const Trials& before, size_t at) {
  const auto then = std::ranges::find(before.without, now.host, &Trials::Without::host);
  const bool continues = then != before.without.end() && then->slips[at] <= now.slips[at];
  return now.slips[at] - (continues ? then->slips[at] : 0);
}

void take_if_worse(SlipRate& worst, const GuestSamples& guest, double deadline_ms, uint64_t slips,
                   const std::string& silent_host = {}) {
  const Timing timing = timing_of(guest, deadline_ms);
  const double rate = slips / seconds_of(guest);
  if (rate * 3600 <= worst.slips_per_hour) return;
  worst = {rate * 3600, leak_at(timing, rate), rate * to_seconds(timing.slip_refill) <= 1,
           guest.guest, silent_host};
}

void add(Curve& curve, const GuestSamples& guest) {
  const auto& [name, before, after] = guest;
  const uint64_t steps = after.steps - before.steps;
  const double budget = 3'600'000 / after.slip_refill_ms;
  if (curve.guests++ == 0 || budget < curve.budget_per_hour) {
    curve.budget_per_hour = budget;
    curve.bound_bits_per_second = leak_at(timing_of(guest, after.deadline_ms), budget / 3600);
  }
  curve.seconds = std::max(curve.seconds, seconds_of(guest));
  curve.steps += steps;
  curve.busiest_share =
      std::max(curve.busiest_share, steps * after.tick_ms / 1000 / seconds_of(guest));

  for (size_t at = 0; at < after.deadlines_ms.size(); ++at) {
    const double deadline = after.deadlines_ms[at];
    const uint64_t slips = after.as_it_was[at] - before.as_it_was[at];
    if (deadline == after.deadline_ms) {
      curve.predicted_slips += slips;
      curve.actual_slips += after.late_steps - before.late_steps;
    }
    auto point = std::ranges::lower_bound(curve.points, deadline, {}, &CurvePoint::deadline_ms);
    if (point == curve.points.end() || point->deadline_ms != deadline) {
      point = curve.points.insert(point, {deadline});
    }
    point->latency_ms = std::max(point->latency_ms, mean_latency_ms(after, deadline));
    take_if_worse(point->as_it_was, guest, deadline, slips);
    for (const Trials::Without& host : after.without) {
      take_if_worse(point->one_host_silent, guest, deadline, slips_without(host, before, at),
                    host.host);
    }
  }
}

}  // namespace

Result<Curve> make_curve(const std::vector<GuestSamples>& samples) {
  Curve curve;
  for (const GuestSamples& guest : samples) {
    if (is_usable(guest)) add(curve, guest);
  }
  curve.guests_left_out = samples.size() - curve.guests;
  if (curve.points.empty()) {
    return fail("no guest did anything meanwhile: send requests, or bring load with --probes");
  }
  // A deadline that every step misses can show few slips, since each one swallows many steps.
  for (auto point = curve.points.rbegin(); point != curve.points.rend(); ++point) {
    if (point->one_host_silent.slips_per_hour > kShareOfBudget * curve.budget_per_hour) break;
    curve.recommended_deadline_ms = point->deadline_ms;
  }
  return curve;
}

}  // namespace tercet::deadline
