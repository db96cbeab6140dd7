// How much one channel tells of the sender's bits.
//
// Timings within a symbol hang together, so the symbol is the unit of everything here: bits are
// drawn by symbol, the bootstrap resamples whole symbols, and the decoder is scored by symbol.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::leak {

// Each round of this many symbols has as many 1s as 0s, so whatever drifts more slowly than a
// round, such as other load on the machine, falls on both alike.
constexpr size_t kRound = 10;

// Whole rounds of random bits, at least `count` of them.
std::vector<bool> draw_bits(size_t count, uint64_t seed);

// What a receiver saw during one symbol, in milliseconds.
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

struct Score {
  uint64_t guesses = 0;
  uint64_t right = 0;

  // `high` is a 95% bound. `low` is a 99.9% one, since a run tests a hundred channels.
  Estimate accuracy() const;
};

// Trains on the symbols so far and guesses the next few, over and over. No guess has seen its own
// bit or a later one, so with no leak the guesses are tosses of a fair coin.
Score decode(std::span<const Symbol> symbols);

// The capacity of a binary symmetric channel that is this accurate.
double bits_per_symbol(double accuracy);

// `sorted` must not be empty.
inline float quantile(std::span<const float> sorted, double fraction) {
  return sorted[std::lround(fraction * static_cast<double>(sorted.size() - 1))];
}

// All that was seen during the symbols with this bit, sorted.
std::vector<float> pooled(std::span<const Symbol> symbols, bool bit);

}  // namespace tercet::leak
