// Finds how heavy a burst of work must be to go over a threshold a given share of the time, from
// nothing but whether each burst did. It is stochastic approximation, on a logarithmic scale.
#pragma once

#include <algorithm>
#include <cmath>

namespace tercet::leak {

class Steering {
 public:
  Steering(double least, double most, double overruns)
      : least_(least), most_(most), overruns_(overruns), amount_(least) {}

  double amount() const { return amount_; }

  void observe(bool overran) {
    // One overrun may be a machine's hiccup. Two in a row end the search.
    if (overran && calm_ == 0) searching_ = false;
    calm_ = overran ? 0 : calm_ + 1;
    amount_ =
        std::clamp(amount_ * std::exp(overran ? -kStep * (1 - overruns_) : rise()), least_, most_);
  }

 private:
  static constexpr double kStep = 0.04;
  static constexpr double kSearchStep = 0.06;

  // After three times the calm that it expects, the threshold must have moved away.
  double rise() const {
    if (searching_) return kSearchStep;
    const double overdue = std::max(1.0, calm_ * overruns_ / 3);
    return std::min(kSearchStep, kStep * overruns_ * std::pow(overdue, 4));
  }

  const double least_;
  const double most_;
  const double overruns_;
  double amount_;
  double calm_ = 1;  // Bursts since the last overrun.
  bool searching_ = true;
};

}  // namespace tercet::leak
