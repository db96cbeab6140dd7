// Where in each tick one guest's outputs leave.
//
// A release is late by some tens of microseconds if the loop was in the middle of a neighbour's
// work, or early if that work kept it awake. At a fixed place a client would see so much at once.
// So the place is drawn afresh for every step, by a secret, and the shift is lost in the draw. It
// depends on nothing but the guest and the step.
#pragma once

#include "common/spec/spec.h"

namespace tercet::gateway {

// A place from 0 to `width`, which is under a second, from the first kPlaceBytes of `random`.
constexpr size_t kPlaceBytes = 12;
Duration place_from(ByteView random, Duration width);

class ReleasePlaces {
 public:
  explicit ReleasePlaces(const GuestSpec& spec);

  // Every place is before this.
  Duration width() const { return width_; }
  // How long after its deadline the release on this step happens.
  Duration at(VirtualTime step) const;

 private:
  const Bytes secret_;
  const Duration width_;
};

}  // namespace tercet::gateway
