#include "protocol/replication/replicator.h"

#include "fixture.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Due = Replicator::Due;

class ReplicatorTest : public WithLog {
 protected:
  static constexpr Duration kAllowedLag = 50ms;

  Due supervise(Duration lag = 0ns) { return replicator.supervise(lag, kAllowedLag, now); }
  ReplicaState state(bool lags = false) const { return replicator.state(lags, false, now); }

  [[nodiscard]] bool follow_from(LogStatus status) {
    replicator.fence(now);
    replicator.on_status(std::move(status), now);
    return replicator.start_following(0ns, now);
  }
  void admit() {
    ASSERT_TRUE(follow_from(intact_log(log.last())));
    replicator.admit({}, now);
  }
  std::vector<Index> appended() {
    std::vector<Index> indexes;
    for (const Append& append : transport.take<Append>("a")) indexes.push_back(append.entry.index);
    return indexes;
  }
  Duration wait_after_closing() {
    replicator.close_session(now);
    return replicator.next_wake(true, now) - now;
  }

  Replicator::Shared shared{log, authenticator, transport, {kEpoch}};
  Replicator replicator{member("a"), shared};
};

TEST_F(ReplicatorTest, FencesThenComparesLogsThenFeedsThenAsksToAdmit) {
  seal(3);
  EXPECT_EQ(supervise(), Due::kNothing);
  EXPECT_THAT(transport.take<Fence>("a"), SizeIs(1));

  replicator.on_status(intact_log(1), now);
  EXPECT_EQ(supervise(), Due::kCompareLogs);
  ASSERT_TRUE(replicator.start_following(0ns, now));
  EXPECT_THAT(appended(), ElementsAre(2, 3));

  replicator.on_progress({.synced = 3, .executed = 2}, {}, now);
  EXPECT_EQ(supervise(), Due::kNothing);
  replicator.on_progress({.synced = 3, .executed = 3}, {}, now);
  EXPECT_EQ(supervise(kAllowedLag + 1ns), Due::kNothing);
  EXPECT_EQ(supervise(kAllowedLag), Due::kCaughtUp);
}

TEST_F(ReplicatorTest, HearsItsLatestSessionOnly) {
  replicator.fence(now);
  const Session first = transport.last_session("a");
  replicator.fence(now);
  const Session second = transport.last_session("a");
  EXPECT_FALSE(replicator.hears(first, now));
  EXPECT_FALSE(replicator.hears({{1}, second.number}, now));
  EXPECT_TRUE(replicator.hears(second, now));
  replicator.close_session(now);
  EXPECT_FALSE(replicator.hears(second, now));
}

TEST_F(ReplicatorTest, SessionsRiseEvenForAHostThatLeftAndCameBack) {
  replicator.fence(now);
  const Session before = transport.last_session("a");
  Replicator(member("a"), shared).fence(now);
  EXPECT_GT(transport.last_session("a"), before);
}

TEST_F(ReplicatorTest, IgnoresAStatusThatItDidNotAskFor) {
  admit();
  replicator.on_status(intact_log(7), now);
  EXPECT_TRUE(replicator.is_admitted());
}

TEST_F(ReplicatorTest, HasAFollowerDropWhatIsNotInTheLog) {
  seal(2);
  log.append({.index = 3, .epoch = kEpoch}, {now});
  ASSERT_TRUE(follow_from(intact_log(5)));
  const Follow follow = transport.take<Follow>("a").at(0);
  EXPECT_EQ(follow.keep, 2u);
  EXPECT_EQ(follow.end, 3u);
}

TEST_F(ReplicatorTest, RepeatsARebuildByFencingAgain) {
  seal(9);
  log.drop_before(5);
  ASSERT_FALSE(follow_from(intact_log(2)));
  replicator.order_rebuild({.at_least = 5}, now);
  EXPECT_THAT(transport.take<Rebuild>("a"), SizeIs(1));
  supervise();
  EXPECT_THAT(transport.take<Fence>("a"), IsEmpty());
  now = replicator.next_wake(true, now);
  supervise();
  EXPECT_THAT(transport.take<Fence>("a"), SizeIs(1));
}

TEST_F(ReplicatorTest, RefusesASuppliedSnapshotThatWasNotAgreedAndTriesTheNextSupplier) {
  Checkpoint agreed{5, {1}, {7, 7}};
  authenticator.sign(agreed);
  seal(9);
  log.drop_before(5);
  const auto first_supplier = [&] {
    replicator.order_rebuild({5, {member("b"), member("c")}}, now);
    return transport.take<Rebuild>("a").at(0).suppliers.at(0);
  };
  EXPECT_EQ(first_supplier(), member("b"));
  EXPECT_FALSE(follow_from({.stored = Checkpoint{5, {1}, {6, 6}, agreed.mac}, .last = 4}));
  EXPECT_EQ(first_supplier(), member("c"));
  EXPECT_TRUE(follow_from({.stored = agreed, .last = 4}));
}

