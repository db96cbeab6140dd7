// When an open-loop client sends: at random, and whatever became of its earlier requests.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "lab/load/random.h"

namespace tercet::load {

// A flash sale: for a while the traffic comes at another rate.
struct Sale {
  Duration after{};  // From the start of the arrivals.
  Duration length{};
  double rate = 0;
};

// In requests per second. If `peak` is higher than `mean`, the traffic comes in bursts.
struct ArrivalRate {
  double mean = 0;
  double peak = 0;
  std::optional<Sale> sale;

  double highest() const { return std::max(peak, sale ? sale->rate : 0); }
};

// Shares `total` among `count` in proportion to 1/rank^skew. What would take one past `cap` goes to
// the others, unless all are at the cap.
std::vector<double> share_out(double total, size_t count, double skew, double cap);

class Arrivals {
 public:
  Arrivals(ArrivalRate pace, RealTime start, uint64_t seed);

  RealTime next();

 private:
  void begin_phase(bool bursting);

  ArrivalRate pace_;  // Its sale is taken out when that begins.
  Random random_;
  RealTime start_;
  RealTime time_;
  RealTime phase_end_;
  double rate_ = 0;  // In this phase.
  bool bursting_ = false;
};

}  // namespace tercet::load
