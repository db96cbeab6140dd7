#include "protocol/follower/checkpoint_verifier.h"

#include <gmock/gmock.h>

namespace tercet::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Culprit = CheckpointVerifier::Culprit;

Checkpoint right(Index index) { return {index, {1}, {index}}; }
Checkpoint wrong(Index index) { return {index, {1}, {index, 1}}; }

class CheckpointVerifierTest : public testing::Test {
 protected:
  void own(const std::vector<Checkpoint>& hashes) { verifier.add_own(hashes); }
  void agree(std::initializer_list<Index> indexes) {
    for (const Index index : indexes) ASSERT_TRUE(verifier.add_agreed(right(index)));
  }
  Culprit replay_to(const Checkpoint& hash) {
    verifier.forget_own();
    own({hash});
    return verifier.compare().culprit;
  }

  CheckpointVerifier verifier;
};

TEST_F(CheckpointVerifierTest, ConfirmsAHashOnceWhicheverComesFirst) {
  own({right(5)});
  EXPECT_THAT(verifier.compare().confirmed, IsEmpty());
  agree({5, 9});
  EXPECT_THAT(verifier.compare().confirmed, ElementsAre(right(5)));
  own({right(9)});
  EXPECT_THAT(verifier.compare().confirmed, ElementsAre(right(9)));
  EXPECT_THAT(verifier.compare().confirmed, IsEmpty());
}

TEST_F(CheckpointVerifierTest, ALaterAgreementSettlesEarlierHashesToo) {
  own({right(5), right(9), right(12)});
  agree({9});
  EXPECT_THAT(verifier.compare().confirmed, ElementsAre(right(9)));
  EXPECT_THAT(verifier.take_unsent(), ElementsAre(right(12)));
}

TEST_F(CheckpointVerifierTest, ConfirmsWhatCameBeforeAWrongHashAndNothingAfter) {
  own({right(5), wrong(9), right(12)});
  agree({5, 9, 12});
  const auto [confirmed, culprit] = verifier.compare();
  EXPECT_THAT(confirmed, ElementsAre(right(5)));
  EXPECT_EQ(culprit, Culprit::kReplica);
}

TEST_F(CheckpointVerifierTest, BlamesTheSnapshotWhenAReplayGoesWrongToo) {
  agree({5});
  EXPECT_EQ(replay_to(wrong(5)), Culprit::kReplica);
  EXPECT_EQ(replay_to(wrong(5)), Culprit::kSnapshot);
}

TEST_F(CheckpointVerifierTest, ARightReplayClearsTheSnapshot) {
  agree({5, 9});
  EXPECT_EQ(replay_to(wrong(5)), Culprit::kReplica);
  EXPECT_EQ(replay_to(right(5)), Culprit::kNone);
  EXPECT_EQ(replay_to(wrong(9)), Culprit::kReplica);
}

TEST_F(CheckpointVerifierTest, AReplayThatIsRightOnlyAtFirstDoesNotClearTheSnapshot) {
  agree({5, 9});
  for (const Culprit culprit : {Culprit::kReplica, Culprit::kSnapshot}) {
    EXPECT_EQ(replay_to(right(5)), Culprit::kNone);
    own({wrong(9)});
    EXPECT_EQ(verifier.compare().culprit, culprit);
  }
}

TEST_F(CheckpointVerifierTest, GivesEachHashOnceUnlessToldToResend) {
  own({right(5), right(9)});
  EXPECT_THAT(verifier.take_unsent(), ElementsAre(right(5), right(9)));
  agree({5});
  verifier.compare();
  own({right(12)});
  EXPECT_THAT(verifier.take_unsent(), ElementsAre(right(12)));
  verifier.resend();
  EXPECT_THAT(verifier.take_unsent(), ElementsAre(right(9), right(12)));
  verifier.forget_own();
  own({right(5)});
  EXPECT_THAT(verifier.take_unsent(), ElementsAre(right(5)));
}

TEST_F(CheckpointVerifierTest, IgnoresAnAgreementThatIsNotTheLatest) {
  agree({9});
  EXPECT_FALSE(verifier.add_agreed(wrong(9)));
  EXPECT_FALSE(verifier.add_agreed(right(5)));
  EXPECT_EQ(replay_to(right(9)), Culprit::kNone);
}

TEST_F(CheckpointVerifierTest, ForgetsAgreementsThatAreStoredOrVoid) {
  agree({5, 9, 12});
  verifier.forget_agreed_through(5);
  verifier.forget_agreed_after(9);
  own({wrong(5), right(9), wrong(12)});
  const auto [confirmed, culprit] = verifier.compare();
  EXPECT_THAT(confirmed, ElementsAre(right(9)));
  EXPECT_EQ(culprit, Culprit::kNone);
}

}  // namespace
}  // namespace tercet::protocol
