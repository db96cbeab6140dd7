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

TEST_F(PassedUploads, ALargeOneGetsNoSmallOneRefused) {
  EXPECT_TRUE(pacer.take(&spec, 16 * kMib, now));
  EXPECT_TRUE(pacer.admit_passed(&spec, 16 * kMib, 0ns, now));
  EXPECT_TRUE(pacer.admit_passed(&spec, 6000, 0ns, now));
}

TEST(Uploads, ALineThatRetriesKeepLongIsCutToASecond) {
  UploadPacer pacer;
  Duration last_wait{};
  for (RealTime now{1h}; now < RealTime(1h + 30s); now += 20ms) {
    const auto turn = pacer.take(nullptr, kMib, now);
    if (turn) last_wait = *turn - now;
    if (turn && last_wait > 3s) pacer.on_wasted(std::nullopt, kMib);
  }
  EXPECT_LE(last_wait, 1s);
}

TEST(Uploads, ALineIsCutFurtherIfClientsGiveUpWithinASecond) {
  UploadPacer pacer;
  Duration last_wait{};
  for (RealTime now{1h}; now < RealTime(1h + 30s); now += 20ms) {
    const auto turn = pacer.take(nullptr, kMib, now);
    if (turn) last_wait = *turn - now;
    if (turn && last_wait > 500ms) pacer.on_wasted(std::nullopt, kMib);
  }
  EXPECT_LE(last_wait, 500ms);
}

TEST(Uploads, ClientsThatWaitAreNotRefusedHoweverLongTheyKeepALine) {
  UploadPacer pacer;
  RealTime now{1h};
  for (int waiting = 0; waiting < 8; ++waiting) pacer.take(nullptr, 16 * kMib, now);
  while ((now += 1s) < RealTime(1h + 60s)) ASSERT_TRUE(pacer.take(nullptr, 16 * kMib, now));
}

}  // namespace
}  // namespace tercet::front
