#include <gtest/gtest.h>

#include "protocol/schedule/throttle.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(CapacityMeter, KeepsItsVerdictThroughAReportOfNoProgress) {
  Throttle throttle{Timing{}};
  CapacityMeter meter{throttle};
  for (Duration now = 8ms; now <= 1s; now += 8ms) {
    throttle.admits(at(now));
    for (int report = 0; report < 2; ++report) meter.on_progress(at(now / 2), now / 2, at(now));
  }
  EXPECT_TRUE(meter.wants_cut());
}

}  // namespace
}  // namespace tercet::protocol
