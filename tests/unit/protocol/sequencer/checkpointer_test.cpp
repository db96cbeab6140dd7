#include "protocol/sequencer/checkpointer.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/core/limits.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Duration kAge = 4s;
const Quorum kSeats{0b0111};

Entry batch(Index index, Duration anchor, size_t bytes = 1) {
  return {.index = index, .anchor = at(anchor), .inputs = SharedBytes(Bytes(bytes, 'x'))};
}

Checkpoint hash(Index index, uint64_t value) { return {index, {1}, {value}}; }

class CheckpointerTest : public testing::Test {
 protected:
  Checkpointer checkpointer{GuestId{1}, kAge};
};

TEST_F(CheckpointerTest, AnIdleGuestNeedsNoCheckpoint) {
  checkpointer.note({.index = 1, .anchor = at(1h)});
  EXPECT_EQ(checkpointer.due(), std::nullopt);
}

TEST(Checkpointer, GuestsAreDueAtDifferentTimesBetweenHalfTheAgeAndAllOfIt) {
  std::set<VirtualTime> times;
  for (uint64_t guest = 1; guest <= 100; ++guest) {
    Checkpointer checkpointer(GuestId{guest}, kAge);
    checkpointer.note(batch(1, 10s));
    times.insert(checkpointer.due().value());
  }
  EXPECT_GE(*times.begin(), at(10s + kAge / 2));
  EXPECT_LE(*times.rbegin(), at(10s + kAge));
  EXPECT_GT(times.size(), 50u);
}

TEST_F(CheckpointerTest, MoreActivityDoesNotPutACheckpointOff) {
  checkpointer.note(batch(1, 10s));
  const auto due = checkpointer.due();
  checkpointer.note(batch(2, 11s));
  EXPECT_EQ(checkpointer.due(), due);
}

TEST_F(CheckpointerTest, OnlyARunSinceTheLastCheckpointCallsForAnother) {
  checkpointer.note(batch(1, 10s));
  checkpointer.note({.index = 2, .anchor = at(14s), .checkpoint = true});
  checkpointer.note_run(1);
  EXPECT_EQ(checkpointer.due(), std::nullopt);
  checkpointer.note_run(2);
  EXPECT_GT(checkpointer.due(), at(14s));
}

TEST_F(CheckpointerTest, MuchInputMakesItDueAtOnceAndIsThenCountedAfresh) {
  checkpointer.note(batch(1, 10s, kCheckpointBytes));
  EXPECT_LE(checkpointer.due().value(), at(10s));
  checkpointer.note({.index = 2, .anchor = at(11s), .checkpoint = true});
  checkpointer.note(batch(3, 12s, kCheckpointBytes / 3));
  EXPECT_GT(checkpointer.due(), at(12s));
}

TEST_F(CheckpointerTest, TwoEqualHashesAreAnAgreementUntilTheLogHoldsIt) {
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), kSeats));
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 2), kSeats));
  EXPECT_EQ(checkpointer.unannounced(), std::nullopt);
  EXPECT_TRUE(checkpointer.hear(2, hash(5, 1), kSeats));
  EXPECT_EQ(checkpointer.unannounced(), hash(5, 1));
  checkpointer.note({.index = 6, .agreed = hash(5, 1)});
  EXPECT_EQ(checkpointer.unannounced(), std::nullopt);
}

TEST_F(CheckpointerTest, SaysWhenNoTwoSeatsAgree) {
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), kSeats));
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 2), kSeats));
  EXPECT_FALSE(checkpointer.hear(2, hash(5, 3), kSeats));
}

TEST_F(CheckpointerTest, DoesNotAgreeAgainOnWhatAnAdoptedLogHolds) {
  checkpointer.note({.index = 6, .agreed = hash(5, 1)});
  for (const Slot slot : {0, 1}) EXPECT_TRUE(checkpointer.hear(slot, hash(5, 1), kSeats));
  EXPECT_EQ(checkpointer.unannounced(), std::nullopt);
}

TEST_F(CheckpointerTest, AWithdrawnHashDoesNotCount) {
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), kSeats));
  checkpointer.withdraw(0);
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 1), kSeats));
  EXPECT_EQ(checkpointer.unannounced(), std::nullopt);
}

TEST_F(CheckpointerTest, DuringASwapAnOldMajorityWaitsForTheNewOne) {
  const Quorum joint{0b0111, 0b1011};
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), joint));
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 2), joint));
  EXPECT_TRUE(checkpointer.hear(2, hash(5, 1), joint));
  EXPECT_EQ(checkpointer.unannounced(), std::nullopt);
  EXPECT_TRUE(checkpointer.hear(3, hash(5, 1), joint));
  EXPECT_EQ(checkpointer.unannounced(), hash(5, 1));
}

}  // namespace
}  // namespace tercet::protocol
