// Finds the seat that a guest's own load keeps late: a *straggler*.
//
// The attack: one of a guest's hosts is half as fast as the others. In some steps the guest
// computes for 10 ms, which is late there and nowhere else. A neighbour on a second host then picks
// which of those steps slips. The guest can make such steps as rare as it likes, and one slip among
// a thousand of them tells ten bits. So it is the slips that must be few, and not the late steps.
//
// Honest guests slip too, most often with one seat on time. A late seat is therefore blamed for a
// slip only if both of these hold:
//
//   - The step was loaded, by the word of the seat that was on time, or by the size of its entry.
//     A light guest has no such steps, and light steps count neither for a seat nor against it.
//   - In earlier loaded steps it nearly always came behind the seat that was now on time. Noise
//     favours neither of the two. The neighbour is on the third host, and so has no say.
#pragma once

#include <bitset>
#include <optional>

#include "protocol/core/quorum.h"
#include "protocol/schedule/speed_governor.h"

namespace tercet::protocol {

// What a step asks of its hosts. Least first.
enum class Load { kLight, kLargeEntry, kComputation };

class StragglerWatch {
 public:
  // Every one of `seats` has completed a loaded step, so long after it began.
  void on_loaded_step(Slots seats, const PerSlot<Duration>& took, Duration allowed) {
    for (Slot slot = 0; slot < kSlots; ++slot) {
      for (Slot other = 0; other < kSlots; ++other) {
        if (!seats[slot] || !seats[other] || took[slot] - took[other] < kClearlyBehind) continue;
        // No two hosts are quite alike, and a step that was late on both kept neither alone late.
        if (took[other] > allowed && took[slot] - took[other] < took[other] / kAlikeWithin)
          continue;
        races_[slot][other].add(true);
        races_[other][slot].add(false);
      }
    }
  }

  // A loaded step has slipped, and only `on_time` had completed it. Empty if no seat is blamed.
  std::optional<Blame> on_loaded_slip(Slot on_time, VirtualTime now) {
    std::optional<Blame> blame;
    for (Slot slot = 0; slot < kSlots; ++slot) {
      if (!races_[slot][on_time].are_nearly_all_lost()) continue;
      if (blame != Blame::kAgain) blame = is_straggler(slot, now) ? Blame::kAgain : Blame::kFirst;
      blamed_at_[slot] = now;
    }
    return blame;
  }

  bool is_straggler(Slot slot, VirtualTime now) const {
    return blamed_at_[slot] && now - *blamed_at_[slot] < kBlameLasts;
  }

  // The slot is another host's from now on.
  void forget(Slot slot) {
    blamed_at_[slot].reset();
    races_[slot] = {};
    for (PerSlot<Races>& of_other : races_) of_other[slot] = {};
  }

 private:
  static constexpr Duration kClearlyBehind = 2ms;
  static constexpr int kAlikeWithin = 16;  // One part in so many.
  // If no host has room for the seat at once, one may have later.
  static constexpr Duration kBlameLasts = 1h;

  // The latest loaded steps in which one of two seats was clearly behind the other.
  struct Races {
    void add(bool is_lost) {
      lost <<= 1;
      lost[0] = is_lost;
      count = std::min(count + 1, lost.size());
    }
    // A new deployment begins with none. If more than one were needed, each could be told more
    // first.
    bool are_nearly_all_lost() const { return count > 0 && 4 * lost.count() >= 3 * count; }

    std::bitset<64> lost;
    size_t count = 0;
  };

  PerSlot<PerSlot<Races>> races_;  // Of the first slot, against the second.
  PerSlot<std::optional<VirtualTime>> blamed_at_;
};

}  // namespace tercet::protocol
