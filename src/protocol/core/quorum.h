// Which sets of replicas are enough: to save an input, to release an output, to trust a hash.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <optional>

#include "common/base/ids.h"
#include "common/base/replication.h"

namespace tercet::protocol {

// A gateway's own number for each replica of a guest: seats, learner and reserve, in no order.
using Slot = size_t;
constexpr size_t kSlots = kSeats + kMaxLearners + kMaxReserves;
using Slots = std::bitset<kSlots>;

template <class T>
using PerSlot = std::array<T, kSlots>;

template <class Predicate>
Slots slots_where(Predicate holds) {
  Slots slots;
  for (Slot slot = 0; slot < kSlots; ++slot) slots[slot] = holds(slot);
  return slots;
}

struct Quorum {
  Slots seats;
  // The seats that a swap would leave. A swap both removes and adds, so an old and a new majority
  // need not meet: while etcd may record it at any moment, both must be had.
  std::optional<Slots> next_seats;

  bool met_by(Slots voters) const {
    const auto majority_of = [&](Slots all) { return 2 * (voters & all).count() > all.count(); };
    return majority_of(seats) && (!next_seats || majority_of(*next_seats));
  }

  // The furthest point that a quorum has reached.
  template <class Point = Index>
  Point reached(const PerSlot<Point>& points) const {
    Point best{};
    for (const Point point : points) {
      if (point > best && met_by(slots_where([&](Slot slot) { return points[slot] >= point; }))) {
        best = point;
      }
    }
    return best;
  }
};

// The replicas' copies of one value.
template <class T>
class Ballot {
 public:
  // Returns who has given this same value so far.
  Slots cast(Slot slot, T value) {
    copies_[slot] = std::move(value);
    return bloc_of(slot);
  }
  void withdraw(Slot slot) { copies_[slot].reset(); }
  Slots voters() const {
    return slots_where([&](Slot slot) { return copies_[slot].has_value(); });
  }
  Slots largest_bloc() const {
    Slots largest;
    for (Slot slot = 0; slot < kSlots; ++slot) {
      if (copies_[slot] && bloc_of(slot).count() > largest.count()) largest = bloc_of(slot);
    }
    return largest;
  }

 private:
  Slots bloc_of(Slot slot) const {
    return slots_where(
        [&](Slot other) { return other == slot || copies_[other] == copies_[slot]; });
  }

  PerSlot<std::optional<T>> copies_;
};

}  // namespace tercet::protocol
