#include "controller/policy/evidence.h"

#include <gmock/gmock.h>

namespace tercet::controller {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const HostId kA{"a"}, kB{"b"}, kC{"c"}, kD{"d"};

class EvidenceTest : public testing::Test {
 protected:
  EvidenceTest() {
    for (const HostId& seat : config.seats) hold(seat, 10);
  }

  ReplicaOnDisk& hold(const HostId& host, Index last) {
    answered.insert(host);
    return holdings[host] = {config, std::nullopt, config.epoch, last, true};
  }
  void take_away(const HostId& host) {
    holdings.erase(host);
    answered.erase(host);
  }
  void give_notice_of_d_for_c(const HostId& host) {
    holdings.at(host).notice = {config.epoch, config.version + 1, config.seats, kC, kD};
  }
  Result<Revival> proof() const { return prove({holdings, answered, lost}, {}); }
  std::string refusal() const { return proof() ? "none" : proof().error().message; }

  ReplicaConfig config{
      .epoch = {3}, .version = 5, .lineage = {.first_seats = {kA, kB, kC}}, .seats = {kA, kB, kC}};
  std::map<HostId, ReplicaOnDisk> holdings;
  std::set<HostId> answered;
  std::set<HostId> lost;
};

TEST_F(EvidenceTest, ThreeSeatsProveItAndAcceptWhatIsWritten) {
  holdings.at(kB).last_epoch = {uint64_t{1} << 30};
  const Revival revival = proof().value();
  EXPECT_THAT(revival.seats, ElementsAre(kA, kB, kC));
  EXPECT_GT(revival.epoch, holdings.at(kB).last_epoch);
  EXPECT_TRUE((ReplicaConfig{.epoch = revival.epoch, .lineage = revival.lineage}.follows(config)));
}

TEST_F(EvidenceTest, ASecondRebuildThatNoDiskHeardOfTakesALaterEpoch) {
  const WallTime now(1'800'000'000s);
  EXPECT_LT(prove({holdings, answered, lost}, now)->epoch,
            prove({holdings, answered, lost}, now + 1s)->epoch);
}

TEST_F(EvidenceTest, WaitsForASeatUntilItIsDeclaredLost) {
  take_away(kC);
  EXPECT_THAT(refusal(), HasSubstr("--lost c"));
  lost = {kC};
  EXPECT_TRUE(proof());
}

TEST_F(EvidenceTest, ASeatThatHasDeletedItMayHaveSeenAStop) {
  holdings.erase(kC);
  EXPECT_THAT(refusal(), HasSubstr("may have been stopped"));
}

TEST_F(EvidenceTest, OneLostDiskAndOneHalfFilledAreTooMany) {
  take_away(kC);
  lost = {kC};
  holdings.at(kB).whole = false;
  EXPECT_THAT(refusal(), HasSubstr("may be missing"));
  const Revival guessed = guess({holdings, answered, lost}, {}).value();
  EXPECT_TRUE(guessed.forced);
  EXPECT_EQ(guessed.lineage.forced_recoveries, 1u);
}

TEST_F(EvidenceTest, OneNoticeMakesItWaitForTheLearner) {
  give_notice_of_d_for_c(kA);
  EXPECT_THAT(refusal(), HasSubstr("no answer from d"));
}

TEST_F(EvidenceTest, OfLeaverAndLearnerSeatsTheOneThatIsFurtherOn) {
  give_notice_of_d_for_c(kA);
  hold(kD, 11);
  EXPECT_THAT(proof()->seats, ElementsAre(kA, kB, kD));
  hold(kD, 9);
  EXPECT_THAT(proof()->seats, ElementsAre(kA, kB, kC));
}

TEST_F(EvidenceTest, AFourthSeatThatMayHaveJoinedIsSeated) {
  holdings.at(kA).notice = {config.epoch, config.version + 1, config.seats, {}, kD};
  EXPECT_THAT(refusal(), HasSubstr("no answer from d"));
  hold(kD, 9);
  EXPECT_THAT(proof()->seats, ElementsAre(kA, kB, kC, kD));
}

TEST_F(EvidenceTest, ASeatThatMayHaveRetiredIsSeated) {
  holdings.at(kA).notice = {config.epoch, config.version + 1, {kA, kB, kC, kD}, kC, {}};
  hold(kD, 9);
  EXPECT_THAT(proof()->seats, ElementsAre(kA, kB, kC, kD));
}

TEST_F(EvidenceTest, ALaterReplicaConfigTakesANoticeBack) {
  give_notice_of_d_for_c(kA);
  holdings.at(kB).config.version += 2;
  EXPECT_THAT(proof()->seats, ElementsAre(kA, kB, kC));
}

TEST_F(EvidenceTest, AFormerSeatIsLeftOut) {
  config.seats = {kA, kB, kD};
  ++config.version;
  ++config.lineage.swaps;
  hold(kD, 10);
  EXPECT_THAT(proof()->seats, ElementsAre(kA, kB, kD));
}

TEST_F(EvidenceTest, RefusesDisksThatHaveGoneSeparateWays) {
  ++holdings.at(kA).config.lineage.swaps;
  ++holdings.at(kB).config.epoch.value;
  EXPECT_THAT(refusal(), HasSubstr("different copies of etcd"));
}

TEST_F(EvidenceTest, RefusesAGuestThatWasStillStarting) {
  for (auto& [host, holding] : holdings) holding.config.lineage = {};
  EXPECT_THAT(refusal(), HasSubstr("still starting"));
  EXPECT_FALSE(guess({holdings, answered, lost}, {})->lineage.is_fresh());
}

}  // namespace
}  // namespace tercet::controller
