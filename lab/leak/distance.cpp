#include <algorithm>
#include <array>
#include <numeric>

#include "lab/leak/statistics.h"
#include "lab/load/random.h"

namespace tercet::leak {
namespace {

constexpr size_t kGrid = 256;
constexpr size_t kDistanceResamples = 400;
constexpr size_t kDistanceRuns = 50;  // Of consecutive symbols, which are resampled whole.

// How many values are at most each point of a grid. The last point is above them all.
using Counts = std::array<float, kGrid + 1>;

double exact_distance(const std::vector<float>& first, const std::vector<float>& second) {
  double widest = 0;
  for (auto one = first.begin(), other = second.begin();
       one < first.end() && other < second.end();) {
    const float value = std::min(*one, *other);
    while (one < first.end() && *one == value) ++one;
    while (other < second.end() && *other == value) ++other;
    const double gap =
        static_cast<double>(one - first.begin()) / static_cast<double>(first.size()) -
        static_cast<double>(other - second.begin()) / static_cast<double>(second.size());
    widest = std::max(widest, std::abs(gap));
  }
  return widest;
}

using CountsByBit = std::array<Counts, 2>;

std::vector<CountsByBit> count_runs(std::span<const Symbol> symbols,
                                    const std::vector<float>& grid) {
  std::vector<CountsByBit> runs(std::min(kDistanceRuns, symbols.size()));
  for (size_t at = 0; at < symbols.size(); ++at) {
    Counts& counts = runs[at * runs.size() / symbols.size()][symbols[at].bit];
    for (const float value : symbols[at].during) {
      ++counts[std::ranges::lower_bound(grid, value) - grid.begin()];
    }
  }
  for (CountsByBit& run : runs) {
    for (Counts& counts : run) std::partial_sum(counts.begin(), counts.end(), counts.begin());
  }
  return runs;
}

// The distribution function of the 1s less that of the 0s, over all the runs or over as many drawn
// with replacement.
Counts difference(const std::vector<CountsByBit>& runs, load::Random* resample) {
  CountsByBit sums{};
  for (size_t at = 0; at < runs.size(); ++at) {
    const CountsByBit& run = runs[resample ? resample->below(runs.size()) : at];
    for (const bool bit : {false, true}) {
      std::ranges::transform(sums[bit], run[bit], sums[bit].begin(), std::plus());
    }
  }
  Counts gaps;
  std::ranges::transform(sums[1], sums[0], gaps.begin(), [&](float noisy, float quiet) {
    return noisy / std::max(sums[1][kGrid], 1.0f) - quiet / std::max(sums[0][kGrid], 1.0f);
  });
  return gaps;
}

}  // namespace

std::vector<bool> draw_bits(size_t count, uint64_t seed, double ones) {
  load::Random random(seed);
  std::vector<bool> bits;
  while (bits.size() < count) bits.push_back(random.chance(ones));
  return bits;
}

std::vector<float> pooled(std::span<const Symbol> symbols, bool bit) {
  std::vector<float> values;
  for (const Symbol& symbol : symbols) {
    if (symbol.bit == bit) values.insert(values.end(), symbol.during.begin(), symbol.during.end());
  }
  std::ranges::sort(values);
  return values;
}

// The distance itself is never below zero, so resampling it gives bounds that are too high. The
// bounds come instead from a band that holds the whole difference of the two functions.
Estimate ks_distance(std::span<const Symbol> symbols, uint64_t seed) {
  const std::vector<float> quiet = pooled(symbols, false);
  const std::vector<float> noisy = pooled(symbols, true);
  if (quiet.empty() || noisy.empty()) return {quiet.empty() == noisy.empty() ? 0.0 : 1.0, 0, 1};

  std::vector<float> both;
  std::ranges::merge(quiet, noisy, std::back_inserter(both));
  std::vector<float> grid;
  for (size_t at = 0; at < kGrid; ++at) grid.push_back(quantile(both, (at + 0.5) / kGrid));
  const std::vector<CountsByBit> runs = count_runs(symbols, grid);

  const Counts seen = difference(runs, nullptr);
  load::Random random(seed);
  std::vector<float> errors(kDistanceResamples);
  for (float& error : errors) {
    const Counts again = difference(runs, &random);
    for (size_t at = 0; at < kGrid; ++at) error = std::max(error, std::abs(again[at] - seen[at]));
  }
  std::ranges::sort(errors);
  const double band = quantile(errors, 0.95);
  const double distance = exact_distance(quiet, noisy);
  return {distance, std::max(0.0, distance - band), std::min(1.0, distance + band)};
}

}  // namespace tercet::leak
