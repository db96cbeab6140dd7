#include "lab/leak/features.h"

#include <algorithm>
#include <numeric>

namespace tercet::leak {
namespace {

constexpr size_t kNeighbours = 5;
constexpr size_t kStretches = 8;

float mean(std::span<const float> values) {
  if (values.empty()) return 0;
  return std::reduce(values.begin(), values.end()) / static_cast<float>(values.size());
}

void summarise(std::vector<float> values, std::vector<float>& figures) {
  figures.push_back(static_cast<float>(values.size()));
  // Less than any reading.
  if (values.empty()) values.push_back(-1e6f);
  const size_t half = (values.size() + 1) / 2;
  figures.push_back(mean(std::span(values).first(half)));
  figures.push_back(mean(std::span(values).last(half)));
  // Where readings are dense, it may tell when in the symbol they were slow.
  const size_t stretch = values.size() < 6 * kStretches ? 0 : values.size() / kStretches;
  for (size_t at = 0; at < kStretches; ++at) {
    figures.push_back(mean(std::span(values).subspan(at * stretch, stretch)));
  }
  std::ranges::sort(values);
  for (const double fraction : {0.0, 0.2, 0.5, 0.85, 1.0}) {
    figures.push_back(quantile(values, fraction));
  }
  // Where readings are whole ticks the quantiles do not move, but the means do.
  figures.push_back(mean(values));
  figures.push_back(mean(std::span(values).first(values.size() - values.size() / 10)));
  figures.push_back(quantile(values, 0.9) - quantile(values, 0.1));
}

Feature ranks(const std::vector<float>& column) {
  std::vector<float> sorted = column;
  std::ranges::sort(sorted);
  Feature ranked;
  for (const float value : column) {
    const auto [first, last] = std::ranges::equal_range(sorted, value);
    const auto twice_the_rank = (first - sorted.begin()) + (last - sorted.begin());
    ranked.push_back(static_cast<float>(twice_the_rank) / static_cast<float>(column.size()) - 1);
  }
  return ranked;
}

// Takes out what drifts slowly, such as other load on the machine or a change of deadline.
Feature against_neighbours(const std::vector<float>& column) {
  std::vector<float> result;
  for (size_t at = 0; at < column.size(); ++at) {
    std::vector<float> near(column.begin() + (at - std::min(at, kNeighbours)),
                            column.begin() + std::min(column.size(), at + kNeighbours + 1));
    std::ranges::sort(near);
    // The mean of the middle half.
    const size_t quarter = near.size() / 4;
    result.push_back(column[at] -
                     mean(std::span(near).subspan(quarter, near.size() - 2 * quarter)));
  }
  return ranks(result);
}

Feature shifted(const Feature& feature, ptrdiff_t by) {
  Feature result(feature.size());
  for (ptrdiff_t at = 0; at < std::ssize(feature); ++at) {
    if (at + by >= 0 && at + by < std::ssize(feature)) result[at] = feature[at + by];
  }
  return result;
}

}  // namespace

Features features_of(std::span<const Symbol> symbols) {
  std::vector<std::vector<float>> summaries(symbols.size());
  for (size_t at = 0; at < symbols.size(); ++at) {
    summarise(symbols[at].during, summaries[at]);
    summarise(symbols[at].after, summaries[at]);
  }
  Features features;
  for (size_t figure = 0; figure < summaries.front().size(); ++figure) {
    std::vector<float> column;
    for (const std::vector<float>& summary : summaries) column.push_back(summary[figure]);
    if (std::ranges::min(column) == std::ranges::max(column)) continue;
    const Feature plain = ranks(column);
    const Feature local = against_neighbours(column);
    features.insert(features.end(),
                    {plain, local, shifted(plain, -1), shifted(plain, 1), shifted(local, 1)});
  }
  return features;
}

}  // namespace tercet::leak
