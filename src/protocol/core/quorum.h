// Which sets of replicas are enough: to save an input, to release an output, to trust a hash.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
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

// The seats of each zone that has several: see Assignment::zone_mates.
struct MatesByZone {
  Slots first;
  Slots second;

  Slots all() const { return first | second; }
  // How many of these seats add nothing to a mate of theirs.
  size_t count_redundant(Slots seats) const {
    const auto in = [&](Slots zone) { return std::max<size_t>((seats & zone).count(), 1) - 1; };
    return in(first) + in(second);
  }
};

// Any two seats, unless they are zone mates. Two of four are no majority, and two such pairs need
// not meet. That is safe because each epoch has one gateway, and the logs that the next one reads
// meet every pair: see covers_all_saved().
struct Quorum {
  Slots seats;
  // The seats that a change would leave. An old and a new pair need not meet: while etcd may record
  // the change at any moment, both must be had.
  std::optional<Slots> next_seats;
  MatesByZone zone_mates;
  MatesByZone next_zone_mates;

  Quorum before_change() const { return {.seats = seats, .zone_mates = zone_mates}; }
  Quorum after_change() const {
    return {.seats = next_seats.value(), .zone_mates = next_zone_mates};
  }

  // How many of the present seats these are. Zone mates together count as one.
  size_t count(Slots voters) const {
    return (voters & seats).count() - zone_mates.count_redundant(voters & seats);
  }
  bool met_by(Slots voters) const {
    const auto is_enough_for = [&](const Quorum& one) {
      return one.count(voters) >= (one.seats.count() == 1 ? 1 : kQuorum);
    };
    return is_enough_for(*this) && (!next_seats || is_enough_for(after_change()));
  }
  // They are too few to save, being in one zone, yet enough to show that the seat outside it is
  // wrong. No quorum could, since each has that seat.
  bool are_a_majority_of_mates(Slots voters) const {
    return 2 * (voters & seats).count() > seats.count() && !before_change().met_by(voters);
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
  const T& value_of(Slots bloc) const {
    return copies_.at(std::countr_zero(bloc.to_ulong())).value();
  }

 private:
  Slots bloc_of(Slot slot) const {
    return slots_where(
        [&](Slot other) { return other == slot || copies_[other] == copies_[slot]; });
  }

  PerSlot<std::optional<T>> copies_;
};

}  // namespace tercet::protocol
