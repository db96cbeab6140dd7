// Counts the bits that one host can have told a guest, by being late or on time.
//
// At each try a ReleaseGate asks how many replicas have completed a step. With three, no one host
// could have made it late. With none, no one host could have saved it. With two it leaves, though
// either could have stopped it, and with one it waits. So all that one host can choose is which of
// the *close* tries, those that found at most two, find exactly one.
//
// Such a try is charged what its position can tell: 1.5 + 2 floor(log2 g) bits, where g counts the
// close tries since the last charge, itself included. The hundredth close try costs 13.5 bits, and
// one straight after a charge costs 1.5.
//
// The meter only counts: nothing that a guest observes depends on it. It sees late steps and late
// saves, and no other kind of slip. See journal/a-meter-that-only-counts.md.
#pragma once

#include <algorithm>
#include <bit>
#include <utility>

#include "common/base/time.h"
#include "common/model/leak_count.h"

namespace tercet::protocol {

class LeakMeter {
 public:
  void on_try(size_t copies, VirtualTime now) {
    if (copies > 2) return;
    ++close_tries_;
    if (copies != 1) {
      ++(copies == 0 ? count_.tries_with_no_copy : count_.tries_with_two_copies);
      return;
    }
    const int64_t half_bits = 4 * std::bit_width(std::exchange(close_tries_, 0)) - 1;
    ++count_.tries_with_one_copy;
    count_.half_bits += half_bits;
    paid_at_ = std::max(paid_at_, now) + half_bits * kToPayOffHalfABit;
  }

  LeakCount count(VirtualTime now) const {
    LeakCount count = count_;
    count.half_bits_owed =
        std::max(0ns, paid_at_ - now + kToPayOffHalfABit - 1ns) / kToPayOffHalfABit;
    return count;
  }

 private:
  static constexpr Duration kToPayOffHalfABit = 15s;  // 120 bits an hour.

  LeakCount count_;
  uint64_t close_tries_ = 0;  // Since the last charge.
  VirtualTime paid_at_;
};

}  // namespace tercet::protocol
