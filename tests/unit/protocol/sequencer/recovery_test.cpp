#include "protocol/replication/recovery.h"

#include "fixture.h"

namespace tercet::protocol {
namespace {

using testing::ElementsAre;

LogStatus restarted_log(Index last) {
  LogStatus status = intact_log(last);
  status.intact = false;
  return status;
}

LogStatus wiped_disk() { return {.stored = Checkpoint{}}; }

class RecoveryTest : public WithThreeSeats {
 protected:
  // The hosts that one step asks for their logs.
  std::string asked() {
    EXPECT_FALSE(recovery.advance(assignment, now));
    std::string hosts;
    for (const char* host : {"a", "b", "c", "d"}) {
      if (!transport.take<Fetch>(host).empty()) hosts += host;
    }
    return hosts;
  }
  std::string asked_within(Duration time) {
    const std::string at_once = asked();
    now += time;
    return at_once + asked();
  }
  void ask_a_for(Index last) {
    fence("a", intact_log(last));
    fence("b", intact_log(1));
    fence("c", intact_log(1));
    ASSERT_EQ(asked(), "a");
  }
  bool give(const std::string& host, Fetched fetched) {
    return recovery.on_fetched(slot(host), std::move(fetched), now);
  }

  // Of the log that the last gateway sealed. Entry 7 has a snapshot, which entry 8 says was agreed.
  Fetched entries(Index first, Index last) const {
    Fetched fetched;
    Digest previous;
    for (Index index = 1; index <= last; ++index) {
      Entry entry{.index = index, .epoch = {1}, .inputs = SharedBytes(Bytes("pay 100"))};
      entry.format = Format::kSixth;
      entry.archive = {stage};
      entry.checkpoint = index == 7;
      if (index == 8) authenticator.sign(entry.agreed.emplace(Checkpoint{7, {1}}));
      authenticator.sign(entry, previous);
      previous = entry.mac;
      if (index >= first) fetched.entries.push_back(entry);
    }
    return fetched;
  }
  // As the sequencer would.
  void close_session(const std::string& host) {
    recovery.on_session_closed(slot(host));
    follower(host).close_session(now);
  }

