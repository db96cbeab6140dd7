// What Admission asks about its seats, which are only queues with a speed.
#include "protocol/admission/admission.h"

#include <gtest/gtest.h>

#include <deque>

namespace tercet::protocol {
namespace {

struct Told {
  std::vector<int> admitted;  // In each tick.
  std::vector<size_t> answers;
  std::vector<uint32_t> changes;
};

// Offers 1,000 requests a second to seats that can run so many.
Told tell(const std::vector<double>& capacities, Duration span, int reports_in_a_tick = 1,
          Slots zone_mates = {}) {
  constexpr Duration kTick = 8ms;
  Admission admission(kTick);
  admission.set_voting_seats(Slots((1 << capacities.size()) - 1), {zone_mates});
  PerSlot<std::deque<std::pair<VirtualTime, double>>> queues;
  Told told;
  for (VirtualTime now; now < VirtualTime(span);) {
    int& admitted = told.admitted.emplace_back();
    for (int each = 0; each < 8; ++each) admitted += !admission.budget().refusal(now);
    now += kTick;
    if (admission.next_look(now) <= now) {
      const auto change =
          admission.look([&](size_t seats) { told.answers.push_back(seats); }, 0ns, now);
      if (change) told.changes.push_back(change->size);
    }
    for (Slot slot = 0; slot < capacities.size(); ++slot) {
      auto& queue = queues[slot];
      queue.emplace_back(now, admitted);
      for (double left = capacities[slot] * to_seconds(kTick); !queue.empty(); queue.pop_front()) {
        left -= std::exchange(queue.front().second, queue.front().second - left);
        if (left < 0) break;
      }
      const auto reached = queue.empty() ? std::nullopt : std::optional(queue.front().first);
      for (int each = 0; each < reports_in_a_tick; ++each) {
        admission.on_progress(slot, {now, reached}, now);
      }
    }
  }
  return told;
}

TEST(Admission, OneSlowSeatChangesNothing) {
  const Told quiet = tell({2000, 2000, 2000}, 5s);
  EXPECT_TRUE(quiet.answers.empty());
  for (const double capacity : {0, 100, 900}) {
    const Told noisy = tell({2000, capacity, 2000}, 5s);
    EXPECT_EQ(noisy.admitted, quiet.admitted);
    EXPECT_TRUE(noisy.changes.empty());
    EXPECT_EQ(std::ranges::count(noisy.answers, 1), 0);
  }
}

TEST(Admission, TwoSlowSeatsOfFourChangeNothing) {
  EXPECT_TRUE(tell({2000, 300, 300, 2000}, 5s).changes.empty());
}

TEST(Admission, TwoQuickSeatsInOneZoneAreNotEnough) {
  EXPECT_FALSE(tell({2000, 300, 300, 2000}, 5s, 1, 0b1001).changes.empty());
}

TEST(Admission, ACutThatNoSingleSeatDecidedHasNoAnswerOfOne) {
  const Told told = tell({400, 400, 400}, 20s);
  EXPECT_GE(told.changes.size(), 2u);
  EXPECT_EQ(std::ranges::count(told.answers, 1), 0);
}

TEST(Admission, WhateverOneSeatChangesBesideASlowOneHasAnAnswerOfOne) {
  const Told base = tell({2000, 300, 2000}, 2s);
  for (int capacity = 100; capacity < 1200; capacity += 50) {
    const Told told = tell({2000, 300, static_cast<double>(capacity)}, 2s);
    EXPECT_EQ(told.admitted != base.admitted, std::ranges::count(told.answers, 1) > 0) << capacity;
  }
}

TEST(Admission, CutsToWhatTheSecondFastestSeatCanRunThoughReportsAreRepeated) {
  const Told told = tell({380, 400, 500}, 1s, 2);
  ASSERT_EQ(told.changes.size(), 1u);
  EXPECT_EQ(kCutShares.at(told.changes.front()), 0.31);
}

}  // namespace
}  // namespace tercet::protocol
