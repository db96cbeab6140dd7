#include "lab/leak/decoder.h"

#include <algorithm>

#include "lab/leak/boosting.h"

namespace tercet::leak {
namespace {

constexpr size_t kFolds = 4;
constexpr size_t kDealtTogether = 5;
constexpr size_t kEarlierBits = 2;

constexpr int kSweeps = 2;
constexpr float kRidge = 4;
constexpr float kLeastZScore = 2;

size_t fold_of(size_t symbol) { return symbol / kDealtTogether % kFolds; }

Feature earlier_bit(const std::vector<bool>& bits, size_t back, double ones) {
  Feature feature(bits.size());
  for (size_t at = back; at < bits.size(); ++at) {
    feature[at] = static_cast<float>(bits[at - back] - ones);
  }
  return feature;
}

// A lasso, by coordinate descent. There is no intercept, since the chance of a 1 is known.
void regress(const Features& features, std::span<const uint32_t> training,
             const std::vector<bool>& bits, std::vector<float>& log_odds) {
  std::vector<float> weights(features.size());
  std::vector<float> chances(bits.size());
  const auto renew_chances = [&] {
    for (const uint32_t at : training) chances[at] = logistic(log_odds[at]);
  };
  renew_chances();
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (size_t index = 0; index < features.size(); ++index) {
      const Feature& feature = features[index];
      float gradient = kRidge * weights[index];
      float curvature = kRidge;
      for (const uint32_t at : training) {
        gradient += (chances[at] - bits[at]) * feature[at];
        curvature += chances[at] * (1 - chances[at]) * feature[at] * feature[at];
      }
      const float wanted = weights[index] - gradient / curvature;
      const float shrunk = std::max(0.0f, std::abs(wanted) - kLeastZScore / std::sqrt(curvature));
      // Short steps share the weight among features that tell the same, which averages their noise.
      const float change = (std::copysign(shrunk, wanted) - weights[index]) / 3;
      if (change == 0) continue;
      weights[index] += change;
      for (size_t at = 0; at < bits.size(); ++at) log_odds[at] += change * feature[at];
      renew_chances();
    }
  }
}

}  // namespace

std::vector<Guess> decode(Features features, const std::vector<bool>& bits, double ones) {
  for (size_t back = 1; back <= kEarlierBits; ++back) {
    features.push_back(earlier_bit(bits, back, ones));
  }
  const Boosting boosting(features);
  const auto prior = static_cast<float>(std::log(ones / (1 - ones)));

  std::vector<Guess> guesses;
  for (size_t fold = 1; fold < kFolds; ++fold) {
    std::vector<uint32_t> training;
    for (uint32_t at = 0; at < bits.size(); ++at) {
      if (fold_of(at) < fold) training.push_back(at);
    }
    std::vector<float> log_odds(bits.size(), prior);
    regress(features, training, bits, log_odds);
    boosting.refine(training, bits, log_odds);
    for (uint32_t at = 0; at < bits.size(); ++at) {
      if (fold_of(at) == fold) guesses.push_back({at, bits[at], log_odds[at] - prior});
    }
  }
  std::ranges::sort(guesses, {}, &Guess::symbol);
  return guesses;
}

}  // namespace tercet::leak
