#include "gateway/core/release_places.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::gateway {
namespace {

// Every reply pays half of it. What a shift gives away falls with its square.
constexpr Duration kWidest = 2ms;

}  // namespace

ReleasePlaces::ReleasePlaces(const GuestSpec& spec)
    : secret_(sha256("release places " + spec.seed)),
      width_(std::min(kWidest, spec.timing.tick * 2 / 5)) {}

Duration ReleasePlaces::at(VirtualTime step) const {
  return place_from(sha256(secret_ + encode(step)), width_);
}

// The mean of three draws. One alone would have sharp edges, and a release just beyond an edge
// would be proof of a shift.
Duration place_from(ByteView random, Duration width) {
  std::array<uint32_t, 3> draws;
  static_assert(sizeof draws == kPlaceBytes);
  std::memcpy(draws.data(), random.data(), sizeof draws);
  const int64_t mean = (int64_t{draws[0]} + draws[1] + draws[2]) / 3;
  return Duration(mean * width.count() >> 32);
}

}  // namespace tercet::gateway