  ArchiveStage stage = ArchiveStage::kNone;
  ArchiveHead archive;
  Recovery recovery{kEpoch, authenticator, tracker, log, archive};
};

TEST_F(RecoveryTest, HasNothingToRecoverForAFreshGuest) {
  assignment.fresh = true;
  EXPECT_TRUE(recovery.advance(assignment, now));
  EXPECT_TRUE(log.empty());
}

TEST_F(RecoveryTest, StartsNoFreshGuestThatItsArchiversMayHave) {
  assignment.fresh = true;
  archive = {ArchiveHead::State::kAwaited};
  EXPECT_FALSE(recovery.advance(assignment, now));
  archive = {ArchiveHead::State::kGranted, {{1}, 5}};
  EXPECT_FALSE(recovery.advance(assignment, now));
  EXPECT_EQ(recovery.archive_wait(assignment), ArchiveWaitCause::kSeatsBehind);
}

TEST_F(RecoveryTest, AdoptsNoLogThatEndsBeforeTheArchiveEvenByForce) {
  assignment.forced = true;
  archive = {ArchiveHead::State::kGranted, {{1}, 6}};
  fence("a", intact_log(5));
  fence("b", intact_log(5));
  EXPECT_EQ(asked_within(1h), "");
  EXPECT_THAT(recovery.why_it_waits(assignment), testing::HasSubstr("older than its archive"));
  fence("c", intact_log(6));
  EXPECT_EQ(asked(), "c");
}

TEST_F(RecoveryTest, GivesUpALogThatTheArchiveTurnsOutToPass) {
  archive = {ArchiveHead::State::kAwaited};
  ask_a_for(5);
  ASSERT_TRUE(give("a", entries(1, 5)));
  EXPECT_EQ(asked_within(1h), "");
  archive = {ArchiveHead::State::kGranted, {{1}, 6}};
  EXPECT_EQ(asked_within(1h), "");
}

TEST_F(RecoveryTest, GoesOnFromALogThatAFullSetHasHadOnlyIfThatKnowsOfIt) {
  stage = ArchiveStage::kQuorate;
  ask_a_for(5);
  ASSERT_TRUE(give("a", entries(1, 5)));
  EXPECT_EQ(asked(), "");
  EXPECT_EQ(recovery.archive_wait(assignment), ArchiveWaitCause::kNoQuorum);
  archive = {ArchiveHead::State::kGranted};
  EXPECT_EQ(asked(), "");
  EXPECT_EQ(recovery.archive_wait(assignment), ArchiveWaitCause::kUnknownGuest);
  archive.end = {{1}, 5};
  EXPECT_TRUE(recovery.advance(assignment, now));
}

class RecoveryWithASilentArchiver : public RecoveryTest {
 protected:
  bool adopts(const LogStatus& a, const LogStatus& b, const LogStatus& c) {
    stage = ArchiveStage::kFed;
    assignment.format = Format::kSixth;
    assignment.archivers = {{"a1", "a1:1"}};
    fence("a", a);
    fence("b", b);
    fence("c", c);
    EXPECT_EQ(asked(), "a");
    EXPECT_TRUE(give("a", entries(1, 5)));
    return recovery.advance(assignment, now += 1h);
  }
};

TEST_F(RecoveryWithASilentArchiver, GoesOnIfTwoSeatsHaveNotRestarted) {
  EXPECT_TRUE(adopts(restarted_log(5), intact_log(4), intact_log(4)));
}

// Entry 6 may have been saved on b and c, and archived.
TEST_F(RecoveryWithASilentArchiver, WaitsForItIfTwoHave) {
  EXPECT_FALSE(adopts(intact_log(5), restarted_log(4), restarted_log(4)));
  EXPECT_THAT(recovery.why_it_waits(assignment), testing::HasSubstr("`tercet archiver`"));
  archive = {ArchiveHead::State::kGranted};
  EXPECT_TRUE(recovery.advance(assignment, now));
}

TEST_F(RecoveryTest, NeverTrustsOneSeatAlone) {
  fence("a", intact_log(5));
  EXPECT_EQ(asked_within(1h), "");
}

TEST_F(RecoveryTest, GivesAThirdSeatWhoseLinkHasFailedAMomentBeforeItGoesOnWithTwo) {
  recovery.on_link_lost(slot("c"));
  fence("a", intact_log(5));
  fence("b", intact_log(6));
  EXPECT_EQ(asked_within(5ms), "");
  EXPECT_EQ(asked_within(50ms), "b");
}

// Entry 6 is saved on a and c, and a denies it.
TEST_F(RecoveryTest, WaitsForAThirdSeatThatIsOnlyFarAway) {
  fence("a", intact_log(1));
  fence("b", intact_log(5));
  EXPECT_EQ(asked_within(350ms), "");
  fence("c", intact_log(6));
  EXPECT_EQ(asked(), "c");
}

TEST_F(RecoveryTest, WaitsForASilentThirdSeatAsLongAsTheControllerAllows) {
  assignment.takeover.third_seat_wait = 900ms;
  fence("a", intact_log(1));
  fence("b", intact_log(5));
  EXPECT_EQ(asked_within(850ms), "");
  EXPECT_EQ(asked_within(100ms), "b");
}

TEST_F(RecoveryTest, AdoptsNoLessThanTheLastGatewayHadSaved) {
  assignment.takeover.saved = {{1}, 6};
  recovery.on_link_lost(slot("c"));
  fence("a", intact_log(1));
  fence("b", intact_log(5));
  EXPECT_EQ(asked_within(1h), "");
  EXPECT_THAT(recovery.why_it_waits(assignment), testing::HasSubstr("lack entries"));
  fence("c", intact_log(6));
  EXPECT_EQ(asked(), "c");
  EXPECT_EQ(asked_within(1h), "") << "nor is the only holder passed over for being slow";
}

TEST_F(RecoveryTest, DoesNotWaitAfterACleanHandover) {
  assignment.takeover = {.saved = {{1}, 6}, .is_clean = true};
  fence("a", intact_log(6));
  fence("b", intact_log(5));
  EXPECT_EQ(asked_within(50ms), "a");
}

TEST_F(RecoveryTest, WaitsIfTheLastGatewayWentOnAfterItsHandover) {
  assignment.takeover = {.saved = {{1}, 4}, .is_clean = true};
  fence("a", intact_log(1));
  fence("b", intact_log(5));
  EXPECT_EQ(asked_within(350ms), "");
}

TEST_F(RecoveryTest, PrefersALaterEpochToALongerLog) {
  LogStatus later = intact_log(4);
  later.runs.push_back({4, {2}});
  fence("a", intact_log(9));
  fence("b", later);
  fence("c", intact_log(5));
  EXPECT_EQ(asked(), "b");
}

TEST_F(RecoveryTest, WaitsForAllThreeUnlessTwoAreIntact) {
  fence("a", intact_log(5));
  fence("b", restarted_log(5));
  EXPECT_EQ(asked_within(1h), "");
  fence("c", restarted_log(6));
  EXPECT_EQ(asked(), "c");
}

TEST_F(RecoveryTest, DoesNotGoOnWhenTwoDisksAreLost) {
  fence("a", intact_log(5));
  fence("b", wiped_disk());
  fence("c", wiped_disk());
  EXPECT_EQ(asked_within(1h), "");
}

TEST_F(RecoveryTest, TakesAForgottenSeatForAnEmptyDisk) {
  fence("a", restarted_log(5));
  fence("b", restarted_log(4));
  assignment.forgotten = {{"c"}};
  EXPECT_EQ(asked(), "a");
}

TEST_F(RecoveryTest, NeitherCountsNorAsksALearner) {
  assignment.learner = {member("d"), {"c"}, 2};
  tracker.apply(assignment);
  fence("a", intact_log(5));
  fence("d", intact_log(9));
  EXPECT_EQ(asked_within(1h), "");
  fence("b", intact_log(4));
  EXPECT_EQ(asked_within(1s), "a");
}

TEST_F(RecoveryTest, WhenForcedWaitsLongerAndThenTakesWhatThereIs) {
  assignment.forced = true;
  fence("a", restarted_log(5));
  EXPECT_EQ(asked_within(500ms), "");
  EXPECT_EQ(asked_within(1s), "a");
}

TEST_F(RecoveryTest, DoesNotStartAGuestOverEvenWhenForced) {
  assignment.forced = true;
  for (const char* host : {"a", "b", "c"}) fence(host, wiped_disk());
  EXPECT_EQ(asked_within(1h), "");
}

TEST_F(RecoveryTest, FetchesALongLogPieceByPiece) {
  ask_a_for(5);
  ASSERT_TRUE(give("a", entries(1, 4)));
  EXPECT_EQ(transport.take<Fetch>("a").at(0).from, 5u);
  EXPECT_FALSE(recovery.advance(assignment, now));
  ASSERT_TRUE(give("a", entries(5, 5)));
  EXPECT_TRUE(recovery.advance(assignment, now));
  EXPECT_EQ(std::pair(log.first(), log.last()), std::pair(1ul, 5ul));
}

TEST_F(RecoveryTest, StartsTheLogAgainIfTheSourceHasCutItsOwnMeanwhile) {
  ask_a_for(9);
  ASSERT_TRUE(give("a", entries(1, 3)));
  ASSERT_TRUE(give("a", entries(7, 9)));
  EXPECT_TRUE(recovery.advance(assignment, now));
  EXPECT_EQ(std::pair(log.first(), log.last()), std::pair(7ul, 9ul));
}

TEST_F(RecoveryTest, IgnoresEntriesThatItDidNotAskFor) {
  ask_a_for(5);
  EXPECT_TRUE(give("b", entries(1, 5)));
  EXPECT_TRUE(log.empty());
  ASSERT_TRUE(give("a", entries(1, 5)));
  EXPECT_TRUE(give("a", entries(6, 6)));
  EXPECT_EQ(log.last(), 5u);
}

TEST_F(RecoveryTest, RefusesAnAnswerThatIsNoLog) {
  ask_a_for(5);
  EXPECT_FALSE(give("a", Fetched{}));
  EXPECT_FALSE(give("a", Fetched{{Entry{}}}));
}

TEST_F(RecoveryTest, RefusesAChangedEntry) {
  ask_a_for(5);
  Fetched changed = entries(1, 5);
  changed.entries[3].inputs = SharedBytes(Bytes("pay 900"));
  EXPECT_FALSE(give("a", changed));
  EXPECT_THAT(recovery.why_it_waits(assignment), testing::HasSubstr("no gateway sealed"));
}

TEST_F(RecoveryTest, RefusesATrueEntryThatFollowsAnotherThanItsOwnPredecessor) {
  ask_a_for(5);
  Fetched spliced = entries(1, 5);
  Entry& never_saved = spliced.entries[3];
  never_saved.inputs = SharedBytes(Bytes("pay 5"));
  authenticator.sign(never_saved, never_saved.previous);
  EXPECT_FALSE(give("a", spliced));
}

TEST_F(RecoveryTest, RefusesALogThatStartsAtNoAgreedSnapshot) {
  ask_a_for(9);
  EXPECT_FALSE(give("a", entries(8, 9)));
}

TEST_F(RecoveryTest, TakesALogFromAStoredSnapshotWhoseAgreementWasLost) {
  LogStatus status = intact_log(7);
  status.stored = entries(8, 8).entries[0].agreed;
  fence("a", status);
  fence("b", intact_log(1));
  ASSERT_EQ(asked_within(1s), "a");
  EXPECT_TRUE(give("a", entries(7, 7)));
}

TEST_F(RecoveryTest, RefusesAnOlderLogThanWasClaimed) {
  fence("a", intact_log(3, Epoch{2}));
  fence("b", intact_log(9));
  ASSERT_EQ(asked_within(1s), "a");
  EXPECT_FALSE(give("a", entries(1, 3)));
}

TEST_F(RecoveryTest, RefusesALogThatWonByAnEpochWhichBeginsBeyondItsEnd) {
  LogStatus claim = intact_log(3);
  claim.runs.push_back({4, Epoch{2}});
  fence("a", claim);
  fence("b", intact_log(9));
  fence("c", intact_log(9));
  ASSERT_EQ(asked(), "a");
  EXPECT_FALSE(give("a", entries(1, 3)));
}

TEST_F(RecoveryTest, GoesOnWithoutALiarOnceTheOthersAreEnough) {
  const auto lie = [&] {
    fence("a", intact_log(9));
    EXPECT_EQ(asked_within(100ms), "a");
    EXPECT_FALSE(give("a", Fetched{}));
    close_session("a");
  };
  fence("b", intact_log(5));
  recovery.on_link_lost(slot("c"));
  lie();
  lie();
  fence("a", intact_log(9));
  fence("c", intact_log(4));
  EXPECT_EQ(asked_within(100ms), "b");
}

TEST_F(RecoveryTest, HoldsASourceToTheClaimThatItWasChosenFor) {
  ask_a_for(9);
  fence("a", intact_log(1));
  EXPECT_TRUE(give("a", entries(1, 1)));
  EXPECT_FALSE(recovery.advance(assignment, now));
}

// After a loss of all power, the longest log has lost its beginning.
TEST_F(RecoveryTest, TakesASeatWhoseLogWasRefusedForAnEmptyDisk) {
  fence("a", restarted_log(6));
  fence("b", restarted_log(5));
  fence("c", restarted_log(4));
  ASSERT_EQ(asked(), "a");
  ASSERT_FALSE(give("a", entries(3, 6)));
  close_session("a");
  fence("a", restarted_log(6));
  ASSERT_EQ(asked(), "b");
  EXPECT_TRUE(give("b", entries(1, 5)));
  EXPECT_TRUE(recovery.advance(assignment, now));
}

TEST_F(RecoveryTest, NeverTakesASlowSeatForAnEmptyDisk) {
  fence("a", restarted_log(6));
  fence("b", restarted_log(5));
  fence("c", restarted_log(5));
  ASSERT_EQ(asked(), "a");
  EXPECT_EQ(asked_within(1h), "");
  close_session("a");
  EXPECT_EQ(asked_within(1h), "");
}

TEST_F(RecoveryTest, DoesNotGoOnWhenOneLogIsRefusedAndAnotherDiskIsLost) {
  fence("a", restarted_log(6));
  fence("b", restarted_log(5));
  fence("c", wiped_disk());
  ASSERT_EQ(asked(), "a");
  ASSERT_FALSE(give("a", entries(3, 6)));
  close_session("a");
  EXPECT_EQ(asked_within(1h), "");
}

TEST_F(RecoveryTest, GoesOnWithoutASourceThatNeverGivesItsLog) {
  ask_a_for(5);
  EXPECT_EQ(asked_within(400ms), "");
  EXPECT_EQ(asked_within(200ms), "b");
  EXPECT_EQ(asked_within(3s), "");
  EXPECT_TRUE(give("b", entries(1, 1)));
  EXPECT_TRUE(recovery.advance(assignment, now + 1h));
}

TEST_F(RecoveryTest, GoesBackToASlowSourceIfTheNextGivesNothing) {
  fence("a", intact_log(5));
  fence("b", intact_log(4));
  fence("c", intact_log(3));
  ASSERT_EQ(asked(), "a");
  ASSERT_EQ(asked_within(600ms), "b");
  EXPECT_EQ(asked_within(3s), "");
  EXPECT_EQ(asked_within(2s), "a");
}

// A liar can keep all that it was ever sent, and every entry of that is authentic.
TEST_F(RecoveryTest, GoesOnWithoutASourceThatDolesOutAnEndlessLog) {
  ask_a_for(1'000'000);
  Entry entry{.index = 0, .epoch = {1}, .inputs = SharedBytes(Bytes(1 << 20, 'x'))};
  const RealTime began = now;
  while (asked() != "b") {
    ASSERT_LT(now - began, 7s);
    ++entry.index;
    authenticator.sign(entry, Digest(entry.mac));
    ASSERT_TRUE(give("a", {{entry}}));
    now += 200ms;
    transport.take<Fetch>("a");  // Of the next piece.
  }
}

TEST_F(RecoveryTest, KeepsNothingOfASourceThatWentAway) {
  ask_a_for(5);
  ASSERT_TRUE(give("a", entries(1, 3)));
  ASSERT_EQ(asked(), "a");
  close_session("a");
  EXPECT_EQ(asked_within(1s), "b");
  EXPECT_TRUE(log.empty());
}

TEST_F(RecoveryTest, CarriesForwardTheClockReadingsOfTheAdoptedEpochOnly) {
  const auto with_clock = [](Epoch epoch, Duration time) {
    LogStatus status = intact_log(1);
    status.clock = {epoch, at(time)};
    return status;
  };
  fence("a", with_clock({1}, 7s));
  fence("b", with_clock({2}, 50s));
  fence("c", intact_log(1));
  seal(1);
  EXPECT_THAT(recovery.clock_readings(now + 1s), ElementsAre(at(8s)));
}

}  // namespace
}  // namespace tercet::protocol
