// Says which entries bring the guest's random stream fresh entropy.
//
// The attack: a host keeps its copy of a guest, is revoked, and works out every key and nonce that
// the guest will ever draw. So the first entry that a host no longer gets has entropy. No entry is
// sealed for that alone: a guest runs only as far as its entries reach.
#pragma once

#include "common/base/time.h"

namespace tercet::protocol {

class Reseeder {
 public:
  void on_member_left() { due_ = {}; }
  // Whether the entry with this anchor is one.
  bool take_turn(VirtualTime anchor) {
    // For a host that is cut off and keeps its seat, and for a disk that was copied.
    constexpr Duration kPeriod = 1s;
    if (anchor < due_) return false;
    due_ = anchor + kPeriod;
    return true;
  }

 private:
  VirtualTime due_;
};

}  // namespace tercet::protocol
