#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

// Spreads bytes out at a steady rate, first come first served. The rate is given at each call, so
// that the state is one time, which a snapshot can hold.
template <class Time>
class ByteAllowance {
 public:
  // So that a message of 1 MiB, after a lull, does not wait.
  static constexpr uint64_t kBurstBytes = 2 << 20;

  // When these bytes could pass, after all that have been taken.
  Time turn_of(uint64_t bytes, uint32_t mib_per_second, Time now) const {
    const Duration excess = cost(bytes, mib_per_second) - cost(kBurstBytes, mib_per_second);
    return std::max(now, std::max(paid_until_, now) + excess);
  }

  // Returns their turn.
  Time take(uint64_t bytes, uint32_t mib_per_second, Time now) {
    const Time turn = turn_of(bytes, mib_per_second, now);
    paid_until_ = std::max(paid_until_, now) + cost(bytes, mib_per_second);
    return turn;
  }

  // The same, but more than the burst waits only as long as half the burst would. Those that come
  // later wait for the rest.
  static constexpr uint64_t paid_ahead(uint64_t bytes) {
    return bytes > kBurstBytes ? kBurstBytes / 2 : bytes;
  }
  Time take_on_credit(uint64_t bytes, uint32_t mib_per_second, Time now) {
    const Time turn = turn_of(paid_ahead(bytes), mib_per_second, now);
    take(bytes, mib_per_second, now);
    return turn;
  }

  TERCET_FIELDS(paid_until_)

 private:
  static Duration cost(uint64_t bytes, uint32_t mib_per_second) {
    return Duration(bytes * 1'000'000'000 / (uint64_t{mib_per_second} << 20));
  }

  Time paid_until_;
};

}  // namespace tercet
