#include "lab/leak/information.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "lab/load/random.h"

namespace tercet::leak {
namespace {

constexpr double kZHigh = 1.645;
constexpr double kZLow = 3.09;
constexpr size_t kRuns = 24;
constexpr size_t kResamples = 400;

// The highest evidence of each grade but the last. They are fixed, and not quantiles, so that a few
// sure guesses have a grade to themselves.
constexpr std::array kGradeTops = {-2.0f, -0.7f, 0.0f, 0.7f, 2.0f, 4.0f};
constexpr size_t kGrades = kGradeTops.size() + 1;
constexpr size_t kFirstGradeOfOne = 3;
// The 99.9th percentile of chi-squared, for each number of degrees of freedom.
constexpr std::array<double, kGrades> kChiSquared = {0, 10.83, 13.82, 16.27, 18.47, 20.52, 22.46};

// How often each bit got each grade.
struct GradeCounts {
  std::array<std::array<double, kGrades>, 2> counts{};

  explicit GradeCounts(std::span<const Guess> guesses = {}) {
    for (const Guess& guess : guesses) {
      ++counts[guess.bit]
              [std::ranges::lower_bound(kGradeTops, guess.evidence) - kGradeTops.begin()];
    }
  }

  void operator+=(const GradeCounts& other) {
    for (const bool bit : {false, true}) {
      std::ranges::transform(counts[bit], other.counts[bit], counts[bit].begin(), std::plus());
    }
  }

  double sent(bool bit, size_t from_grade = 0) const {
    return std::reduce(counts[bit].begin() + from_grade, counts[bit].end());
  }
  double graded(size_t grade) const { return counts[0][grade] + counts[1][grade]; }
  double total() const { return sent(false) + sent(true); }

  size_t degrees_of_freedom() const {
    size_t used = 0;
    for (size_t grade = 0; grade < kGrades; ++grade) used += graded(grade) > 0;
    return std::max<size_t>(used, 1) - 1;
  }

  double accuracy() const {
    if (sent(false) == 0 || sent(true) == 0) return 0.5;
    const auto guessed_one = [&](bool bit) { return sent(bit, kFirstGradeOfOne) / sent(bit); };
    return (1 + guessed_one(true) - guessed_one(false)) / 2;
  }

  // The root of the G statistic, which is twice the information of all the guesses, in nats. It is
  // the length of a normal vector: the true signal, plus noise of deviation 1 in each direction.
  double signal() const {
    double statistic = 0;
    for (const bool bit : {false, true}) {
      for (size_t grade = 0; grade < kGrades; ++grade) {
        const double count = counts[bit][grade];
        if (count > 0)
          statistic += 2 * count * std::log(count * total() / sent(bit) / graded(grade));
      }
    }
    return std::sqrt(std::max(0.0, statistic));
  }
};

// The standard deviation of a figure, when runs of guesses are drawn with replacement.
double scatter(std::span<const Guess> guesses, double (GradeCounts::*figure)() const) {
  std::vector<GradeCounts> runs;
  for (size_t run = 0; run < kRuns; ++run) {
    const size_t first = guesses.size() * run / kRuns;
    runs.emplace_back(guesses.subspan(first, guesses.size() * (run + 1) / kRuns - first));
  }
  load::Random random(1);
  double sum = 0;
  double squares = 0;
  for (size_t resample = 0; resample < kResamples; ++resample) {
    GradeCounts drawn;
    for (size_t run = 0; run < kRuns; ++run) drawn += runs[random.below(kRuns)];
    const double value = (drawn.*figure)();
    sum += value;
    squares += value * value;
  }
  return std::sqrt(std::max(0.0, squares - sum * sum / kResamples) / (kResamples - 1));
}

// Wilson's bound, `z` standard deviations from the share seen.
double wilson(double share, double count, double z) {
  const double spread = std::sqrt(share * (1 - share) / count + z * z / (4 * count * count));
  return (share + z * z / (2 * count) + z * spread) / (1 + z * z / count);
}

}  // namespace

Estimate accuracy_of(std::span<const Guess> guesses) {
  const GradeCounts all(guesses);
  if (all.sent(false) == 0 || all.sent(true) == 0) return {0.5, 0, 1};
  const double share = all.accuracy();
  // As many tosses of a coin as would scatter this much.
  double count = 4 / (1 / all.sent(false) + 1 / all.sent(true));
  const double variance = std::pow(scatter(guesses, &GradeCounts::accuracy), 2);
  if (variance * count > share * (1 - share)) count = std::max(1.0, share * (1 - share) / variance);
  return {share, wilson(share, count, -kZLow), wilson(share, count, kZHigh)};
}

Estimate bits_per_second(std::span<const Guess> guesses, Duration period) {
  const GradeCounts all(guesses);
  if (guesses.empty()) return {0, 0, 1 / to_seconds(period)};
  const auto rate = [&](double statistic) {
    const double bits = statistic / (2 * std::numbers::ln2) / all.total();
    return std::clamp(bits, 0.0, 1.0) / to_seconds(period);
  };
  const double signal = all.signal();
  const double noise = std::max(1.0, scatter(guesses, &GradeCounts::signal));
  const size_t freedom = all.degrees_of_freedom();
  // The vector is no shorter than its part along the signal, and no longer than signal plus noise.
  const double least = std::max(0.0, signal - noise * std::sqrt(kChiSquared[freedom]));
  return {rate(signal * signal - static_cast<double>(freedom)), rate(least * least),
          rate(std::pow(signal + kZHigh * noise, 2))};
}

Estimate best_minute(std::span<const Guess> guesses, Duration period) {
  if (guesses.empty() || period * guesses.back().symbol <= 1min) {
    return bits_per_second(guesses, period);
  }
  const auto from = [&](Duration time) {
    return std::ranges::lower_bound(guesses, time / period, {}, &Guess::symbol);
  };
  Estimate best;
  std::array<double, 2> chosen_by = {-1, -1};
  std::array<double, 2> measured{};
  for (Duration start{}; start + 50s < period * guesses.back().symbol; start += 10s) {
    const std::span<const Guess> minute(from(start), from(start + 1min));
    const Estimate whole = bits_per_second(minute, period);
    best.low = std::max(best.low, whole.low);
    best.high = std::max(best.high, whole.high);

    std::array<std::vector<Guess>, 2> halves;
    for (const Guess& guess : minute) halves[guess.symbol % 2].push_back(guess);
    const std::array rates = {bits_per_second(halves[0], period).value,
                              bits_per_second(halves[1], period).value};
    for (const size_t half : {0, 1}) {
      if (rates[half] <= chosen_by[half]) continue;
      chosen_by[half] = rates[half];
      measured[half] = rates[1 - half];
    }
  }
  best.value = std::clamp((measured[0] + measured[1]) / 2, best.low, best.high);
  return best;
}

}  // namespace tercet::leak
