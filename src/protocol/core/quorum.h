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
constexpr size_t kSlots = kMostSeats + kMaxLearners;
using Slots = std::bitset<kSlots>;

template <class T>
using PerSlot = std::array<T, kSlots>;

template <class Predicate>
Slots slots_where(Predicate holds) {
  Slots slots;
  for (Slot slot = 0; slot < kSlots; ++slot) slots[slot] = holds(slot);
  return slots;
}

// Any two seats, unless they are zone mates. Two of four are no majority, and two such pairs need
// not meet. That is safe because each epoch has one gateway, and the logs that the next one reads
// meet every pair: see covers_all_saved().
struct Quorum {
  Slots seats;
  // The seats that a change would leave. An old and a new pair need not meet: while etcd may record
  // the change at any moment, both must be had.
  std::optional<Slots> next_seats;
  // See Assignment::zone_mates.
  Slots zone_mates;
  Slots next_zone_mates;

  Quorum before_change() const { return {.seats = seats, .zone_mates = zone_mates}; }
  Quorum after_change() const {
    return {.seats = next_seats.value(), .zone_mates = next_zone_mates};
  }

  // How many of the present seats these are. Zone mates together count as one.
  size_t count(Slots voters) const {
    return (voters & seats).count() - (voters & zone_mates).count() / 2;
  }
  bool met_by(Slots voters) const {
    const auto is_enough_for = [&](const Quorum& one) {
      return one.count(voters) >= (one.seats.count() == 1 ? 1 : kQuorum);
    };
    return is_enough_for(*this) && (!next_seats || is_enough_for(after_change()));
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
