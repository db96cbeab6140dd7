#include "lab/load/histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tercet::load {
namespace {

constexpr double kRatio = 1.01;

}  // namespace

void Histogram::add(Duration duration) {
  const double microseconds = static_cast<double>(duration.count()) / 1e3;
  const auto bucket =
      microseconds < 1 ? 0 : static_cast<size_t>(std::log(microseconds) / std::log(kRatio)) + 1;
  if (bucket >= buckets.size()) buckets.resize(bucket + 1);
  ++buckets[bucket];
  longest = std::max(longest, duration);
}

void Histogram::add(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (size_t at = 0; at < other.buckets.size(); ++at) buckets[at] += other.buckets[at];
  longest = std::max(longest, other.longest);
}

uint64_t Histogram::count() const { return std::reduce(buckets.begin(), buckets.end()); }

Duration Histogram::quantile(double fraction) const {
  const double wanted = fraction * static_cast<double>(count());
  uint64_t seen = 0;
  for (size_t at = 0; at < buckets.size(); ++at) {
    seen += buckets[at];
    if (seen == 0 || static_cast<double>(seen) < wanted) continue;
    return std::min(longest, Duration(std::llround(std::pow(kRatio, at) * 1e3)));
  }
  return longest;
}

}  // namespace tercet::load
