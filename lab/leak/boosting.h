// Gradient-boosted decision trees for the logistic loss, on histograms (Friedman 2001, with the
// second-order steps of Chen and Guestrin 2016).
#pragma once

#include <cmath>

#include "lab/leak/features.h"

namespace tercet::leak {

inline float logistic(float log_odds) { return 1 / (1 + std::exp(-log_odds)); }

class Boosting {
 public:
  explicit Boosting(const Features& features);

  // Fits the bits of the symbols in `training`, and improves every symbol's `log_odds` by the fit.
  void refine(std::span<const uint32_t> training, const std::vector<bool>& bits,
              std::vector<float>& log_odds) const;

 private:
  struct Slope;
  struct Cut;

  Cut best_cut(std::span<const uint32_t> training, const std::vector<Slope>& slopes, Slope total,
               size_t tree) const;
  void grow(std::span<uint32_t> training, std::span<uint32_t> all, const std::vector<Slope>& slopes,
            size_t tree, int depth, std::vector<float>& log_odds) const;

  std::vector<std::vector<uint8_t>> bins_;  // For each feature, for each symbol.
};

}  // namespace tercet::leak
