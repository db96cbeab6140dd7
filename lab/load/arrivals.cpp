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
    : pace_{pace.mean, std::clamp(pace.peak, pace.mean, pace.mean / kBurstShare / 2)},
      random_(seed),
      time_(start) {
  begin_phase(random_.chance(kBurstShare));
}

void Arrivals::begin_phase(bool bursting) {
  bursting_ = bursting;
  phase_end_ = time_ + random_.wait(1 / (bursting ? kBurstSeconds : kCalmSeconds));
}

RealTime Arrivals::next() {
  const double calm = (pace_.mean - kBurstShare * pace_.peak) / (1 - kBurstShare);
  while ((time_ += random_.wait(bursting_ ? pace_.peak : calm)) > phase_end_) {
    time_ = phase_end_;
    begin_phase(!bursting_);
  }
  return time_;
}

}  // namespace tercet::load
