#include "protocol/schedule/timetable.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

constexpr VirtualTime at(Duration time) { return VirtualTime(time); }

TEST(Timetable, ALargeEntryPostponesItsStepAndThoseThatWouldOvertakeIt) {
  Timetable timetable{Timing{}};
  timetable.on_sealed(at(72ms), 64 << 10);
  timetable.on_sealed(at(80ms), (2048 + 64) << 10);
  timetable.on_sealed(at(88ms), (128 + 64) << 10);
  EXPECT_EQ(timetable.instant_of(at(72ms)), at(84ms));
  EXPECT_EQ(timetable.instant_of(at(80ms)), at(108ms));
  EXPECT_EQ(timetable.instant_of(at(88ms)), at(108ms));
  EXPECT_EQ(timetable.instant_of(at(104ms)), at(116ms));
  EXPECT_EQ(timetable.step_at(at(107ms)), at(72ms));
  EXPECT_EQ(timetable.step_at(at(108ms)), at(96ms));
}

TEST(Timetable, AGatewayThatIsLateInSendingGivesThatBackAsWell) {
  Timetable timetable{Timing{}};
  timetable.on_sealed(at(80ms), (1024 + 64) << 10);
  timetable.on_sent(at(80ms), 7ms);
  EXPECT_EQ(timetable.instant_of(at(80ms)), at(80ms + 12ms + 8ms + 3ms));
}

}  // namespace
}  // namespace tercet::protocol
