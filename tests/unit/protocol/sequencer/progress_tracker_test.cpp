#include "protocol/replication/progress_tracker.h"

#include "fixture.h"
#include "protocol/sequencer/seat_swap.h"

namespace tercet::protocol {
namespace {

using testing::ElementsAre;

class ProgressTrackerTest : public WithThreeSeats {
 protected:
  ProgressTrackerTest() { seal(10); }

  Slots only(const std::string& host) const { return Slots().set(slot(host)); }
  Index saved() const { return tracker.reached(tracker.quorum(), &Replicator::synced); }

  ProgressTracker::Change name_d_to_replace_c() {
    assignment.learner = {member("d"), {"c"}, ++assignment.version};
    const ProgressTracker::Change change = tracker.apply(assignment);
    health.on_reassigned(assignment, change);
    return change;
  }

  FollowerHealth health{tracker};
  SeatSwap swap{tracker, health};
};

TEST_F(ProgressTrackerTest, AQuorumHasComeAsFarAsItsSecondMember) {
  admit({"a", "b", "c"});
  report("a", {.synced = 9});
  EXPECT_EQ(saved(), 0u);
  report("b", {.synced = 4});
  report("c", {.synced = 6});
  EXPECT_EQ(saved(), 6u);
}

TEST_F(ProgressTrackerTest, AStuckLearnerIsOutdatedOnceTwoSeatsHaveALaterSnapshot) {
  admit({"a", "b"});
  name_d_to_replace_c();
  Replicator& learner = tracker[slot("d")];
  fence("d", intact_log(10));
  ASSERT_TRUE(learner.start_following({}, now));
  now += 4s;
  ASSERT_TRUE(learner.hears(transport.last_session("d"), now));
  learner.supervise(4s, 1s, now);
  ASSERT_TRUE(learner.is_stuck());

  report("a", {.synced = 10, .stored = 8});
  EXPECT_FALSE(tracker.is_outdated(slot("d")));
  report("b", {.synced = 9, .stored = 8});
  EXPECT_FALSE(tracker.is_outdated(slot("d"))) << "it has the second copy of an entry";
  report("b", {.synced = 10, .stored = 8});
  EXPECT_TRUE(tracker.is_outdated(slot("d")));
}

class HungDiskTest : public ProgressTrackerTest {
 protected:
  HungDiskTest() { admit({"a", "b", "c"}); }

  void prepare_swap() {
    name_d_to_replace_c();
    admit({"d"});
    report("d", {.synced = 10, .executed = 10});
    ASSERT_TRUE(swap.prepare(now));
  }

