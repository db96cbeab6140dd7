#include "gateway/front/upload_pacer.h"

#include <gtest/gtest.h>

namespace tercet::front {
namespace {

constexpr size_t kMib = 1 << 20;

class PassedUploads : public testing::Test {
 protected:
  // Of a hundred that come at once.
  int count_admitted(Duration waited) {
    int admitted = 0;
    for (int each = 0; each < 100; ++each) admitted += pacer.admit_passed(&spec, kMib, waited, now);
    return admitted;
  }

  const GuestSpec spec{.id = {1}, .bandwidth_mib = 16};
  const RealTime now{1h};
  UploadPacer pacer;
};

TEST_F(PassedUploads, NewOnesGetTheBurstAndAQuarterOfASecond) { EXPECT_EQ(count_admitted(0ns), 6); }

TEST_F(PassedUploads, ThoseThatWaitedForAMoveAreAdmittedWithinABoundAndTakeNoTurnOfNewOnes) {
  EXPECT_EQ(count_admitted(500ms), 2 + 4 * 16);
  EXPECT_EQ(pacer.take(&spec, kMib, now), now);
  EXPECT_TRUE(pacer.admit_passed(&spec, kMib, 0ns, now));
}

}  // namespace
}  // namespace tercet::front
