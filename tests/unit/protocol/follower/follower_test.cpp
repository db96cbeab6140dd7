#include "protocol/follower/follower.h"

#include <gtest/gtest.h>

#include "protocol/core/authenticator.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

// A new seat that has just given its status.
class FencedFollower : public testing::Test, private Follower::Effects {
 protected:
  static constexpr Session kSession{{1}, 1};

  FencedFollower() { seat.receive(kSession, Fence{}, {}); }

  bool has_given_up() const {
    return std::holds_alternative<Lost>(sent.back()) && seat.refusal(kSession, Append{});
  }

  static Entry signed_entry(Entry entry) {
    entry.epoch = kSession.epoch;
    LogAuthenticator("", {}).sign(entry, {});
    return entry;
  }
  void append(const Entry& entry) {
    seat.receive(kSession, Append{signed_entry(entry)},
                 {.now = RealTime(entry.anchor.time_since_epoch())});
    seat.on_synced(1);
  }

  Ticket ticket = 1;  // Of its writes. append() syncs only the first.
  std::vector<ToSequencer> sent;
  Follower seat{GuestSpec{}, kSession.epoch, FollowerLog{}, Checkpoint{}, *this};

 private:
  void send(Session, const ToSequencer& message) override { sent.push_back(message); }
  Ticket write(const LogRecord&) override { return ticket; }
  void discard_replica() override {}
  void restore_replica() override {}
  void install_snapshot(const Rebuild&) override {}
  void store(const Checkpoint&) override {}
  void repeat_open_outputs() override {}
  Ticket write_notice(const SwapNotice&) override { return 1; }
};

TEST_F(FencedFollower, FollowsFromTheEndOfItsLog) {
  seat.receive(kSession, Follow{.keep = 0}, {});
  EXPECT_FALSE(has_given_up());
  EXPECT_TRUE(seat.next_report());
}

TEST_F(FencedFollower, DoesNotFollowFromAnEntryThatItLacks) {
  seat.receive(kSession, Follow{.keep = 1, .end = 1}, {});
  EXPECT_TRUE(has_given_up());
}

TEST_F(FencedFollower, DoesNotFollowOnceItHasGivenUpItsSnapshot) {
  seat.receive(kSession, Rebuild{}, {});
  seat.receive(kSession, Follow{.keep = 0}, {});
  EXPECT_TRUE(has_given_up());
}

// It has logged a batch that waits for its decision.
class FollowerWithABatch : public FencedFollower {
 protected:
  FollowerWithABatch() {
    seat.on_replica_ready();
    seat.receive(kSession, Follow{}, {});
    append({.index = 1});
    append({.index = 2, .anchor = at(8ms), .inputs = SharedBytes(inputs)});
    seat.on_outcome({.executed = seat.next_plan().value().through});
    seat.receive(kSession, Admit{}, {});
  }

  LogStatus status_for_a_new_gateway() {
    for (uint64_t number = 1; number <= 2; ++number) seat.receive({{2}, number}, Fence{}, {});
    return std::get<LogStatus>(sent.back());
  }

  const std::shared_ptr<Bytes> inputs = std::make_shared<Bytes>("pay 100");
};

TEST_F(FollowerWithABatch, VouchesForASoundLog) {
  const LogStatus status = status_for_a_new_gateway();
  EXPECT_EQ(std::tuple(status.last, status.intact, status.whole), std::tuple(2, true, true));
}

TEST_F(FollowerWithABatch, OffersNoDamagedEntryToANewGateway) {
  (*inputs)[4] = '9';
  const LogStatus status = status_for_a_new_gateway();
  EXPECT_EQ(std::tuple(status.last, status.intact, status.whole), std::tuple(1, false, false));
}

// No checksum covers the index of the log's first entry.
class FollowerWithAFlippedIndex : public FollowerWithABatch,
                                  public testing::WithParamInterface<int> {
 protected:
  FollowerWithAFlippedIndex() {
    // NOLINTNEXTLINE(*-const-cast)
    const_cast<FollowerLog&>(seat.log()).renumber_from(1 ^ Index{1} << GetParam());
  }
};

TEST_P(FollowerWithAFlippedIndex, TellsANewGatewayWhereItsLogReallyEnds) {
  const LogStatus status = status_for_a_new_gateway();
  EXPECT_EQ(std::tuple(status.runs.at(0).index, status.last, status.intact),
            std::tuple(1, 2, false));
}

TEST_P(FollowerWithAFlippedIndex, TakesNoEntryInTheWrongPlace) {
  append({.index = seat.log().last() + 1, .anchor = at(16ms)});
  EXPECT_TRUE(has_given_up());
  EXPECT_EQ(seat.log().last(), 2);
}

TEST_P(FollowerWithAFlippedIndex, RunsNothingFromTheWrongPlace) {
  EXPECT_FALSE(seat.next_plan());
  EXPECT_TRUE(has_given_up());
}

INSTANTIATE_TEST_SUITE_P(Bits, FollowerWithAFlippedIndex, testing::Values(0, 1, 40, 63));

TEST_F(FollowerWithABatch, RunsNoBatchThatWasDamagedWhileItWaited) {
  (*inputs)[4] = '9';
  append({.index = 3, .anchor = at(16ms), .decisions = {{2, at(8ms)}}});
  EXPECT_FALSE(seat.next_plan());
  EXPECT_EQ(std::get<Lost>(sent.back()).cause, Lost::Cause::kDiverged);
}

