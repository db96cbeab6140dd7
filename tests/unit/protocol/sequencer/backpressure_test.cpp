#include "protocol/sequencer/backpressure.h"

#include "fixture.h"

namespace tercet::protocol {
namespace {

class BackpressureTest : public WithThreeSeats {
 protected:
  BackpressureTest() { admit({"a", "b", "c"}); }

  ByteView refusal() const {
    const auto congestion = backpressure.at_present(now);
    return congestion ? explain(*congestion) : "";
  }

  // For a while, two replicas run each entry 200 ms after its sealing.
  void run_late(Duration time, Index saved_ahead) {
    for (const RealTime end = now + time; now < end; now += 10ms) {
      seal(1);
      const Index executed = std::max<Index>(log.last(), 20) - 20;
      for (const char* host : {"a", "b"}) report(host, {.executed = executed});
      backpressure.observe(std::min(log.last(), executed + saved_ahead), now);
    }
  }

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
  backpressure.observe(log.last(), now);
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
  backpressure.observe_backlog();
  EXPECT_EQ(refusal(), "");
  report("c", {.demand = {.backlog = full}});
  backpressure.observe_backlog();
  EXPECT_EQ(refusal(), "it is not taking its requests");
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
  run_late(300ms, 20);
  EXPECT_EQ(refusal(), "");
  run_late(1s, 20);
  EXPECT_EQ(refusal(), "its hosts cannot keep up");
}

TEST_F(BackpressureTest, DoesNotTakeASlowNetworkOrDiskForAQueue) {
  run_late(2s, 1);
  EXPECT_EQ(refusal(), "");
}

}  // namespace
}  // namespace tercet::protocol
