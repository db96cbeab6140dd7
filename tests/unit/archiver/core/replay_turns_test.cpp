#include "archiver/core/replay_turns.h"

#include <gtest/gtest.h>

namespace tercet::archive {
namespace {

TEST(ReplayTurnsTest, OneTenantMayFillTheUsualPlacesAndAnotherStillBegins) {
  ReplayTurns turns(2);
  EXPECT_EQ(turns.begin({"ann", "ann", "ann"}), 0u);
  EXPECT_EQ(turns.begin({"ann", "ann"}), 0u);
  EXPECT_FALSE(turns.begin({"ann"}));
  EXPECT_EQ(turns.begin({"ann", "bob", "bob", "eve"}), 1u);
  EXPECT_FALSE(turns.begin({"ann", "bob", "eve"}));
  turns.end("ann");
  EXPECT_EQ(turns.begin({"ann", "bob", "eve"}), 2u);
}

TEST(ReplayTurnsTest, AFreePlaceGoesToTheTenantWithTheFewest) {
  ReplayTurns turns(4);
  for (const char* tenant : {"ann", "ann", "bob"}) ASSERT_TRUE(turns.begin({tenant}));
  EXPECT_EQ(turns.begin({"ann", "bob"}), 1u);
  EXPECT_FALSE(turns.begin({}));
}

}  // namespace
}  // namespace tercet::archive
