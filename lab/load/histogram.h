// Durations to within 1%, in a form that adds up across guests, threads and machines.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::load {

struct Histogram {
  std::vector<uint64_t> buckets;  // Bucket n holds what is under 1.01^n microseconds.
  Duration longest{};

  void add(Duration duration);
  void add(const Histogram& other);

  uint64_t count() const;
  // Rounded up, so never flattering. Zero if there is nothing in it.
  Duration quantile(double fraction) const;

  TERCET_FIELDS(buckets, longest)
};

}  // namespace tercet::load
