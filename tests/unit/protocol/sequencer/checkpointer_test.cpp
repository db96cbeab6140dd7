#include "protocol/replication/checkpointer.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/core/limits.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

constexpr Duration kAge = kCheckpointAge;
const Quorum kQuorumOfThree{0b0111};

Entry sized_batch(Index index, Duration anchor, size_t bytes = 1) {
  return {.index = index, .anchor = at(anchor), .inputs = SharedBytes(Bytes(bytes, 'x'))};
}

Checkpoint hash(Index index, uint64_t value) { return {index, {1}, {value}}; }

class CheckpointerTest : public testing::Test {
 protected:
  std::optional<Checkpoint> unannounced() const {
    Entry entry;
    checkpointer.stamp(entry);
    return entry.agreed;
  }

  Entry seal(Entry entry) {
    checkpointer.stamp(entry);
    checkpointer.note(entry);
    return entry;
  }

  void agree_on(Index index) {
    for (const Slot slot : {0, 1})
      EXPECT_TRUE(checkpointer.hear(slot, hash(index, 1), kQuorumOfThree));
  }

  // Entry 2, at 14 s, has a snapshot, and entry 3 the agreement on it.
  void take_first_snapshot() {
    seal(sized_batch(1, 10s));
    const Entry mark = seal({.index = 2, .anchor = at(14s)});
    EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
    agree_on(2);
    EXPECT_LE(checkpointer.due().value(), at(14s));
    seal({.index = 3, .anchor = at(14s + 8ms)});
  }

  // Of the checkpoint that follows one more batch.
  bool has_snapshot_after(size_t bytes, const GuestDemand& demand = {}) {
    seal(sized_batch(4, 15s, bytes));
    checkpointer.hear_demand(4, demand);
    const Entry mark = seal({.index = 5, .anchor = at(19s)});
    EXPECT_TRUE(mark.checkpoint);
    return !mark.compares_only;
  }

  Checkpointer checkpointer{GuestId{1}, {}};
};

TEST_F(CheckpointerTest, LetsTheGuestRunForAsLongAsACheckpointHeldItUp) {
  take_first_snapshot();
  seal(sized_batch(4, 15s));
  checkpointer.on_quorum_progress(1, 0, at(17s));
  EXPECT_TRUE(checkpointer.awaits_execution());
  checkpointer.on_quorum_progress(4, 2, at(17s));
  EXPECT_FALSE(checkpointer.awaits_execution());
  EXPECT_EQ(checkpointer.due(), at(20s));
}

TEST_F(CheckpointerTest, BringsNoCheckpointForwardForASnapshotThatMustWaitForTheLast) {
  take_first_snapshot();
  checkpointer.on_quorum_progress(3, 1, at(14s));
  checkpointer.hear_demand(3, {.replay_is_long = true});
  EXPECT_EQ(checkpointer.due(), at(14s + kMaxGap));
}

TEST_F(CheckpointerTest, AnIdleGuestNeedsNoCheckpoint) {
  checkpointer.note({.index = 1, .anchor = at(1h)});
  EXPECT_EQ(checkpointer.due(), std::nullopt);
}

TEST(Checkpointer, GuestsAreDueAtDifferentTimesBetweenHalfTheAgeAndAllOfIt) {
  std::set<VirtualTime> times;
  for (uint64_t guest = 1; guest <= 100; ++guest) {
    Checkpointer checkpointer(GuestId{guest}, {});
    checkpointer.note(sized_batch(1, 10s));
    times.insert(checkpointer.due().value());
  }
  EXPECT_GE(*times.begin(), at(10s + kAge / 2));
  EXPECT_LE(*times.rbegin(), at(10s + kAge));
  EXPECT_GT(times.size(), 50u);
}

TEST_F(CheckpointerTest, MoreActivityDoesNotPutACheckpointOff) {
  checkpointer.note(sized_batch(1, 10s));
  const auto due = checkpointer.due();
  checkpointer.note(sized_batch(2, 11s));
  EXPECT_EQ(checkpointer.due(), due);
}

TEST_F(CheckpointerTest, OnlyARunSinceTheLastCheckpointCallsForAnother) {
  checkpointer.note(sized_batch(1, 10s));
  checkpointer.note({.index = 2, .anchor = at(14s), .checkpoint = true});
  checkpointer.hear_demand(1, {.has_run = true});
  EXPECT_EQ(checkpointer.due(), std::nullopt);
  checkpointer.hear_demand(2, {.has_run = true});
  EXPECT_GT(checkpointer.due(), at(14s));
}

