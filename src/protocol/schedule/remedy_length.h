// How long to keep a remedy for trouble that may be over already, such as a rung after a slip.
//
// Lone trouble gets the shortest time. Each time that it comes back the remedy is kept twice as
// long, and each `calm` without it halves that again. So lasting trouble is met seldom, and no
// remedy outlasts its trouble by much more than that lasted.
#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace tercet::protocol {

class RemedyLength {
 public:
  struct Terms {
    Duration shortest;
    Duration longest;
    Duration calm;
  };

  explicit RemedyLength(const Terms& terms) : terms_(terms) {}

  // Trouble that `began` then has its remedy from `now` on. Returns when that ends.
  VirtualTime begin(VirtualTime began, VirtualTime now) {
    // Trouble that has only grown worse during its remedy has not come back.
    if (began >= until_) {
      length_ = 2 * length_ / (int64_t{1} << std::min<int64_t>((began - until_) / terms_.calm, 32));
    }
    length_ = std::clamp(length_, terms_.shortest, terms_.longest);
    until_ = now + length_;
    return until_;
  }

 private:
  Terms terms_;
  Duration length_{};
  VirtualTime until_;
};

}  // namespace tercet::protocol
