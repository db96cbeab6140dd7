// The receiver's decoder: logistic regression on the ranks of each symbol's summary figures.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "tools/lab/leak/statistics.h"

namespace tercet::leak {
namespace {

using Column = std::vector<float>;  // One feature, for each symbol.
using Row = std::vector<float>;     // Each feature, for one symbol.

constexpr size_t kNeighbours = 5;
constexpr size_t kRetrainings = 20;
constexpr int kSteps = 150;
constexpr float kStepSize = 0.3f;
constexpr float kRidge = 0.01f;
constexpr float kLasso = 0.01f;

void summarise(std::vector<float> values, Row& row) {
  row.push_back(static_cast<float>(values.size()));
  if (values.empty()) values.push_back(0);
  std::ranges::sort(values);
  for (const double fraction : {0.0, 0.05, 0.25, 0.5, 0.75, 0.9, 0.97, 1.0}) {
    row.push_back(quantile(values, fraction));
  }
  // Where readings are whole ticks the quantiles do not move, but the means do.
  for (const size_t kept : {values.size(), values.size() - values.size() / 10}) {
    row.push_back(std::reduce(values.begin(), values.begin() + kept) / static_cast<float>(kept));
  }
  row.push_back(quantile(values, 0.9) - quantile(values, 0.1));
}

// From -1 to 1, so that a few huge stalls do not drown a small shift.
Column ranks(const Column& column) {
  Column sorted = column;
  std::ranges::sort(sorted);
  Column ranked;
  for (const float value : column) {
    const auto [first, last] = std::ranges::equal_range(sorted, value);
    const auto twice_the_rank = (first - sorted.begin()) + (last - sorted.begin());
    ranked.push_back(static_cast<float>(twice_the_rank) / static_cast<float>(column.size()) - 1);
  }
  return ranked;
}

// Takes out what drifts slowly, such as other load on the machine.
Column against_neighbours(const Column& column) {
  Column result;
  for (size_t at = 0; at < column.size(); ++at) {
    const auto first = column.begin() + (at - std::min(at, kNeighbours));
    const auto last = column.begin() + std::min(column.size(), at + kNeighbours + 1);
    result.push_back(column[at] - std::reduce(first, last) / static_cast<float>(last - first));
  }
  return result;
}

// No bit is looked at here, so using later symbols' timings gives nothing away.
std::vector<Row> features_of(std::span<const Symbol> symbols) {
  std::vector<Row> summaries(symbols.size());
  for (size_t at = 0; at < symbols.size(); ++at) {
    summarise(symbols[at].during, summaries[at]);
    summarise(symbols[at].after, summaries[at]);
  }
  std::vector<Row> rows(symbols.size());
  for (size_t feature = 0; feature < summaries.front().size(); ++feature) {
    Column column;
    for (const Row& summary : summaries) column.push_back(summary[feature]);
    column = ranks(column);
    for (const Column& form : {column, ranks(against_neighbours(column))}) {
      for (size_t at = 0; at < rows.size(); ++at) rows[at].push_back(form[at]);
    }
  }
  return rows;
}

float leaning(const Row& weights, const Row& row) {
  return std::transform_reduce(weights.begin(), weights.end(), row.begin(), 0.0f);
}

// There is no intercept: the bits are balanced, and one would only learn which are left.
void train(Row& weights, std::span<const Row> rows, std::span<const Symbol> symbols) {
  for (int step = 0; step < kSteps; ++step) {
    Row slope(weights.size());
    for (size_t at = 0; at < rows.size(); ++at) {
      const float error = 1 / (1 + std::exp(-leaning(weights, rows[at]))) - symbols[at].bit;
      for (size_t feature = 0; feature < slope.size(); ++feature) {
        slope[feature] += error * rows[at][feature] / static_cast<float>(rows.size());
      }
    }
    for (size_t feature = 0; feature < slope.size(); ++feature) {
      const float moved =
          weights[feature] - kStepSize * (slope[feature] + kRidge * weights[feature]);
      weights[feature] = std::copysign(std::max(0.0f, std::abs(moved) - kStepSize * kLasso), moved);
    }
  }
}

// Wilson's bound, `z` standard deviations from the share seen.
double bound(double share, double count, double z) {
  const double spread = std::sqrt(share * (1 - share) / count + z * z / (4 * count * count));
  return (share + z * z / (2 * count) + z * spread) / (1 + z * z / count);
}

}  // namespace

Score decode(std::span<const Symbol> symbols) {
  Score score;
  if (symbols.size() <= kRound) return score;
  const std::vector<Row> rows = features_of(symbols);
  const size_t rounds = symbols.size() / kRound;
  const size_t first = std::max<size_t>(1, rounds / 4) * kRound;
  const size_t stride = std::max<size_t>(1, rounds / kRetrainings) * kRound;
  Row weights(rows.front().size());
  for (size_t at = first; at < symbols.size(); ++at) {
    if ((at - first) % stride == 0) train(weights, std::span(rows).first(at), symbols);
    ++score.guesses;
    score.right += (leaning(weights, rows[at]) > 0) == symbols[at].bit;
  }
  return score;
}

Estimate Score::accuracy() const {
  if (guesses == 0) return {0.5, 0, 1};
  const double share = static_cast<double>(right) / static_cast<double>(guesses);
  // The last bit of a round follows from the others, so a round is worth one toss fewer.
  const double count = static_cast<double>(guesses) * (kRound - 1) / kRound;
  return {share, bound(share, count, -3.09), bound(share, count, 1.645)};
}

double bits_per_symbol(double accuracy) {
  if (accuracy <= 0.5) return 0;
  if (accuracy >= 1) return 1;
  return 1 + accuracy * std::log2(accuracy) + (1 - accuracy) * std::log2(1 - accuracy);
}

}  // namespace tercet::leak
