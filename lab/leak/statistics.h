// What one channel showed during each of the sender's symbols.
//
// Timings within a symbol hang together, so the symbol is the unit of everything here: bits are
// drawn by symbol, the decoder is scored by symbol, and a bootstrap resamples runs of symbols.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::leak {

// Each is drawn by itself, so that where nothing leaks, no timing and no other bit tells of it.
std::vector<bool> draw_bits(size_t count, uint64_t seed, double ones = 0.5);

// What a receiver saw during one symbol, in milliseconds and in the order of asking.
struct Symbol {
  bool bit = false;
  std::vector<float> during;  // While the sender of a 1 interferes,
  std::vector<float> after;   // and in the rest that follows.
};

struct Estimate {
  double value = 0;
  double low = 0;
  double high = 0;

  TERCET_FIELDS(value, low, high)
};

// The Kolmogorov-Smirnov distance between what is seen during 1s and during 0s, with 95% bounds.
Estimate ks_distance(std::span<const Symbol> symbols, uint64_t seed);

// `sorted` must not be empty.
inline float quantile(std::span<const float> sorted, double fraction) {
  return sorted[std::lround(fraction * static_cast<double>(sorted.size() - 1))];
}

// All that was seen during the symbols with this bit, sorted.
std::vector<float> pooled(std::span<const Symbol> symbols, bool bit);

}  // namespace tercet::leak
