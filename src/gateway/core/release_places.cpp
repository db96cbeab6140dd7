#include "gateway/core/release_places.h"

#include <algorithm>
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
      tick_(spec.timing.tick),
      width_(std::min(kWidest, spec.timing.tick * 2 / 5)) {}

Duration ReleasePlaces::at(VirtualTime step) {
  Drawn& drawn = recent_[static_cast<size_t>(step.time_since_epoch() / tick_) % recent_.size()];
  if (drawn.step != step) drawn = {step, draw(step)};
  return drawn.place;
}

// The mean of three draws. One alone would have sharp edges, and a release just beyond an edge
// would be proof of a shift.
Duration ReleasePlaces::draw(VirtualTime step) const {
  std::array<uint32_t, 3> draws;
  std::memcpy(draws.data(), sha256(secret_ + encode(step)).data(), sizeof draws);
  const int64_t mean = (int64_t{draws[0]} + draws[1] + draws[2]) / 3;
  return Duration(mean * width_.count() >> 32);
}

}  // namespace tercet::gateway
