#include "protocol/follower/report_timer.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(ReportTimer, TheEarliestRequestStandsUntilAReportIsMade) {
  ReportTimer timer;
  EXPECT_EQ(timer.next({}), std::nullopt);
  for (const Duration time : {20ms, 10ms, 30ms}) timer.report_by(at(time));
  EXPECT_EQ(timer.next({}), RealTime(10ms));
  timer.on_reported();
  EXPECT_EQ(timer.next({}), std::nullopt);
}

TEST(ReportTimer, AnOutputThatIsDueCountsAsARequest) {
  ReportTimer timer;
  EXPECT_EQ(timer.next(at(15ms)), RealTime(15ms));
  timer.report_by(at(10ms));
  EXPECT_EQ(timer.next(at(15ms)), RealTime(10ms));
  EXPECT_EQ(timer.next(at(5ms)), RealTime(5ms));
}

TEST(ReportTimer, FollowsTheGatewaysClockEvenAfterAReportIsAskedFor) {
  ReportTimer timer;
  timer.set_clock_offset(-3s);
  timer.set_gateway_lead(10s);
  timer.report_by(at(8s));
  EXPECT_EQ(timer.virtual_time(RealTime(1s)), at(8s));
  EXPECT_EQ(timer.next({}), RealTime(1s));
  timer.set_gateway_lead(10s + 1ms);
  EXPECT_EQ(timer.next({}), RealTime(999ms));
}

TEST(ReportTimer, AtOnceIsNotPutOffByAGuestsClockThatIsStillBelowZero) {
  ReportTimer timer;
  timer.set_clock_offset(-1h);
  timer.report_by(ReportTimer::kAtOnce);
  EXPECT_EQ(timer.next({}), RealTime::min());
}

}  // namespace
}  // namespace tercet::protocol
