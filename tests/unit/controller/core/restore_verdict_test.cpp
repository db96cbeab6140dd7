#include "controller/recovery/restore_verdict.h"

#include <gtest/gtest.h>

namespace tercet::controller {
namespace {

using enum RestoreVerdict::Kind;

std::vector<RestoreSource> every_restore_source() {
  std::vector<RestoreSource> sources;
  for (unsigned bits = 0; bits < 32; ++bits) {
    const auto bit = [bits](unsigned at) { return (bits >> at & 1) != 0; };
    for (unsigned hold = 0; hold <= static_cast<unsigned>(Hold::kSalvage); ++hold)
      sources.push_back({bit(0), bit(1), bit(2), bit(3), bit(4), static_cast<Hold>(hold)});
  }
  return sources;
}

TEST(JudgeRestore, ASourceThatLacksNothingServes) {
  for (const Hold hold : {Hold::kNone, Hold::kDraining, Hold::kStopping}) {
    EXPECT_EQ(judge_restore(
                  {.reaches_head = true, .has_every_reply = true, .may_call = true, .hold = hold}),
              (RestoreVerdict{kExact, Hold::kNone}));
  }
}

TEST(JudgeRestore, OneThatMayLackRepliesWaitsUnlessThatIsAccepted) {
  EXPECT_EQ(judge_restore({.reaches_head = true}), (RestoreVerdict{kShort, Hold::kPossibleLoss}));
  EXPECT_EQ(judge_restore({.reaches_head = true, .is_loss_accepted = true}),
            (RestoreVerdict{kShort, Hold::kNone}));
}

TEST(JudgeRestore, OnlyAChosenMomentOfAGuestWithNoOriginsSkipsAForksReview) {
  for (const RestoreSource& source : every_restore_source()) {
    const RestoreVerdict verdict = judge_restore(source);
    EXPECT_EQ(verdict.kind == kFork, !source.reaches_head);
    if (verdict.kind == kFork && (source.may_call || !source.is_chosen_moment)) {
      EXPECT_EQ(verdict.hold, Hold::kReview);
    }
  }
  EXPECT_EQ(judge_restore({.is_chosen_moment = true}), (RestoreVerdict{kFork, Hold::kNone}));
}

TEST(JudgeRestore, ASecondRestoreIsNoWayRoundTheWordThatTheFirstAwaited) {
  for (const RestoreSource& source : every_restore_source()) {
    if (source.hold == Hold::kReview) {
      EXPECT_EQ(judge_restore(source).hold, Hold::kReview);
    } else if (source.hold == Hold::kPossibleLoss && source.reaches_head &&
               !source.is_loss_accepted) {
      EXPECT_EQ(judge_restore(source), (RestoreVerdict{kShort, Hold::kPossibleLoss}));
    }
  }
}

}  // namespace
}  // namespace tercet::controller