TEST_F(CheckpointerTest, MuchInputMakesItDueAtOnceAndIsThenCountedAfresh) {
  checkpointer.note(sized_batch(1, 10s, kCheckpointBytes));
  EXPECT_LE(checkpointer.due().value(), at(10s));
  checkpointer.note({.index = 2, .anchor = at(11s), .checkpoint = true});
  checkpointer.note(sized_batch(3, 12s, kCheckpointBytes / 3));
  EXPECT_GT(checkpointer.due(), at(12s));
}

TEST_F(CheckpointerTest, LittleLogGetsOnlyAHashAndThenASnapshotOnceItIsOld) {
  take_first_snapshot();
  EXPECT_FALSE(has_snapshot_after(100));
  const VirtualTime due = checkpointer.due().value();
  EXPECT_GE(due, at(15s + kSnapshotAge / 2));
  EXPECT_LE(due, at(15s + kSnapshotAge));
  const Entry mark = seal({.index = 6, .anchor = due});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
  EXPECT_EQ(checkpointer.due(), std::nullopt);
}

TEST_F(CheckpointerTest, EnoughLogGetsASnapshot) {
  take_first_snapshot();
  EXPECT_TRUE(has_snapshot_after(kLeastLogPerSnapshot));
}

TEST_F(CheckpointerTest, ASnapshotThatIsLargerThanItsLogWaits) {
  take_first_snapshot();
  EXPECT_FALSE(has_snapshot_after(1 << 20, {.snapshot_pages = 1000}));
}

TEST_F(CheckpointerTest, MuchWorkGetsASnapshotHoweverLittleTheLog) {
  take_first_snapshot();
  EXPECT_TRUE(has_snapshot_after(1, {.replay_is_long = true, .snapshot_pages = 1000}));
}

TEST_F(CheckpointerTest, MuchWorkBringsASnapshotForwardAsFarAsItsSizeAllows) {
  take_first_snapshot();
  seal(sized_batch(4, 14s + 16ms));
  constexpr uint32_t kPagesOfASecond = kSnapshotBytesPerSecond / kPageSize;
  checkpointer.hear_demand(4, {.snapshot_pages = 1});
  EXPECT_GE(checkpointer.due().value(), at(14s + kAge / 2));
  checkpointer.hear_demand(4, {.replay_is_long = true, .snapshot_pages = kPagesOfASecond});
  EXPECT_EQ(checkpointer.due(), at(15s));
  checkpointer.hear_demand(4, {.replay_is_long = true, .snapshot_pages = 1});
  EXPECT_EQ(checkpointer.due(), at(14s + kLeastSnapshotGap));

  const Entry mark = seal({.index = 5, .anchor = at(14s + kLeastSnapshotGap)});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
  // Not again until that one is agreed.
  checkpointer.hear_demand(5, {.replay_is_long = true});
  EXPECT_EQ(checkpointer.due(), std::nullopt);
}

TEST_F(CheckpointerTest, MuchWorkBringsNoSnapshotForwardWhileMuchIsParked) {
  take_first_snapshot();
  seal({.index = 4, .anchor = at(14s + 16ms), .parked = {90 << 20}});
  checkpointer.hear_demand(4, {.has_run = true, .replay_is_long = true});
  EXPECT_GE(checkpointer.due().value(), at(14s + kSnapshotAge / 2));
}

TEST_F(CheckpointerTest, NoSnapshotIsSoLargeThatTheLogGrowsWithoutBound) {
  take_first_snapshot();
  checkpointer.hear_demand(3, {.snapshot_pages = 1 << 20});
  seal(sized_batch(4, 15s, 2 * kCheckpointBytes));
  const Entry mark = seal({.index = 5, .anchor = at(15s + 8ms)});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
}

TEST_F(CheckpointerTest, EveryCheckpointHasASnapshotUntilOneIsAgreed) {
  seal(sized_batch(1, 10s));
  seal({.index = 2, .anchor = at(14s)});
  seal({.index = 3, .anchor = at(14s + 8ms)});
  EXPECT_TRUE(has_snapshot_after(1));
}

class LargeNewGuest : public CheckpointerTest {
 protected:
  static constexpr uint32_t kPages = (48 << 20) / kPageSize;

  LargeNewGuest() {
    seal(sized_batch(1, 10s));
    checkpointer.hear_demand(1, {.snapshot_pages = kPages});
    first_mark = seal({.index = 2, .anchor = at(14s)});
  }

  Entry first_mark;
};

