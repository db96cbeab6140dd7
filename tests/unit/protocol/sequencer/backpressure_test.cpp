#include "protocol/sequencer/backpressure.h"

#include "fixture.h"

namespace tercet::protocol {
namespace {

class BackpressureTest : public WithThreeSeats {
 protected:
  BackpressureTest() { admit({"a", "b", "c"}); }

  ByteView refusal() const {
    const auto congestion = backpressure.past_a_bound(now);
    return congestion ? explain(*congestion) : "";
  }

  // Each entry has a request. All replicas run them at half speed, and have saved so many more.
  void run_slowly(Duration time, Index saved_ahead) {
    for (const RealTime end = now + time; now < end; now += 8ms) {
      const Index index = log.last() + 1;
      const VirtualTime anchor(static_cast<int64_t>(index) * 8ms);
      admission.budget().refusal(anchor - 8ms);
      if (admission.next_look(anchor) <= anchor) admission.look([](size_t) {}, 0ns, anchor);
      log.append({.index = index, .anchor = anchor}, {now});
      for (const char* host : {"a", "b", "c"}) {
        report(host, {.synced = std::min(index, index / 2 + saved_ahead), .executed = index / 2});
        backpressure.pass_on(tracker.find({host}).value(), admission, anchor);
      }
    }
  }

  Admission admission{8ms};
  Backpressure backpressure{log, tracker};
};

TEST_F(BackpressureTest, OneReplicaThatRunsNothingRefusesNothing) {
  seal(1);
  for (const char* host : {"a", "b"}) report(host, {.executed = 1});
  now += 1h;
  EXPECT_EQ(refusal(), "");
}

TEST_F(BackpressureTest, RefusesWhileTheSecondFastestIsFarBehind) {
  seal(1);
  report("a", {.executed = 1});
  now += kMaxQuorumLag;
  EXPECT_EQ(refusal(), "");
  now += 1ns;
  EXPECT_EQ(refusal(), "its hosts cannot keep up");
  report("c", {.executed = 1});
  EXPECT_EQ(refusal(), "");
}

TEST_F(BackpressureTest, BlamesAGuestsComputingOnlyIfItWasNotWaiting) {
  for (int entry = 0; entry < 150; ++entry, now += 10ms) seal(1);
  for (const char* host : {"a", "b"}) report(host, {.executed = 1});
  backpressure.observe(log.last());
  EXPECT_EQ(backpressure.past_a_bound(now), Congestion::kHostsBehind);
  for (const char* host : {"a", "b"}) {
    report(host, {.executed = 1, .demand = {.next_activity = log[2].anchor}});
  }
  EXPECT_EQ(backpressure.past_a_bound(now), Congestion::kCannotRun);
}

TEST_F(BackpressureTest, DoesNotHoldAdoptedEntriesAgainstTheHosts) {
  seal(5);
  now += 1min;
  seal(1);
  backpressure.begin_epoch(6);
  EXPECT_FALSE(backpressure.quorum_is_behind(now));
  EXPECT_TRUE(backpressure.quorum_is_behind(now + 2 * kMaxQuorumLag));
}

TEST_F(BackpressureTest, RefusesOnlyWhenTwoReplicasSayThatTheGuestIsBacklogged) {
  const BacklogSample full{.at = VirtualTime(kBacklogSamplePeriod), .full = 1};
  report("a", {.demand = {.backlog = full}});
  EXPECT_FALSE(tracker.agreed_backlog().was_full());
  report("c", {.demand = {.backlog = full}});
  EXPECT_TRUE(tracker.agreed_backlog().was_full());
}

TEST_F(BackpressureTest, RefusesUntilACheckpointCutsALargeLog) {
  seal(95, kMaxTailBytes / 96);
  EXPECT_EQ(refusal(), "");
  seal(1, kMaxTailBytes / 96);
  EXPECT_EQ(refusal(), "too many of its inputs are waiting to be delivered");
  log.drop_before(2);
  EXPECT_EQ(refusal(), "");
}

TEST_F(BackpressureTest, RefusesWhileAsMuchIsParked) {
  log.append({.index = log.last() + 1, .parked = {kMaxTailBytes}}, {now});
  EXPECT_EQ(refusal(), "");
  log.append({.index = log.last() + 1, .parked = {kMaxTailBytes + 1}}, {now});
  EXPECT_EQ(refusal(), "too many of its inputs are waiting to be delivered");
}

TEST_F(BackpressureTest, DoesNotRefuseForLogThatIsKeptOnlyForALaggard) {
  seal(96, kMaxTailBytes / 96);
  for (const char* host : {"a", "b"}) report(host, {.stored = 8});
  EXPECT_EQ(refusal(), "");
}

TEST_F(BackpressureTest, RefusesWhenAQueueOfSavedEntriesStands) {
  run_slowly(200ms, 1000);
  EXPECT_FALSE(admission.is_cut());
  run_slowly(300ms, 1000);
  EXPECT_TRUE(admission.is_cut());
}

TEST_F(BackpressureTest, DoesNotTakeASlowNetworkOrDiskForAQueue) {
  run_slowly(2s, 1);
  EXPECT_FALSE(admission.is_cut());
}

}  // namespace
}  // namespace tercet::protocol