  // The seats that are given up after so long.
  std::string given_up_after(Duration time) {
    for (const Slot each : tracker.slots()) health.supervise(each, now);
    now += time;
    std::string hosts;
    for (const Slot each : tracker.slots()) {
      if (health.supervise(each, now) != Replicator::Due::kMarkDown) continue;
      hosts += tracker[each].member().host.value;
    }
    return hosts;
  }
};

TEST_F(HungDiskTest, TwoSeatsThatSyncNothingAreKeptUntilALearnerIsReady) {
  report("c", {.synced = 10, .executed = 10});
  EXPECT_EQ(given_up_after(1min), "");
  prepare_swap();
  EXPECT_EQ(given_up_after(0s), "ab");
}

TEST_F(HungDiskTest, TwoSeatsThatSyncNothingAreGivenUp) {
  prepare_swap();
  report("c", {.synced = 10, .executed = 10});
  EXPECT_EQ(given_up_after(899ms), "");
  EXPECT_EQ(given_up_after(1ms), "ab");
}

TEST_F(HungDiskTest, OneIsGivenUpEarlyOnlyIfItHoldsTheGuestUp) {
  prepare_swap();
  for (const char* host : {"b", "c"}) report(host, {.synced = 10, .executed = 10});
  EXPECT_EQ(given_up_after(1s), "");
  follower("b").close_session(now);
  EXPECT_EQ(given_up_after(0s), "a");
}

TEST_F(HungDiskTest, SeatsThatAreSlowButSyncAreKept) {
  prepare_swap();
  report("c", {.synced = 10, .executed = 10});
  for (Index synced = 1; synced < 10; ++synced) {
    EXPECT_EQ(given_up_after(800ms), "");
    for (const char* host : {"a", "b"}) report(host, {.synced = synced, .executed = synced});
  }
}

TEST_F(HungDiskTest, TheWaitBeginsWhenAnotherSeatHasSynced) {
  prepare_swap();
  EXPECT_EQ(given_up_after(1min), "");
  report("c", {.synced = 10, .executed = 10});
  EXPECT_EQ(given_up_after(899ms), "");
}

TEST_F(HungDiskTest, ASeatThatCannotNoteASwapDoesNotBlockIt) {
  for (const char* host : {"a", "b"}) report(host, {.synced = 10, .executed = 10});
  follower("c").close_session(now);
  prepare_swap();
  for (const char* host : {"b", "d"}) follower(host).on_noted({assignment.version});
  EXPECT_FALSE(swap.is_safe());
  EXPECT_EQ(given_up_after(900ms), "a");
  follower("a").close_session(now);
  EXPECT_TRUE(swap.is_safe());
}

TEST_F(ProgressTrackerTest, ASeatCountsOnlyOnceItIsAdmitted) {
  admit({"a", "c"});
  fence("b", intact_log(10));
  ASSERT_TRUE(follower("b").start_following(0ns, now));
  for (const char* host : {"a", "b"})
    report(host, {.synced = 9, .demand = {.backlog = {.full = 1}}});
  const auto backlogged = [](const GuestDemand& demand) { return demand.backlog.was_full(); };
  EXPECT_EQ(saved(), 0u);
  EXPECT_FALSE(tracker.seats_agree(backlogged));
  EXPECT_FALSE(tracker.all_seats_vote());

  follower("b").admit({}, now);
  EXPECT_EQ(saved(), 9u);
  EXPECT_TRUE(tracker.seats_agree(backlogged));
  EXPECT_TRUE(tracker.all_seats_vote());
}

TEST_F(ProgressTrackerTest, ASampleOfTheBacklogNeedsASecondWitness) {
  admit({"a", "b", "c"});
  const VirtualTime at(10 * kBacklogSamplePeriod);
  report("a", {.demand = {.backlog = {.at = at, .full = 1}}});
  EXPECT_EQ(tracker.agreed_backlog().at, VirtualTime{}) << "only a has come so far";
  report("b", {.demand = {.backlog = {.at = at}}});
  EXPECT_EQ(tracker.agreed_backlog().at, at);
  EXPECT_FALSE(tracker.agreed_backlog().was_full());

  report("c", {.demand = {.backlog = {.at = at + 2 * kBacklogSamplePeriod, .full = 0b100}}});
  EXPECT_EQ(tracker.agreed_backlog().at, at);
  EXPECT_TRUE(tracker.agreed_backlog().was_full()) << "c found it full two samples ago";
}

TEST_F(ProgressTrackerTest, ATimeIsReachedWhenTwoSeatsHaveSentAllBeforeIt) {
  admit({"a", "b", "c"});
  report("a", {.reached = at(9ms)});
  report("b", {.reached = at(7ms), .owes_outputs = true});
  EXPECT_EQ(tracker.time_reached(), VirtualTime{});
  report("c", {.reached = at(5ms)});
  EXPECT_EQ(tracker.time_reached(), at(5ms));
}

TEST_F(ProgressTrackerTest, ALearnerIsNoPartOfTheQuorum) {
  name_d_to_replace_c();
  admit({"a", "d"});
  for (const char* host : {"a", "d"}) report(host, {.synced = 9});
  EXPECT_EQ(saved(), 0u);
  EXPECT_FALSE(tracker.is_seat(slot("d")));
  EXPECT_TRUE(tracker.is_leaving(slot("c")));
}

TEST_F(ProgressTrackerTest, AnAdmittedLearnerMakesTheQuorumJoint) {
  name_d_to_replace_c();
  admit({"a", "b", "c"});
  EXPECT_FALSE(swap.prepare(now));
  admit({"d"});
  EXPECT_TRUE(swap.prepare(now));
  EXPECT_FALSE(swap.prepare(now));

  EXPECT_FALSE(tracker.quorum().met_by(only("a") | only("c")));
  EXPECT_FALSE(tracker.quorum().met_by(only("a") | only("d")));
  EXPECT_TRUE(tracker.quorum().met_by(only("a") | only("b")));
  EXPECT_TRUE(tracker.quorum().met_by(only("a") | only("c") | only("d")));
}

TEST_F(ProgressTrackerTest, ASwapIsSafeOnceTwoNewSeatsHaveTheLogAsItStood) {
  name_d_to_replace_c();
  admit({"a", "b", "c", "d"});
  ASSERT_TRUE(swap.prepare(now));
  for (const char* host : {"a", "b", "c", "d"}) follower(host).on_noted({assignment.version});
  seal(1);
  for (const char* host : {"a", "c"}) report(host, {.synced = 10});
  report("d", {.synced = 9});
  EXPECT_FALSE(swap.is_safe());
  report("d", {.synced = 10});
  EXPECT_TRUE(swap.is_safe());

  report("b", {.synced = 10});
  follower("d").close_session(now);
  EXPECT_FALSE(swap.is_safe());
}

TEST_F(ProgressTrackerTest, ASwapWaitsUntilBothMajoritiesHaveItsNoticeOnDisk) {
  assignment.version = 7;
  name_d_to_replace_c();
  admit({"a", "b", "c", "d"});
  ASSERT_TRUE(swap.prepare(now));
  for (const char* host : {"a", "b", "c", "d"}) report(host, {.synced = 10});
  for (const char* host : {"a", "d"}) follower(host).on_noted({assignment.version});
  follower("c").on_noted({assignment.version - 1});
  EXPECT_FALSE(swap.is_safe());
  follower("c").on_noted({assignment.version});
  EXPECT_TRUE(swap.is_safe());
}

TEST_F(ProgressTrackerTest, TheNoticeOfItsOnlySeatWillDoForAGuestThatHasLostTwo) {
  assignment.version = 7;
  name_d_to_replace_c();
  admit({"a", "d"});
  ASSERT_TRUE(swap.prepare(now));
  for (const char* host : {"a", "d"}) report(host, {.synced = 10});
  follower("d").on_noted({assignment.version});
  EXPECT_FALSE(swap.is_safe());
  follower("a").on_noted({assignment.version});
  EXPECT_TRUE(swap.is_safe());
}

TEST_F(ProgressTrackerTest, ASwapSeatsTheLearnerWithItsProgress) {
  name_d_to_replace_c();
  admit({"a", "b", "c", "d"});
  ASSERT_TRUE(swap.prepare(now));
  for (const char* host : {"a", "d"}) report(host, {.synced = 7});
  const Slots leaver = only("c");
  const Slots learner = only("d");

  assignment.seats[2] = member("d");
  assignment.learner.reset();
  const ProgressTracker::Change change = tracker.apply(assignment);
  EXPECT_EQ(change.left, leaver);
  EXPECT_EQ(change.seated, learner);
  EXPECT_EQ(change.unseated, leaver);
  EXPECT_TRUE(change.moved.none());
  EXPECT_EQ(tracker.find({"c"}), std::nullopt);
  EXPECT_EQ(saved(), 7u);
}

TEST_F(ProgressTrackerTest, GivingUpTheLearnerEndsTheJointQuorum) {
  name_d_to_replace_c();
  admit({"d"});
  ASSERT_TRUE(swap.prepare(now));
  assignment.learner.reset();
  tracker.apply(assignment);
  EXPECT_TRUE(tracker.quorum().met_by(only("a") | only("c")));
  EXPECT_FALSE(swap.is_safe());
}

TEST_F(ProgressTrackerTest, NoticesALeaverThatIsALearnerAgainInTheSameChange) {
  name_d_to_replace_c();
  assignment.seats[2] = member("d");
  assignment.learner = {member("c"), {"a"}, 9};
  EXPECT_EQ(tracker.apply(assignment).unseated, only("c"));
}

TEST_F(ProgressTrackerTest, NoticesANewAddressAndALearnerNamedAgain) {
  EXPECT_TRUE(name_d_to_replace_c().moved.none());
  EXPECT_EQ(name_d_to_replace_c().moved, only("d"));
  assignment.seats[1].address = "elsewhere:7000";
  EXPECT_EQ(tracker.apply(assignment).moved, only("b"));
}

TEST_F(ProgressTrackerTest, KeepsTheLogForALaggardOnlyWhileItIsHeardFrom) {
  admit({"a", "b", "c"});
  report("c", {.synced = 3});
  report("a", {.synced = 10, .stored = 9});
  report("b", {.synced = 10, .stored = 8});
  EXPECT_EQ(tracker.first_needed(now), 3u);
  EXPECT_EQ(tracker.first_needed(now + kMaxGap), 8u);
}

TEST_F(ProgressTrackerTest, DoesNotKeepALargeLogForALaggard) {
  admit({"a", "b", "c"});
  for (const char* host : {"a", "b"}) report(host, {.synced = 10, .stored = 8});
  seal(48, kMaxTailBytes / 96);
  EXPECT_EQ(tracker.first_needed(now), 8u);
}

TEST_F(ProgressTrackerTest, KeepsAsMuchLogForALaggardAsItsSnapshotWouldWeigh) {
  admit({"a", "b", "c"});
  report("c", {.synced = 3});
  for (const char* host : {"a", "b"}) report(host, {.synced = 10, .stored = 8, .stored_mib = 60});
  seal(59, 1 << 20);
  EXPECT_EQ(tracker.first_needed(now), 3u);
  seal(1, 1 << 20);
  EXPECT_EQ(tracker.first_needed(now), 8u);
}

TEST_F(ProgressTrackerTest, NamesAsSuppliersThoseWithAUsefulSnapshotAndTheLeaverLast) {
  assignment.learner = {member("d"), {"a"}, 2};
  tracker.apply(assignment);
  admit({"a", "b", "c"});
  log.drop_before(5);
  report("a", {.stored = 8});
  report("b", {.stored = 4});
  report("c", {.stored = 5});
  const Rebuild order = health.rebuild_order(slot("d"), now);
  EXPECT_EQ(order.at_least, 5u);
  EXPECT_THAT(order.suppliers, ElementsAre(member("c"), member("a")));
  EXPECT_THAT(health.rebuild_order(slot("c"), now).suppliers, ElementsAre(member("a")));
}

TEST_F(ProgressTrackerTest, OrdersNoSnapshotThatNoLongerRunsOnceTwoSeatsHaveALaterOne) {
  log.drop_after(0);
  for (Index index = 1; index <= 13; ++index) {
    log.append(
        {.format = index <= 10 ? Format::kFourth : kOldestFormat, .index = index, .epoch = {1}},
        {now});
  }
  admit({"a", "b"});
  report("a", {.stored = 12});
  report("b", {.stored = 5});
  EXPECT_EQ(health.rebuild_order(slot("c"), now).at_least, 1u);
  report("b", {.stored = 12});
  EXPECT_EQ(health.rebuild_order(slot("c"), now).at_least, 11u);
}

TEST_F(ProgressTrackerTest, MeasuresLagFromTheSecondFastestReplica) {
  admit({"a", "b", "c"});
  report("a", {.executed = 9});
  now += 1s;
  EXPECT_EQ(tracker.lag(slot("c"), now), 0ns);
  report("b", {.executed = 5});
  now += 1s;
  EXPECT_EQ(tracker.lag(slot("b"), now), 0ns);
  EXPECT_EQ(tracker.lag(slot("c"), now), 1s);
  EXPECT_EQ(health.state(slot("b"), now), ReplicaState::kVoting);
  EXPECT_EQ(health.state(slot("c"), now), ReplicaState::kSlow);
}

TEST_F(ProgressTrackerTest, CallsNoReplicaStalledUntilAnotherIsReady) {
  tracker.monitor_catch_ups(now);
  now += 1min;
  EXPECT_EQ(health.state(slot("c"), now), ReplicaState::kCatchingUp);
  admit({"a"});
  tracker.monitor_catch_ups(now);
  now += 1min;
  EXPECT_EQ(health.state(slot("c"), now), ReplicaState::kStalled);
}

}  // namespace
}  // namespace tercet::protocol
