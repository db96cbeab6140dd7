// When an operator may force a recovery under a live gateway. See GuestReport::is_stranded.
#include <gtest/gtest-spi.h>

#include "stage.h"

namespace tercet::gateway {
namespace {

class TwoSeatsLost : public Stage {
 protected:
  TwoSeatsLost() { spec.format = assignment.format = Format::kThird; }

  void lose_two_disks() {
    for (size_t host = 0; host < 2; ++host) {
      kill_host(host);
      machines[host].disk.restore({});
    }
    world.scheduler.run_for(3s);
  }
  bool is_ever_stranded() {
    return comes_to([](const GuestReport& now) { return now.is_stranded.value; });
  }
  // A new gateway has only the log that follows the two seats' snapshots.
  void leave_the_third_behind() {
    kill_host(2);
    ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
    pass_a_checkpoint();
    pass_a_checkpoint();
    start_gateway();
    ASSERT_TRUE(reaches(GuestState::kPaused));
    world.scheduler.run_for(1s);
  }
  void force_a_recovery() {
    change([](Assignment& next) {
      ++next.epoch.value;
      next.forced = true;
    });
  }
};

TEST_F(TwoSeatsLost, DoNotStrandAGatewayWhoseLogTheThirdCanFollow) {
  call();
  pass_a_checkpoint();
  pass_a_checkpoint();
  kill_host(2);
  ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
  lose_two_disks();
  EXPECT_FALSE(is_ever_stranded());
  for (size_t host = 0; host < 3; ++host) start_host(host);
  EXPECT_FALSE(is_ever_stranded());
  EXPECT_TRUE(call("saved").replayed);
}

TEST_F(TwoSeatsLost, StrandAGatewayWhoseLogBeginsTooLateForTheThird) {
  call();
  leave_the_third_behind();
  lose_two_disks();
  EXPECT_FALSE(is_ever_stranded()) << "no seat answers";
  start_host(2);
  EXPECT_TRUE(is_ever_stranded());
}

TEST_F(TwoSeatsLost, LeaveTheThirdItsSnapshotForARecoveryThatIsForced) {
  call("early");
  pass_a_checkpoint();
  leave_the_third_behind();
  lose_two_disks();
  start_host(2);
  ASSERT_TRUE(is_ever_stranded());
  world.scheduler.run_for(3s);
  force_a_recovery();
  start_host(0);
  start_host(1);
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_TRUE(call("early").replayed);
}

TEST_F(TwoSeatsLost, LoseNothingThatWasParkedWhileTheThirdWasDown) {
  call();
  pass_a_checkpoint();
  kill_host(2);
  for (const char* key : {"first", "second", "third"}) {
    ASSERT_TRUE(is_answered(send(key, Await::kSaved)));
    pass_a_checkpoint();
  }
  lose_two_disks();
  start_host(2);
  EXPECT_FALSE(is_ever_stranded());
  start_host(0);
  start_host(1);
  ASSERT_TRUE(reaches(GuestState::kServing));
  for (const char* key : {"first", "second", "third"}) EXPECT_TRUE(call(key).replayed);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(TwoSeatsLost, OpenBugLoseNothingThatWasParkedThoughTheGatewayChangedMeanwhile) {
  call("early");
  pass_a_checkpoint();
  leave_the_third_behind();
  lose_two_disks();
  start_host(2);
  if (is_ever_stranded()) force_a_recovery();
  start_host(0);
  start_host(1);
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_TRUE(call("early").replayed);
  const bool was_kept = call("saved").replayed;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_kept), "was_kept");
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(TwoSeatsLost, OpenBugCanBeForcedOnThoughOneKeptALogWithNoSnapshot) {
  call("early");
  // So much that no disk keeps its log from the beginning.
  for (int each = 0; each < 8; ++each) {
    ASSERT_TRUE(is_answered(send("", Await::kReply, Bytes(64 << 10, 'x'))));
  }
  pass_a_checkpoint();
  leave_the_third_behind();
  ASSERT_TRUE(is_answered(send("last", Await::kSaved)));
  kill_host(0);
  kill_host(1);
  machines[0].disk.restore({});
  sim::FakeDisk::Image files = machines[1].disk.image();
  ASSERT_GT(
      std::erase_if(files, [](const auto& file) { return file.first.starts_with("snapshot"); }),
      0u);
  machines[1].disk.restore(files);
  for (size_t host = 0; host < 3; ++host) start_host(host);
  world.scheduler.run_for(3s);
  const bool has_a_way_on = is_ever_stranded() || report().state != GuestState::kPaused;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_a_way_on), "has_a_way_on");
}

}  // namespace
}  // namespace tercet::gateway