TEST_F(FollowerWithABatch, DoesNotWaitForeverAtABatchWhoseIndexIsDamaged) {
  const_cast<Entry&>(seat.log()[2]).index ^= 4;  // NOLINT(*-const-cast)
  append({.index = 3, .anchor = at(16ms), .decisions = {{2, at(8ms)}}});
  EXPECT_FALSE(seat.next_plan());
  EXPECT_TRUE(has_given_up());
  EXPECT_EQ(seat.log().last(), 1);
}

TEST_F(FollowerWithABatch, LogsNoEntryThatArrivesDamaged) {
  Entry entry = signed_entry({.index = 3, .anchor = at(16ms)});
  entry.skips = true;
  seat.receive(kSession, Append{entry}, {});
  EXPECT_TRUE(has_given_up());
  EXPECT_EQ(seat.log().last(), 2);
}

// Its replica has run a batch whose sync is still under way.
class FollowerAheadOfItsDisk : public FollowerWithABatch {
 protected:
  FollowerAheadOfItsDisk() {
    ticket = 2;
    append({.index = 3, .anchor = at(16ms), .decisions = {{2, at(8ms)}}});
    seat.on_outcome({.outputs = {{OutputKind::kReply, 1, at(8ms), SharedBytes(Bytes("paid"))}},
                     .hashes = {{.index = 3, .epoch = kSession.epoch}},
                     .executed = seat.next_plan().value().through,
                     .demand = {.next_activity = at(50ms)},
                     .reached = at(24ms)});
  }

  Progress report() {
    seat.report(RealTime(100ms));
    return std::get<Progress>(sent.back());
  }
  void expect_nothing_of_the_batch() {
    const Progress progress = report();
    EXPECT_LT(progress.executed, 3);
    EXPECT_EQ(progress.reached, VirtualTime{});
    EXPECT_FALSE(progress.demand.next_activity);
    EXPECT_TRUE(progress.outputs.empty());
    EXPECT_TRUE(progress.hashes.empty());
  }
};

TEST_F(FollowerAheadOfItsDisk, TellsNothingOfItUntilTheSyncAndThenAllInOneReport) {
  seat.on_synced(1);  // An earlier one.
  expect_nothing_of_the_batch();
  seat.on_synced(2);
  const Progress progress = report();
  EXPECT_EQ(std::tuple(progress.synced, progress.executed, progress.reached),
            std::tuple(3, 3, at(24ms)));
  EXPECT_EQ(progress.demand.next_activity, at(50ms));
  EXPECT_EQ(std::tuple(progress.outputs.size(), progress.hashes.size()), std::tuple(1, 1));
}

TEST_F(FollowerAheadOfItsDisk, RunsNoFurtherUntilTheSyncAndDoesNotWaitForTheNext) {
  ticket = 3;
  append({.index = 4, .anchor = at(56ms)});
  EXPECT_FALSE(seat.next_plan());
  seat.on_synced(2);
  EXPECT_EQ(seat.next_plan().value().through, 4);
  EXPECT_EQ(report().executed, 3);
}

TEST_F(FollowerAheadOfItsDisk, ForgetsWhatCameOfAnEntryThatIsTakenBack) {
  constexpr Session kNext{kSession.epoch, 2};
  seat.receive(kNext, Fence{}, {});
  seat.receive(kNext, Follow{.keep = 2, .end = 2}, {});
  seat.on_replica_ready();
  seat.receive(kNext, Admit{}, {});
  seat.on_synced(2);
  expect_nothing_of_the_batch();
}

// Its replica is stuck in a plan, just past a checkpoint that the others have agreed on. So the
// log has been cut beyond the last entry that the replica finished.
class FollowerStuckPastACheckpoint : public FencedFollower {
 protected:
  static constexpr Checkpoint kAgreed{.index = 3, .epoch = kSession.epoch};
  static constexpr Duration kLater = 100ms;

  FollowerStuckPastACheckpoint() {
    seat.on_replica_ready();
    seat.receive(kSession, Follow{}, {});
    append({.index = 1});
    seat.on_outcome({.executed = seat.next_plan().value().through});
    seat.receive(kSession, Admit{.proposes = true, .first_undecided = 2}, {});
    append({.index = 2, .anchor = at(5ms)});
    append({.index = 3, .anchor = at(10ms), .checkpoint = true});
    append({.index = 4, .anchor = at(15ms), .agreed = kAgreed});
    EXPECT_TRUE(seat.next_plan());
    seat.on_outcome({.hashes = {kAgreed}});
    seat.on_stored(kAgreed);
  }

  Progress report_later() {
    seat.report(RealTime(kLater));
    return std::get<Progress>(sent.back());
  }
};

TEST_F(FollowerStuckPastACheckpoint, StillOffersSinceItsLogIsUpToDate) {
  const Progress progress = report_later();
  EXPECT_EQ(progress.synced, 4);
  EXPECT_EQ(progress.offer, VirtualTime{});
}

TEST_F(FollowerStuckPastACheckpoint, StillProposesTheAnchor) {
  append({.index = 5, .anchor = at(kLater), .inputs = SharedBytes(Bytes("input"))});
  EXPECT_EQ(report_later().proposals.at(0).time, at(kLater));
}

TEST_F(FollowerStuckPastACheckpoint, SaysSoIfItsOutputsDoNotFitInOneReport) {
  const SharedBytes line(Bytes(1 << 20, 'x'));
  seat.on_outcome({.outputs = std::vector(6, Output{OutputKind::kLog, 1, at(5ms), line})});
  EXPECT_TRUE(report_later().owes_outputs);
  EXPECT_FALSE(report_later().owes_outputs);
}

}  // namespace
}  // namespace tercet::protocol
