#include "common/exchange/long_work.h"

#include "common/base/codec.h"
#include "driver.h"
#include "lab/key/rig.h"

namespace tercet::replica {
namespace {

std::vector<Output> notices_of_a_spin(Format format, Duration slice, bool restores) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  spec.mips = 20;
  Driver driver("puppet", spec);
  driver.run_for(1s);
  driver.send({"/spin"});
  for (Duration passed{}; passed < 210ms; passed += slice) {
    driver.run_for(slice);
    if (restores) driver.restore();
  }
  return driver.outputs_of(OutputKind::kLongWork);
}

TEST(LongWork, IsReportedAtFixedTimesHoweverTheReplicaIsSlicedOrRestored) {
  const std::vector<Output> notices = notices_of_a_spin(Format::kFifth, 210ms, false);
  std::vector<int64_t> lengths;
  for (const Output& notice : notices)
    lengths.push_back(decode<LongWork>(notice.payload.view()).value().so_far / 1ms);
  EXPECT_THAT(lengths, testing::ElementsAre(8, 16, 32, 64, 128, 192));
  EXPECT_EQ(notices_of_a_spin(Format::kFifth, 100us, false), notices);
  EXPECT_EQ(notices_of_a_spin(Format::kFifth, 7ms, true), notices);
}

// The guest has a call open, and its clock stands for the first 300 ms of its work.
std::vector<Output> notices_beside_a_held_clock(Format format, const std::string& work,
                                                Duration slice, bool restores) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  spec.mips = 20;
  Driver driver("puppet", spec);
  driver.ask({"/call", "http://a/"});
  driver.replica().hold({driver.now(), driver.now() + 300ms});
  driver.send({work});
  for (Duration passed{}; passed < 420ms; passed += slice) {
    driver.run_for(slice);
    if (restores) driver.restore();
  }
  return driver.outputs_of(OutputKind::kLongWork);
}

TEST(LongWork, IsNotAWaitForAClockThatStands) {
  const std::string two_ms = "/watch/2000000";
  EXPECT_THAT(notices_beside_a_held_clock(Format::kSixth, two_ms, 420ms, false),
              testing::IsEmpty());
  EXPECT_THAT(notices_beside_a_held_clock(Format::kSixth, two_ms, 1ms, true), testing::IsEmpty());
  // As release 0.3.0 has it, beside which this one may vote.
  EXPECT_THAT(notices_beside_a_held_clock(Format::kFifth, two_ms, 420ms, false),
              testing::SizeIs(7));
}

TEST(LongWork, IsReportedThoughTheClockStandsIfTheGuestDoesNotWatchIt) {
  const auto notices = notices_beside_a_held_clock(Format::kSixth, "/spin", 420ms, false);
  ASSERT_THAT(notices, testing::SizeIs(9));
  EXPECT_EQ(decode<LongWork>(notices.back().payload.view()).value().so_far, 384ms);
}

TEST(LongWork, ThatIsTimedByTheClockIsReportedOnceThatGoesOn) {
  const std::string a_second = "/watch/1000000000";
  const auto notices = notices_beside_a_held_clock(Format::kSixth, a_second, 420ms, false);
  ASSERT_THAT(notices, testing::SizeIs(4));
  EXPECT_EQ(decode<LongWork>(notices.back().payload.view()).value().so_far, 64ms);
  EXPECT_EQ(notices_beside_a_held_clock(Format::kSixth, a_second, 100us, false), notices);
  EXPECT_EQ(notices_beside_a_held_clock(Format::kSixth, a_second, 7ms, true), notices);
}

TEST(LongWork, IsNotWhatTheKeyAttacksReceiverDoes) {
  for (const uint32_t mips : {40, 400, 1664}) {
    for (const bool rests : {false, true}) {
      GuestSpec spec = usual_spec();
      spec.format = Format::kFifth;
      spec.mips = mips;
      if (rests) spec.env = {key::rests_for(key::Computation::kSlowCode, mips)};
      Driver driver("spy", spec);
      driver.run_for(1s);
      driver.send({key::path_for(key::Computation::kSlowCode, mips / 2)});
      driver.run_for(1s);
      EXPECT_THAT(driver.outputs_of(OutputKind::kReply), testing::SizeIs(1));
      EXPECT_EQ(driver.outputs_of(OutputKind::kLongWork).empty(), rests) << mips << " mips";
    }
  }
}

}  // namespace
}  // namespace tercet::replica
