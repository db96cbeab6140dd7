// A cluster's curve of latency against leak, from what its gateways counted between two moments.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/api/status.h"
#include "common/base/result.h"

namespace tercet::deadline {

struct GuestSamples {
  std::string guest;
  api::DeadlineTrialsView before;
  api::DeadlineTrialsView after;
};

// Of the guest that would have slipped most.
struct SlipRate {
  double slips_per_hour = 0;
  double bits_per_second = 0;  // The most that so many could tell, were there no budget.
  bool within_budget = true;
  std::string guest;        // Empty if none would have slipped.
  std::string silent_host;  // The one whose silence would have cost it most.

  TERCET_FIELDS(slips_per_hour, bits_per_second, within_budget, guest, silent_host)
};

struct CurvePoint {
  double deadline_ms = 0;
  double latency_ms = 0;  // Of a quick guest's reply, at the gateway, on average.
  SlipRate as_it_was;
  SlipRate one_host_silent;

  TERCET_FIELDS(deadline_ms, latency_ms, as_it_was, one_host_silent)
};

struct Curve {
  uint32_t guests = 0;
  uint32_t guests_left_out = 0;  // They changed gateway or stopped meanwhile, or did nothing.
  double seconds = 0;
  uint64_t steps = 0;
  double busiest_share = 0;          // Of its ticks, those on which the busiest guest had a step.
  double budget_per_hour = 0;        // The smallest of the guests'.
  double bound_bits_per_second = 0;  // What that budget holds the leak to.
  // Of all guests together at their own deadlines: what was predicted so, and what they really had.
  uint64_t predicted_slips = 0;
  uint64_t actual_slips = 0;
  std::vector<CurvePoint> points;
  // The shortest deadline from which on no guest would spend over half of its budget, even with
  // one host silent.
  std::optional<double> recommended_deadline_ms;

  TERCET_FIELDS(guests, guests_left_out, seconds, steps, busiest_share, budget_per_hour,
                bound_bits_per_second, predicted_slips, actual_slips, points,
                recommended_deadline_ms)
};

Result<Curve> make_curve(const std::vector<GuestSamples>& samples);

}  // namespace tercet::deadline
