#include "common/base/loop_shares.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(LoopShares, ATenantWhoseQueriesAreDearGetsAFifthOfTheLoopAndOthersAllOfTheirs) {
  LoopShares shares;
  Duration of_ann{};
  for (RealTime now; now < RealTime(100s); now += 20ms) {
    if (shares.has_left("ann", now)) {
      shares.charge("ann", 200ms, now);
      of_ann += 200ms;
    }
    ASSERT_TRUE(shares.has_left("bob", now));
    shares.charge("bob", 2ms, now);
  }
  EXPECT_GE(of_ann, 20s);
  EXPECT_LE(of_ann, 21s);
}

}  // namespace
}  // namespace tercet