TEST_F(ReplicatorTest, BelievesNoProgressBeyondWhatItSent) {
  seal(3);
  admit();
  seal(1);
  EXPECT_TRUE(replicator.is_possible({.synced = 3, .executed = 3}));
  EXPECT_FALSE(replicator.is_possible({.synced = 4, .executed = 3}));
  EXPECT_FALSE(replicator.is_possible({.synced = 3, .executed = 4}));
  EXPECT_FALSE(replicator.is_possible({.synced = 3, .executed = 3, .hashes = {{.index = 4}}}));
}

TEST_F(ReplicatorTest, FeedsALaggardALittleAtATime) {
  seal(6, kFeedBytes / 2);
  ASSERT_TRUE(follow_from(intact_log(0)));
  EXPECT_THAT(appended(), ElementsAre(1, 2));
  supervise();
  EXPECT_THAT(appended(), IsEmpty());
  EXPECT_EQ(replicator.next_wake(true, now), now + kFeedPeriod);
  now += kFeedPeriod;
  supervise();
  EXPECT_THAT(appended(), ElementsAre(3, 4));
}

TEST_F(ReplicatorTest, SendsAtMostAWindowMoreThanTheReplicaHasRun) {
  seal(9, kWindowBytes / 4);
  ASSERT_TRUE(follow_from(intact_log(0)));
  for (int times = 0; times < 9; ++times) replicator.feed(now);
  EXPECT_THAT(appended(), ElementsAre(1, 2, 3, 4));
  replicator.on_progress({.synced = 4}, {}, now);
  EXPECT_THAT(appended(), IsEmpty());
  replicator.on_progress({.synced = 4, .executed = 1}, {}, now);
  EXPECT_THAT(appended(), ElementsAre(5));
}

TEST_F(ReplicatorTest, GivesUpOnAnAdmittedFollowerPastTheBound) {
  admit();
  EXPECT_EQ(supervise(kMaxGap), Due::kNothing);
  EXPECT_EQ(supervise(kMaxGap + 1ns), Due::kMarkDown);
}

TEST_F(ReplicatorTest, GivesUpOnAFollowerThatNeedsDroppedEntries) {
  ASSERT_TRUE(follow_from(intact_log(0)));
  seal(3);
  log.drop_before(2);
  EXPECT_EQ(supervise(1s), Due::kDismiss);
  replicator.admit({}, now);
  EXPECT_EQ(supervise(), Due::kMarkDown);
}

TEST_F(ReplicatorTest, ForgetsWhatAClosedSessionHadSynced) {
  seal(3);
  admit();
  replicator.on_progress({.synced = 3, .executed = 3}, {}, now);
  replicator.close_session(now);
  EXPECT_FALSE(replicator.is_following());
  EXPECT_EQ(replicator.synced(), 0u);
  EXPECT_EQ(replicator.executed(), 0u);
}

TEST_F(ReplicatorTest, BacksOffUpToABoundUntilASessionSucceeds) {
  const Duration first = wait_after_closing();
  EXPECT_EQ(wait_after_closing(), 2 * first);
  for (int times = 0; times < 100; ++times) EXPECT_LE(wait_after_closing(), 250ms);
  EXPECT_EQ(wait_after_closing(), 250ms);
  admit();
  EXPECT_EQ(wait_after_closing(), first);
}

TEST_F(ReplicatorTest, AHostThatAnswersNoFenceIsDownUntilItReportsWork) {
  replicator.fence(now);
  now += 100ms;
  supervise();
  EXPECT_EQ(state(), ReplicaState::kCatchingUp);
  now += 1s;
  supervise();
  EXPECT_EQ(state(), ReplicaState::kDown);
  replicator.on_work({}, false, now);
  EXPECT_EQ(state(), ReplicaState::kCatchingUp);
}

TEST_F(ReplicatorTest, AFollowerThatFallsSilentIsDown) {
  seal(1);
  ASSERT_TRUE(follow_from(intact_log(0)));
  now += 2s;
  supervise();
  EXPECT_EQ(state(), ReplicaState::kDown);
}

TEST_F(ReplicatorTest, AFollowerIsNotCalledSlowJustAfterItsAdmission) {
  admit();
  EXPECT_EQ(state(true), ReplicaState::kVoting);
  now += 2s;
  EXPECT_EQ(state(true), ReplicaState::kSlow);
  EXPECT_EQ(state(false), ReplicaState::kVoting);
}

TEST_F(ReplicatorTest, CountsARebuildOnce) {
  replicator.mark_rebuilding();
  EXPECT_TRUE(replicator.admit({}, now));
  EXPECT_FALSE(replicator.admit({}, now));
}

TEST_F(ReplicatorTest, NeedsNoWakingForAFollowerThatHasRunEverything) {
  seal(1);
  admit();
  EXPECT_LT(replicator.next_wake(true, now), RealTime::max());
  replicator.on_progress({.synced = 1, .executed = 1}, {}, now);
  EXPECT_EQ(replicator.next_wake(true, now), RealTime::max());
}

}  // namespace
}  // namespace tercet::protocol
