// When an operator may force a recovery under a live gateway. See GuestReport::is_stranded.
#include <gmock/gmock.h>

#include "stage.h"

namespace tercet::gateway {
namespace {

class TwoSeatsLost : public Stage {
 protected:
  TwoSeatsLost() { spec.format = assignment.format = test::tested_format(); }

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
  void change_the_gateway() {
    start_gateway();
    ASSERT_TRUE(reaches(GuestState::kPaused));
    world.scheduler.run_for(1s);
  }
  // The two seats cut their logs before anything is parked.
  void leave_the_third_behind() {
    call();
    kill_host(2);
    pass_a_checkpoint();
    ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
    pass_a_checkpoint();
    pass_a_checkpoint();
    change_the_gateway();
  }
  void force_a_recovery() {
    change([](Assignment& next) {
      ++next.epoch.value;
      next.forced = true;
    });
  }
};

// The third seat goes back to an old copy of its disk, after the others have dropped their spare
// logs. So no gateway can get the entries that it lacks.
class TwoSeatsLostWithNoSpareLog : public TwoSeatsLost {
 protected:
  void set_the_third_back(int snapshots) {
    const sim::FakeDisk::Image old = machines[2].disk.image();
    for (int each = 0; each < snapshots; ++each) {
      gateway->order_snapshot(spec.id, 0);
      world.scheduler.run_for(50ms);
    }
    pass_a_checkpoint();
    pass_a_checkpoint();
    kill_host(2);
    machines[2].disk.restore(old);
  }
  void leave_the_third_behind_for_good(int snapshots = 0) {
    call();
    set_the_third_back(snapshots);
    ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
    pass_a_checkpoint();
    change_the_gateway();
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

TEST_F(TwoSeatsLostWithNoSpareLog, StrandAGatewayWhoseLogBeginsTooLateForTheThird) {
  call();
  leave_the_third_behind_for_good();
  lose_two_disks();
  EXPECT_FALSE(is_ever_stranded()) << "no seat answers";
  start_host(2);
  EXPECT_TRUE(is_ever_stranded());
}

TEST_F(TwoSeatsLostWithNoSpareLog, LeaveTheThirdItsSnapshotForARecoveryThatIsForced) {
  call("early");
  pass_a_checkpoint();
  leave_the_third_behind_for_good();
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

TEST_F(TwoSeatsLostWithNoSpareLog, LoseNothingByForceThatTheGatewayHasAcknowledged) {
  pass_a_checkpoint();
  leave_the_third_behind_for_good();
  for (const char* key : {"first", "second"}) {
    ASSERT_TRUE(is_answered(send(key, Await::kSaved)));
    pass_a_checkpoint();
  }
  lose_two_disks();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  ASSERT_TRUE(is_ever_stranded());
  force_a_recovery();
  force_a_recovery();
  ASSERT_TRUE(reaches(GuestState::kServing));
  const auto next = call().field("seq");
  EXPECT_EQ(call("first").field("seq"), next - 2);
  EXPECT_EQ(call("second").field("seq"), next - 1);
}

TEST_F(TwoSeatsLost, RepeatNothingByForceThatTheLogStillHas) {
  const auto before = call().field("seq");
  kill_host(2);
  for (int each = 0; each < 2; ++each) {
    pass_a_checkpoint();
    pass_a_checkpoint();
    ASSERT_TRUE(is_answered(send("", Await::kSaved)));
  }
  force_a_recovery();
  start_host(2);
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_EQ(call().field("seq"), before + 3);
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

TEST_F(TwoSeatsLost, LoseNothingThatWasParkedThoughTheGatewayChangedMeanwhile) {
  call("early");
  pass_a_checkpoint();
  kill_host(2);
  for (const char* key : {"first", "second", "third"}) {
    ASSERT_TRUE(is_answered(send(key, Await::kSaved)));
    pass_a_checkpoint();
    pass_a_checkpoint();
    change_the_gateway();
  }
  lose_two_disks();
  start_host(2);
  ASSERT_FALSE(is_ever_stranded());
  start_host(0);
  start_host(1);
  ASSERT_TRUE(reaches(GuestState::kServing));
  for (const char* key : {"early", "first", "second", "third"}) EXPECT_TRUE(call(key).replayed);
}

TEST_F(TwoSeatsLost, LoseNothingThatWasParkedThoughASnapshotCameWithTheFirstThatWaited) {
  call();
  pass_a_checkpoint();
  kill_host(2);
  ASSERT_TRUE(reaches(GuestState::kPaused));
  const Heard& saved = send("saved", Await::kSaved);
  ASSERT_TRUE(gateway->order_snapshot(spec.id, 0));
  ASSERT_TRUE(is_answered(saved));
  pass_a_checkpoint();
  change_the_gateway();
  lose_two_disks();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_TRUE(call("saved").replayed);
}

TEST_F(TwoSeatsLost, LoseNothingThatWasParkedThoughEveryNodeRestartedMeanwhile) {
  call();
  pass_a_checkpoint();
  kill_host(2);
  // More than one message carries, and than a disk keeps of a log that is not needed.
  const Bytes body(100 << 10, 'x');
  for (int each = 0; each < 12; ++each) {
    ASSERT_TRUE(is_answered(send(std::to_string(each), Await::kSaved, body)));
    pass_a_checkpoint();
  }
  for (size_t host = 0; host < 2; ++host) {
    kill_host(host);
    start_host(host);
    world.scheduler.run_for(2s);
  }
  change_the_gateway();
  lose_two_disks();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  ASSERT_TRUE(reaches(GuestState::kServing));
  world.scheduler.run_for(1s);
  EXPECT_EQ(call().field("seq"), 14);
}

TEST_F(TwoSeatsLost, LoseNothingThatWasParkedThoughASnapshotCameBeforeAnyWaited) {
  pass_a_checkpoint();
  leave_the_third_behind();
  lose_two_disks();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  ASSERT_FALSE(is_ever_stranded());
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_TRUE(call("saved").replayed);
}

// Nothing on the disks shows it, but the controllers hand the last report to the next gateway.
TEST_F(TwoSeatsLost, ToOldCopiesOfTheirDisksServeOnlyByForceIfAControllerKnewOfMore) {
  call();
  kill_host(2);
  const std::array copies{machines[0].disk.image(), machines[1].disk.image()};
  ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
  assignment.takeover.saved = report().saved.value;
  for (size_t host = 0; host < 2; ++host) {
    kill_host(host);
    machines[host].disk.restore(copies[host]);
  }
  start_gateway();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  EXPECT_FALSE(reaches(GuestState::kServing));
  EXPECT_THAT(report().reason, testing::HasSubstr("lack entries that its last gateway had saved"));
  force_a_recovery();
  EXPECT_TRUE(reaches(GuestState::kServing));
}

// This guest never waits, so each tick adds an entry.
class TwoSeatsLostInAVeryLongPause : public TwoSeatsLost {
 protected:
  TwoSeatsLostInAVeryLongPause() {
    spec.name = "spinner";
    spec.mips = 1;
  }

  bool comes_to_log_the_payment() {
    return world.scheduler.run_until(
        [&] {
          const protocol::FollowerLog& log = *machines[2].host->log_of(spec.id);
          for (Index index = log.first(); index <= log.last(); ++index) {
            if (log[index].inputs.view().find("the payment") != ByteView::npos) return true;
          }
          return false;
        },
        5s);
  }
  void pause_until_the_spare_log_overflows() {
    kill_host(2);
    ASSERT_TRUE(is_answered(send("saved", Await::kSaved, "the payment")));
    const protocol::FollowerLog& log = *machines[0].host->log_of(spec.id);
    constexpr Index kMostKept = protocol::kCheckpointBytes / sizeof(protocol::Entry);
    const Index enough = log.last() + kMostKept + 1;
    ASSERT_TRUE(world.scheduler.run_until([&] { return log.first() > enough; }, 1h));
    world.scheduler.run_for(1s);
  }
};

TEST_F(TwoSeatsLostInAVeryLongPause, AskForForceAndLoseNothingByItThatWasParked) {
  pass_a_checkpoint();
  pause_until_the_spare_log_overflows();
  lose_two_disks();
  EXPECT_FALSE(is_ever_stranded()) << "no seat answers";
  start_host(2);
  ASSERT_TRUE(is_ever_stranded());
  force_a_recovery();
  start_host(0);
  start_host(1);
  EXPECT_TRUE(comes_to_log_the_payment());
  EXPECT_TRUE(reaches(GuestState::kServing));
}

// With no archive every copy of the payment is gone, so only the operator may give it up.
TEST_F(TwoSeatsLostInAVeryLongPause, ServeOnlyByForceIfTheGatewayChangedToo) {
  pass_a_checkpoint();
  pause_until_the_spare_log_overflows();
  change_the_gateway();
  lose_two_disks();
  for (size_t host = 0; host < 3; ++host) start_host(host);
  ASSERT_TRUE(is_ever_stranded());
  EXPECT_FALSE(reaches(GuestState::kServing));
  force_a_recovery();
  EXPECT_TRUE(reaches(GuestState::kServing));
}

class TwoSeatsLostButForOneLog : public TwoSeatsLostWithNoSpareLog {
 protected:
  void SetUp() override {
    TwoSeatsLostWithNoSpareLog::SetUp();
    call("early");
    // So much that no disk keeps its log from the beginning.
    for (int each = 0; each < 8; ++each) {
      ASSERT_TRUE(is_answered(send("", Await::kReply, Bytes(64 << 10, 'x'))));
    }
    pass_a_checkpoint();
  }

  // The third's log is older than any that the other two still have on their disks.
  void leave_the_third_far_behind() { leave_the_third_behind_for_good(/*snapshots=*/500); }
  void lose_a_disk_and_a_snapshot() {
    ASSERT_TRUE(is_answered(send("last", Await::kSaved)));
    kill_host(0);
    kill_host(1);
    machines[0].disk.restore({});
    sim::FakeDisk::Image files = machines[1].disk.image();
    ASSERT_GT(
        std::erase_if(files, [](const auto& file) { return file.first.starts_with("snapshot"); }),
        0u);
    machines[1].disk.restore(files);
    start_host(0);
    start_host(1);
    world.scheduler.run_for(3s);
  }
};

TEST_F(TwoSeatsLostButForOneLog, CanBeForcedOnIfNoSnapshotReachesIt) {
  leave_the_third_far_behind();
  lose_a_disk_and_a_snapshot();
  EXPECT_FALSE(is_ever_stranded()) << "no seat that answers could go on";
  start_host(2);
  ASSERT_TRUE(is_ever_stranded());
  force_a_recovery();
  ASSERT_TRUE(reaches(GuestState::kServing));
  EXPECT_TRUE(call("early").replayed);
}

TEST_F(TwoSeatsLostButForOneLog, KeepThatLogUnlessTheyAreForcedAndAnotherSeatCanGoOn) {
  leave_the_third_far_behind();
  lose_a_disk_and_a_snapshot();
  const protocol::FollowerLog& log = *machines[1].host->log_of(spec.id);
  const Index last = log.last();
  force_a_recovery();
  world.scheduler.run_for(5s);
  assignment.forced = false;
  start_host(2);
  start_gateway();
  EXPECT_FALSE(reaches(GuestState::kServing));
  EXPECT_EQ(log.last(), last);
}

TEST_F(TwoSeatsLostButForOneLog, LoseNothingByForceIfTheThirdReachesIt) {
  kill_host(2);
  ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
  pass_a_checkpoint();
  lose_a_disk_and_a_snapshot();
  start_host(2);
  force_a_recovery();
  ASSERT_TRUE(reaches(GuestState::kServing));
  for (const char* key : {"early", "saved", "last"}) EXPECT_TRUE(call(key).replayed);
}

}  // namespace
}  // namespace tercet::gateway
