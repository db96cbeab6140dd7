// The puppet gives each call a second. See CallClock.
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;
using testing::Not;

class AGuestWithACallOpen : public testing::Test {
 protected:
  static GuestSpec spec(Format format = Format::kThird) {
    GuestSpec spec = usual_spec({"TIMEOUT_NS=1000000000"});
    spec.format = format;
    return spec;
  }

  AGuestWithACallOpen() { call(); }

  void call() { driver.ask({"/call", "http://issuer.test/"}); }
  Duration lag() {
    const Received now = driver.ask({"/now"});
    return now.at.time_since_epoch() - Duration(now.number());
  }

  Driver driver{"puppet", spec()};
};

TEST_F(AGuestWithACallOpen, GetsALateResultBeforeItsOwnTimeout) {
  driver.run_for(5s);
  driver.restore();
  driver.replica().skip_to(driver.now() + 5s);
  driver.run_for(10s);
  driver.deliver(CallResult{1, {.status = 200}});
  driver.run_for(1ms);
  EXPECT_THAT(driver.log(), testing::StartsWith("call 1: 200"));
  EXPECT_LT(lag(), 1ms);
}

TEST_F(AGuestWithACallOpen, ServesRequestsAndKeepsItsCalendarWhileItsClockStands) {
  driver.run_for(5s);
  const int64_t before = driver.ask({"/now"}).number();
  EXPECT_LT(Duration(before), 1s);
  EXPECT_EQ(driver.ask({"/trap"}).status, 500);
  const int64_t after = driver.ask({"/now"}).number();
  EXPECT_GT(after, before);
  EXPECT_LT(Duration(after), 1s);
  EXPECT_GT(WallTime(Duration(driver.ask({"/calendar"}).number())), spec().born + 5s);
}

TEST_F(AGuestWithACallOpen, WaitsForEachOfSeveralResults) {
  call();
  driver.run_for(5s);
  driver.deliver(CallResult{1, {.body = "refused"}});
  driver.run_for(5s);
  EXPECT_GT(lag(), 9s);
  EXPECT_THAT(driver.log(), Not(HasSubstr("timed out")));
}

TEST_F(AGuestWithACallOpen, MaySleepPastItsTimeout) {
  driver.run_for(5s);
  EXPECT_NEAR(driver.ask({"/sleep/500000000"}).number(), 500e6, 1e6);
}

TEST_F(AGuestWithACallOpen, KeepsTimeThoughEveryCallTimesOut) {
  driver.run_for(500ms);
  for (uint64_t number = 1; number <= 20; ++number) {
    call();
    driver.run_for(500ms);
    driver.deliver(CallResult{number, {.body = "no response in time"}});
  }
  EXPECT_LT(lag(), 200ms);
}

TEST_F(AGuestWithACallOpen, TimesOutAsBeforeInAnOlderFormat) {
  Driver old("puppet", spec(Format::kSecond));
  old.ask({"/call", "http://issuer.test/"});
  old.run_for(2s);
  EXPECT_THAT(old.log(), HasSubstr("timed out"));
}

}  // namespace
}  // namespace tercet::replica
