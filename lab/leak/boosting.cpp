#include "lab/leak/boosting.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace tercet::leak {
namespace {

constexpr size_t kTrees = 210;
constexpr int kDepth = 4;
constexpr size_t kFeatureStride = 2;  // Each tree sees one feature in this many.
constexpr float kLearningRate = 0.07f;
constexpr float kLeafRidge = 1;
constexpr float kLeastGain = 6;  // About a chi-squared statistic.
constexpr size_t kBins = 200;

// The bins narrow towards both ends, since one slip among thousands of symbols must not be lost.
uint8_t bin_of(float rank) {
  const float stretched = 10 * std::log((1 + rank) / (1 - rank)) + kBins / 2.0f;
  return static_cast<uint8_t>(std::clamp(stretched, 0.0f, kBins - 1.0f));
}

}  // namespace

// The loss's first and second derivatives.
struct Boosting::Slope {
  float gradient = 0;
  float curvature = 0;

  void operator+=(Slope other) {
    gradient += other.gradient;
    curvature += other.curvature;
  }
  Slope operator-(Slope other) const {
    return {gradient - other.gradient, curvature - other.curvature};
  }
  float step() const { return -gradient / (curvature + kLeafRidge); }
  float gain() const { return -gradient * step(); }
};

struct Boosting::Cut {
  float gain = 0;
  size_t feature = 0;
  size_t last_bin = 0;  // Of the lower side.
};

Boosting::Boosting(const Features& features) {
  for (const Feature& feature : features) {
    std::ranges::transform(feature, std::back_inserter(bins_.emplace_back()), bin_of);
  }
}

void Boosting::refine(std::span<const uint32_t> training, const std::vector<bool>& bits,
                      std::vector<float>& log_odds) const {
  std::vector<Slope> slopes(bits.size());
  std::vector<uint32_t> all(bits.size());
  for (size_t tree = 0; tree < kTrees; ++tree) {
    for (const uint32_t at : training) {
      const float chance = logistic(log_odds[at]);
      slopes[at] = {chance - bits[at], chance * (1 - chance)};
    }
    std::vector<uint32_t> fitted(training.begin(), training.end());
    std::iota(all.begin(), all.end(), 0);
    grow(fitted, all, slopes, tree, kDepth, log_odds);
  }
}

Boosting::Cut Boosting::best_cut(std::span<const uint32_t> training,
                                 const std::vector<Slope>& slopes, Slope total, size_t tree) const {
  Cut best;
  for (size_t feature = tree % kFeatureStride; feature < bins_.size(); feature += kFeatureStride) {
    std::array<Slope, kBins> histogram{};
    for (const uint32_t at : training) histogram[bins_[feature][at]] += slopes[at];
    Slope lower;
    for (size_t bin = 0; bin + 1 < kBins; ++bin) {
      lower += histogram[bin];
      const float gain = lower.gain() + (total - lower).gain() - total.gain();
      if (gain > best.gain) best = {gain, feature, bin};
    }
  }
  return best;
}

// No tree is kept: each leaf is applied at once to the symbols of `all` that reach it.
void Boosting::grow(std::span<uint32_t> training, std::span<uint32_t> all,
                    const std::vector<Slope>& slopes, size_t tree, int depth,
                    std::vector<float>& log_odds) const {
  Slope total;
  for (const uint32_t at : training) total += slopes[at];
  const Cut cut = depth > 0 ? best_cut(training, slopes, total, tree) : Cut{};
  if (cut.gain < kLeastGain) {
    if (depth == kDepth) return;
    for (const uint32_t at : all) log_odds[at] += kLearningRate * total.step();
    return;
  }
  const auto divide = [&](std::span<uint32_t> symbols) -> size_t {
    const auto is_lower = [&](uint32_t at) { return bins_[cut.feature][at] <= cut.last_bin; };
    return std::ranges::stable_partition(symbols, is_lower).begin() - symbols.begin();
  };
  const size_t fitted = divide(training);
  const size_t reached = divide(all);
  grow(training.first(fitted), all.first(reached), slopes, tree, depth - 1, log_odds);
  grow(training.subspan(fitted), all.subspan(reached), slopes, tree, depth - 1, log_odds);
}

}  // namespace tercet::leak
