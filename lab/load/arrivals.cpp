#include "lab/load/arrivals.h"

#include <algorithm>
#include <numeric>

namespace tercet::load {
namespace {

constexpr double kBurstSeconds = 0.2;
constexpr double kCalmSeconds = 4.8;
constexpr double kBurstShare = kBurstSeconds / (kBurstSeconds + kCalmSeconds);

}  // namespace

std::vector<double> share_out(double total, size_t count, double skew, double cap) {
  cap = std::max(cap, total / static_cast<double>(count));
  std::vector<double> shares;
  for (size_t rank = 1; rank <= count; ++rank) shares.push_back(std::pow(rank, -skew));
  double weight_left = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) {
    const double weight = share;
    share = std::min(cap, total * weight / weight_left);
    total -= share;
    weight_left -= weight;
  }
  return shares;
}

Arrivals::Arrivals(ArrivalRate pace, RealTime start, uint64_t seed)
    : pace_(pace), random_(seed), start_(start), time_(start) {
  pace_.peak = std::clamp(pace_.peak, pace_.mean, pace_.mean / kBurstShare / 2);
  begin_phase(random_.chance(kBurstShare));
}

void Arrivals::begin_phase(bool bursting) {
  const std::optional<Sale> sale = pace_.sale;
  if (sale && start_ + sale->after <= time_) {
    pace_.sale.reset();
    bursting_ = true;
    rate_ = sale->rate;
    phase_end_ = time_ + sale->length;
    return;
  }
  bursting_ = bursting;
  rate_ = bursting ? pace_.peak : (pace_.mean - kBurstShare * pace_.peak) / (1 - kBurstShare);
  phase_end_ = time_ + random_.wait(1 / (bursting ? kBurstSeconds : kCalmSeconds));
  if (sale) phase_end_ = std::min(phase_end_, start_ + sale->after);
}

RealTime Arrivals::next() {
  while ((time_ += random_.wait(rate_)) > phase_end_) {
    time_ = phase_end_;
    begin_phase(!bursting_);
  }
  return time_;
}

}  // namespace tercet::load
