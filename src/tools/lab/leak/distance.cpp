#include <algorithm>
#include <array>

#include "tools/lab/leak/statistics.h"
#include "tools/lab/load/random.h"

namespace tercet::leak {
namespace {

constexpr size_t kGrid = 256;
constexpr size_t kResamples = 400;
constexpr size_t kEach = kRound / 2;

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

Counts count_on(const std::vector<float>& grid, const std::vector<float>& values) {
  Counts counts{};
  for (const float value : values) ++counts[std::ranges::lower_bound(grid, value) - grid.begin()];
  for (size_t at = 1; at <= kGrid; ++at) counts[at] += counts[at - 1];
  return counts;
}

// The distribution function of the symbols of one bit, or of as many drawn with replacement from
// each round.
Counts distribution(const std::vector<Counts>& blocks, load::Random* resample) {
  Counts sum{};
  for (size_t at = 0; at < blocks.size(); ++at) {
    const size_t round = at - at % kEach;
    const Counts& block = blocks[resample ? round + resample->below(kEach) : at];
    std::ranges::transform(sum, block, sum.begin(), std::plus());
  }
  const float total = std::max(sum[kGrid], 1.0f);
  for (float& count : sum) count /= total;
  return sum;
}

}  // namespace

std::vector<bool> draw_bits(size_t count, uint64_t seed) {
  load::Random random(seed);
  std::array<bool, kRound> round{};
  std::fill_n(round.begin(), kEach, true);
  std::vector<bool> bits;
  while (bits.size() < count) {
    std::ranges::shuffle(round, random.engine());
    bits.insert(bits.end(), round.begin(), round.end());
  }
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
  std::array<std::vector<Counts>, 2> blocks;
  for (const Symbol& symbol : symbols) blocks[symbol.bit].push_back(count_on(grid, symbol.during));

  const std::array seen{distribution(blocks[0], nullptr), distribution(blocks[1], nullptr)};
  load::Random random(seed);
  std::vector<float> errors(kResamples);
  for (float& error : errors) {
    const std::array again{distribution(blocks[0], &random), distribution(blocks[1], &random)};
    for (size_t at = 0; at < kGrid; ++at) {
      error = std::max(error, std::abs(again[1][at] - again[0][at] - (seen[1][at] - seen[0][at])));
    }
  }
  std::ranges::sort(errors);
  // Drawing n of n shows only (n - 1) / n of the variance.
  const double band = quantile(errors, 0.95) * std::sqrt(kEach / (kEach - 1.0));
  const double distance = exact_distance(quiet, noisy);
  return {distance, std::max(0.0, distance - band), std::min(1.0, distance + band)};
}

}  // namespace tercet::leak
