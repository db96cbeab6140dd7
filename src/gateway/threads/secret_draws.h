// Moments that nobody outside can foresee, in which a small shift of a busy thread is lost.
#pragma once

#include <utility>

#include "common/runtime/loop.h"
#include "gateway/core/release_places.h"

namespace tercet::gateway {

class SecretDraws {
 public:
  explicit SecretDraws(Loop& loop) : loop_(loop) {}

  Duration within(Duration width) {
    if (used_ == random_.size()) {
      random_ = loop_.random_bytes(kDrawsAtOnce * kPlaceBytes);
      used_ = 0;
    }
    return place_from(ByteView(random_).substr(std::exchange(used_, used_ + kPlaceBytes)), width);
  }

 private:
  static constexpr size_t kDrawsAtOnce = 256;

  Loop& loop_;
  Bytes random_;
  size_t used_ = 0;
};

}  // namespace tercet::gateway
