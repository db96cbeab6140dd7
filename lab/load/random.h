// The instruments' randomness. It shapes traffic and resamples data; it guards nothing.
#pragma once

#include <cmath>
#include <cstdint>
#include <random>

#include "common/base/time.h"

namespace tercet::load {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  static uint64_t fresh_seed() {
    std::random_device device;
    return uint64_t{device()} << 32 | device();
  }

  uint64_t bits() { return engine_(); }
  uint64_t below(uint64_t bound) { return bits() % bound; }
  // At least 0, and less than 1.
  double fraction() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  // As likely in one octave as in another.
  uint64_t log_uniform(double low, double high) {
    return static_cast<uint64_t>(low * std::pow(high / low, fraction()));
  }
  Duration up_to(Duration longest) { return Duration(below(longest.count())); }
  // The wait for the next event of a Poisson process.
  Duration wait(double per_second) {
    return Duration(static_cast<int64_t>(-std::log1p(-fraction()) * 1e9 / per_second));
  }

  std::mt19937_64& engine() { return engine_; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tercet::load
