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
