#include "platform/disk/log_gaps.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/base/clock.h"
#include "platform/disk/folder_disk.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

constexpr RealTime kCommitted{1h};

GapSchedule schedule_after_a_commit() {
  GapSchedule schedule;
  schedule.on_commit_begun();
  schedule.on_commit_ended(kCommitted);
  return schedule;
}

TEST(GapSchedule, BulkMayStartJustAfterACommitAndAtThatTimeOfEachLaterTick) {
  const GapSchedule schedule = schedule_after_a_commit();
  EXPECT_EQ(schedule.next_start(kCommitted + 1ms), kCommitted + 1ms);
  EXPECT_EQ(schedule.next_start(kCommitted + 2ms), kCommitted + 8ms);
  EXPECT_EQ(schedule.next_start(kCommitted + 17ms), kCommitted + 17ms);
  EXPECT_EQ(schedule.next_start(kCommitted + 23ms), kCommitted + 24ms);
}

TEST(GapSchedule, ACommitThatIsLateKeepsTheDisk) {
  GapSchedule schedule = schedule_after_a_commit();
  schedule.on_commit_begun();
  EXPECT_GT(schedule.next_start(kCommitted + 9ms), kCommitted + 100ms);
  schedule.on_commit_ended(kCommitted + 12ms);
  EXPECT_EQ(schedule.next_start(kCommitted + 12ms), kCommitted + 12ms);
}

TEST(GapSchedule, ALogThatNeverRestsStillLeavesGaps) {
  GapSchedule schedule = schedule_after_a_commit();
  schedule.on_commit_begun();
  EXPECT_EQ(schedule.next_start(kCommitted + 1ms), kCommitted + 1ms);
}

TEST(GapSchedule, NothingWaitsForALogThatIsIdleOrHangs) {
  EXPECT_EQ(GapSchedule().next_start(kCommitted + 5ms), kCommitted + 5ms);
  GapSchedule schedule = schedule_after_a_commit();
  EXPECT_EQ(schedule.next_start(kCommitted + 1005ms), kCommitted + 1005ms);
  schedule.on_commit_begun();
  EXPECT_EQ(schedule.next_start(kCommitted + 5ms), kCommitted + GapSchedule::kIdleAfter);
}

TEST(LogGaps, AFoldersBulkWaitsForItsLogsCommitAndArrivesWhole) {
  const test::TemporaryFolder folder;
  const auto disk = *open_disk(folder.path());
  const auto log = *disk->open("log"), bulk = *disk->open("bulk");
  Bytes content;
  for (int part = 0; part < 5000; ++part) content += Bytes(999, static_cast<char>(part));

  const RealTime began = real_now();
  ASSERT_TRUE(log->write_tail(0, "first") && log->sync());
  ASSERT_TRUE(log->write_tail(5, "never synced"));
  std::this_thread::sleep_for(GapSchedule::kGap);
  ASSERT_TRUE(bulk->trickle(0, content) && bulk->sync());
  EXPECT_GE(real_now() - began, GapSchedule::kIdleAfter);

  Bytes found(content.size(), '\0');
  ASSERT_TRUE((*disk->open("bulk"))->reread(0, found));
  EXPECT_TRUE(found == content);
}

}  // namespace
}  // namespace tercet::net