TEST_F(LargeNewGuest, IsHashedAsEverButStoredOnlyAfterMinutes) {
  EXPECT_TRUE(first_mark.checkpoint && first_mark.compares_only);
  const VirtualTime due = checkpointer.due().value();
  EXPECT_GE(due, at(10s + 90s));
  EXPECT_LE(due, at(10s + 180s));
  const Entry mark = seal({.index = 3, .anchor = due});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);

  agree_on(3);
  seal(sized_batch(4, 200s));
  checkpointer.hear_demand(4, {.snapshot_pages = kPages});
  EXPECT_FALSE(seal({.index = 5, .anchor = at(200s + kSnapshotAge)}).compares_only);
}

TEST_F(LargeNewGuest, IsStoredWithinFourMinutesWhateverAHostSaysOfItsSize) {
  checkpointer.hear_demand(2, {.snapshot_pages = UINT32_MAX});
  EXPECT_LE(checkpointer.due().value(), at(10s + 4min));
}

TEST_F(LargeNewGuest, IsStoredAtOnceWhenItsReplayIsLongAndIsNotTakenForSlowToRepeat) {
  checkpointer.hear_demand(2, {.replay_is_long = true, .snapshot_pages = 100 * kPages});
  EXPECT_FALSE(checkpointer.puts_off_a_snapshot());
  const Entry mark = seal({.index = 3, .anchor = at(14s + 8ms)});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
}

TEST_F(LargeNewGuest, IsStoredAtOnceWhenItsLogIsLong) {
  seal(sized_batch(3, 15s, 2 * kCheckpointBytes));
  const Entry mark = seal({.index = 4, .anchor = at(15s + 8ms)});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
}

TEST_F(LargeNewGuest, IsStoredAtOnceWhenSomebodyAsks) {
  checkpointer.want_snapshot(2);
  const Entry mark = seal({.index = 3, .anchor = at(14s + 8ms)});
  EXPECT_TRUE(mark.checkpoint && !mark.compares_only);
}

TEST_F(CheckpointerTest, TheAgreementOnAMereHashWaitsBrieflyForABatch) {
  take_first_snapshot();
  ASSERT_FALSE(has_snapshot_after(1));
  agree_on(5);
  EXPECT_GT(checkpointer.due().value(), at(19s));
  EXPECT_LE(checkpointer.due().value(), at(19s + 250ms));
  EXPECT_EQ(seal(sized_batch(6, 19s + 8ms)).agreed, hash(5, 1));
}

TEST_F(CheckpointerTest, TwoEqualHashesAreAnAgreementUntilTheLogHoldsIt) {
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), kQuorumOfThree));
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 2), kQuorumOfThree));
  EXPECT_EQ(unannounced(), std::nullopt);
  EXPECT_TRUE(checkpointer.hear(2, hash(5, 1), kQuorumOfThree));
  EXPECT_EQ(unannounced(), hash(5, 1));
  checkpointer.note({.index = 6, .agreed = hash(5, 1)});
  EXPECT_EQ(unannounced(), std::nullopt);
}

TEST_F(CheckpointerTest, SaysWhenNoTwoSeatsAgree) {
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), kQuorumOfThree));
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 2), kQuorumOfThree));
  EXPECT_FALSE(checkpointer.hear(2, hash(5, 3), kQuorumOfThree));
}

TEST_F(CheckpointerTest, DoesNotAgreeAgainOnWhatAnAdoptedLogHolds) {
  checkpointer.note({.index = 6, .agreed = hash(5, 1)});
  for (const Slot slot : {0, 1}) EXPECT_TRUE(checkpointer.hear(slot, hash(5, 1), kQuorumOfThree));
  EXPECT_EQ(unannounced(), std::nullopt);
}

TEST_F(CheckpointerTest, AWithdrawnHashDoesNotCount) {
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), kQuorumOfThree));
  checkpointer.withdraw(0);
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 1), kQuorumOfThree));
  EXPECT_EQ(unannounced(), std::nullopt);
}

TEST_F(CheckpointerTest, DuringASwapAnOldMajorityWaitsForTheNewOne) {
  const Quorum joint{0b0111, 0b1011};
  EXPECT_TRUE(checkpointer.hear(0, hash(5, 1), joint));
  EXPECT_TRUE(checkpointer.hear(1, hash(5, 2), joint));
  EXPECT_TRUE(checkpointer.hear(2, hash(5, 1), joint));
  EXPECT_EQ(unannounced(), std::nullopt);
  EXPECT_TRUE(checkpointer.hear(3, hash(5, 1), joint));
  EXPECT_EQ(unannounced(), hash(5, 1));
}

TEST_F(CheckpointerTest, AHeldGuestThatKeepsMuchIsHashedOnlyForItsSnapshots) {
  take_first_snapshot();
  checkpointer.set_keeps_much(true);
  seal(sized_batch(4, 15s));
  EXPECT_GT(checkpointer.due().value(), at(15s + kAge));
}

}  // namespace
}  // namespace tercet::protocol
