#include "protocol/follower/proposer.h"

#include <gmock/gmock.h>

#include "fake_disk.h"
#include "protocol/core/limits.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::Gt;
using testing::IsEmpty;

constexpr Timing kTiming{.tick = 5ms, .grace = 25ms};

Entry batch(Duration anchor) { return {.anchor = at(anchor), .inputs = SharedBytes(Bytes("x"))}; }

// The replica keeps up throughout. The log holds one empty entry, with anchor 100 ms.
class ProposerTest : public testing::Test {
 protected:
  ProposerTest() {
    log.start_from(Checkpoint{});
    append({.anchor = at(100ms)});
    sync();
  }

  Proposer::Position position() const {
    return {RealTime(clock.time_since_epoch()), clock, log.entries().last()};
  }
  void start(Index first_undecided, Duration last_decision = 0ns) {
    proposer.start(first_undecided, at(last_decision), position());
  }
  void append(Entry entry, Duration late = 0ns) {
    entry.index = log.entries().last() + 1;
    clock = entry.anchor + late;
    log.append(std::move(entry), position().now);
    proposer.on_appended(position());
  }
  void append_decided(Index index, Duration anchor) {
    Entry entry = batch(anchor);
    entry.decisions = {{index, entry.anchor}};
    append(entry);
  }
  void sync() { log.on_synced(disk.last_ticket()); }
  std::vector<Proposal> proposals() {
    sync();
    return proposer.take_synced_proposals();
  }
  std::optional<VirtualTime> offer() { return proposer.renew_offer(); }

  VirtualTime clock;
  FakeDisk disk;
  DurableLog log{{}, disk};
  Tracer tracer{GuestId{1}};
  Proposer proposer{kTiming, log, tracer};
};

TEST_F(ProposerTest, SaysNothingUntilItIsStarted) {
  append(batch(105ms));
  EXPECT_THAT(proposals(), IsEmpty());
  EXPECT_EQ(offer(), std::nullopt);
}

TEST_F(ProposerTest, GivesAProposalOnceAndOnlyWhenItIsOnDisk) {
  start(2);
  append(batch(105ms));
  log.on_synced(disk.last_ticket() - 1);
  EXPECT_FALSE(proposer.has_synced_proposals());
  EXPECT_THAT(proposer.take_synced_proposals(), IsEmpty());
  EXPECT_THAT(proposals(), ElementsAre(FieldsAre(2, at(105ms))));
  EXPECT_EQ(disk.read_back().note(2).proposal, at(105ms));
  EXPECT_THAT(proposals(), IsEmpty());
}

TEST_F(ProposerTest, ProposesTheAnchorWithinItsGraceAndALaterTimeBeyondIt) {
  start(2);
  append(batch(105ms), 20ms);
  append(batch(110ms), 40ms);
  EXPECT_THAT(proposals(), ElementsAre(FieldsAre(2, at(105ms)), FieldsAre(3, Gt(clock))));
}

TEST_F(ProposerTest, StartsWithTheUndecidedBatchesAlreadyInItsLog) {
  append(batch(105ms));
  append(batch(110ms));
  append({.anchor = at(115ms)});
  start(3);
  EXPECT_THAT(proposals(), ElementsAre(FieldsAre(3, at(110ms))));
}

TEST_F(ProposerTest, SkipsBatchesThatWereDecidedBeforeTheyReachedIt) {
  start(3);
  append(batch(105ms));
  EXPECT_THAT(proposals(), IsEmpty());
}

TEST_F(ProposerTest, ProposesNothingBeforeTheLastDecision) {
  start(2, 200ms);
  append(batch(105ms));
  EXPECT_THAT(proposals(), ElementsAre(FieldsAre(2, at(200ms))));
  EXPECT_EQ(offer(), at(200ms));
}

TEST_F(ProposerTest, ItsProposalsNeverDecrease) {
  start(2);
  append(batch(105ms), 100ms);
  append(batch(110ms));
  const std::vector<Proposal> made = proposals();
  EXPECT_EQ(made.at(1).time, made.at(0).time);
}

TEST_F(ProposerTest, RepeatsToANewGatewayWhatItProposedToTheOldOne) {
  start(2);
  append(batch(105ms));
  proposer.stop();
  EXPECT_THAT(proposals(), IsEmpty());
  clock += 1s;
  start(2);
  EXPECT_THAT(proposals(), ElementsAre(FieldsAre(2, at(105ms))));
}

TEST_F(ProposerTest, DoesNotRepeatAProposalThatABrokenClockMade) {
  append(batch(105ms));
  log.write_proposal({2, clock + kMaxProposalLead + 1ns});
  start(2);
  EXPECT_THAT(proposals(), ElementsAre(FieldsAre(2, at(105ms))));
}

TEST_F(ProposerTest, DropsAProposalWhoseBatchACheckpointHasCut) {
  start(2);
  append(batch(105ms));
  append({.anchor = at(110ms), .checkpoint = true});
  log.start_from({.index = 3});
  EXPECT_THAT(proposals(), IsEmpty());
}

TEST_F(ProposerTest, OffersOnceForEachEntryThatItHasSynced) {
  start(2);
  EXPECT_TRUE(offer());
  EXPECT_FALSE(offer());
  append({.anchor = at(105ms)});
  EXPECT_FALSE(offer());
  sync();
  EXPECT_TRUE(offer());
}

TEST_F(ProposerTest, OffersAgainWhenRestarted) {
  start(2);
  EXPECT_TRUE(offer());
  proposer.stop();
  EXPECT_FALSE(offer());
  start(2);
  EXPECT_TRUE(offer());
}

TEST_F(ProposerTest, OffersNoAnchorBeforeItsLastProposal) {
  start(2);
  append(batch(105ms), /*late=*/100ms);
  const VirtualTime proposed = proposals().at(0).time;
  EXPECT_GT(proposed, at(200ms));
  EXPECT_EQ(offer(), proposed);
}

TEST_F(ProposerTest, ProposesForADecidedBatchOnlyIfItsOfferDidNotCoverIt) {
  start(2);
  ASSERT_TRUE(offer());
  append_decided(2, 900ms);
  append_decided(3, 925ms);
  append_decided(4, 930ms);
  EXPECT_THAT(proposals(), ElementsAre(testing::Field(&Proposal::batch, 4)));
}

TEST_F(ProposerTest, MakesNoOfferWithAGraceUnderTwoTicks) {
  Proposer strict({.tick = 5ms, .grace = 9ms}, log, tracer);
  strict.start(2, {}, position());
  EXPECT_EQ(strict.renew_offer(), std::nullopt);
}

}  // namespace
}  // namespace tercet::protocol
