#include <gmock/gmock.h>

#include "protocol/archive/messages.h"

namespace tercet::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<size_t> majority_of(const std::vector<SetView>& views) {
  std::vector<const SetView*> pointers;
  pointers.reserve(views.size());
  for (const SetView& view : views) pointers.push_back(&view);
  return find_majority(pointers);
}

TEST(Majority, IsAnyTwoOfThreeThatNameEachOthersStarts) {
  const SetView first{3, {{"a1", 1}, {"a2", 2}, {"a3", 3}}};
  const SetView second{3, {{"a2", 2}, {"a1", 1}, {"a3", 9}}};
  EXPECT_THAT(majority_of({first, second}), ElementsAre(0, 1));
  EXPECT_THAT(majority_of({first, {}}), IsEmpty());
}

TEST(Majority, LeavesOutAnAnswerFromBeforeARestart) {
  const SetView before{3, {{"a1", 1}, {"a2", 2}, {"a3", 3}}};
  const SetView second{3, {{"a2", 2}, {"a1", 7}, {"a3", 3}}};
  const SetView third{3, {{"a3", 3}, {"a1", 7}, {"a2", 2}}};
  EXPECT_THAT(majority_of({before, second}), IsEmpty());
  EXPECT_THAT(majority_of({before, second, third}), ElementsAre(1, 2));
}

TEST(Majority, LeavesOutAnArchiverThatHasBeenForgotten) {
  EXPECT_THAT(majority_of({{3, {{"a1", 1}, {"a2", 2}}}, {3, {{"a3", 3}, {"a1", 1}, {"a2", 2}}}}),
              IsEmpty());
}

TEST(Majority, GoesByTheSizeThatTheArchiversState) {
  EXPECT_THAT(majority_of({{1, {{"a1", 1}}}}), ElementsAre(0));
  EXPECT_THAT(majority_of({{3, {{"a1", 1}}}}), IsEmpty());
}

TEST(Promises, GrantAnEpochToOneClaimant) {
  const Promise granted{1, {5}, 77};
  EXPECT_TRUE(granted.may_grant({1, {5}, 77}));
  EXPECT_FALSE(granted.may_grant({1, {5}, 78}));
  EXPECT_FALSE(granted.may_grant({1, {4}, 77}));
  EXPECT_TRUE(granted.may_grant({1, {6}, 78}));
  EXPECT_TRUE(granted.may_grant({2, {1}, 78}));
}

TEST(Promises, ThatDisagreeOnTheClaimantAreGrantedToNeitherAgain) {
  Promise merged{1, {5}, 77};
  merged.merge({1, {5}, 78});
  EXPECT_FALSE(merged.may_grant({1, {5}, 77}));
  EXPECT_FALSE(merged.may_grant({1, {5}, 78}));
}

Standing standing_at(Index index, bool vouches, uint32_t set_size = 3) {
  return {.head = {0, {1}, index}, .vouches = vouches, .set_size = set_size};
}

TEST(Standings, TakeTheFurthestHeadAndVouchOnlyByEnoughPeers) {
  Standing emptied;
  emptied.take(std::array{standing_at(5, true), standing_at(20, false)});
  EXPECT_EQ(emptied.head.index, 20);
  EXPECT_FALSE(emptied.vouches);
  emptied.take(std::array{standing_at(5, true), standing_at(20, true)});
  EXPECT_TRUE(emptied.vouches);
}

TEST(Standings, OfAnArchiverThatWasAloneAreEnough) {
  Standing added;
  added.take(std::array{standing_at(20, true, 1)});
  EXPECT_TRUE(added.vouches);
}

}  // namespace
}  // namespace tercet::archive
