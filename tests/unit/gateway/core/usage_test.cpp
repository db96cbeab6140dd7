// A tenant's counts follow what its clients are answered, and nothing of the hosts.
#include <gmock/gmock.h>

#include "gateway/requests/usage_meter.h"
#include "unit/gateway/core/stage.h"

namespace tercet::gateway {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class UsageTest : public Stage {
 protected:
  UsageTest() {
    spec.env = {"WORK=100000"};
    spec.rate_limit = 20;
  }

  Usage usage() const { return gateway->usage_of(spec.id); }
  template <class Count>
  uint64_t sum_of(Count Usage::Second::*count) const {
    uint64_t sum = 0;
    for (const Usage::Second& second : usage().seconds) sum += second.*count;
    return sum;
  }
};

TEST_F(UsageTest, ShowsTheRungOnWhichAReplyLeftAndNotWhenItsCopiesCame) {
  EXPECT_EQ(call().held, 0ms);
  for (const Duration stall : {55ms, 70ms}) {
    world.scheduler.run_for(10s);
    for (const size_t host : {0, 1}) machines[host].process->loop.pause_for(stall);
    EXPECT_EQ(call().held, 64ms);
  }
  world.scheduler.run_for(2s);
  EXPECT_THAT(usage().held_replies, FieldsAre(2, 128ms));
  EXPECT_EQ(sum_of(&Usage::Second::held), 2u);
}

TEST_F(UsageTest, CountsEachKindOfAnswerOnce) {
  send("saved", Await::kSaved);
  for (int request = 0; request < 24; ++request) send();
  world.scheduler.run_for(2s);
  const Heard& sealed = send();
  ASSERT_TRUE(comes_to([last = report().counters.batches](const GuestReport& now) {
    return now.counters.batches > last;
  }));
  for (const size_t host : {0, 1}) kill_host(host);
  ASSERT_TRUE(is_answered(sealed, 60s));
  ASSERT_TRUE(is_answered(send(), 60s));
  world.scheduler.run_for(1s);
  EXPECT_THAT(usage().answers, ElementsAre(FieldsAre(200, true, 19), FieldsAre(202, false, 1),
                                           FieldsAre(429, false, 5), FieldsAre(503, false, 1),
                                           FieldsAre(504, false, 1)));
  EXPECT_EQ(sum_of(&Usage::Second::answers), 27u);
  EXPECT_EQ(sum_of(&Usage::Second::client_errors), 5u);
  EXPECT_EQ(sum_of(&Usage::Second::server_errors), 2u);
}

TEST_F(UsageTest, TheClockCountsWorkAndNotWaiting) {
  for (int request = 0; request < 11; ++request) {
    call();
    world.scheduler.run_for(1s);
  }
  EXPECT_NEAR(sum_of(&Usage::Second::instructions), 1'000'000, 100'000);
}

TEST_F(UsageTest, OldSecondsGoAndTotalsStay) {
  call();
  world.scheduler.run_for(UsageMeter::kSeconds * 1s + 3s);
  EXPECT_EQ(usage().seconds.size(), UsageMeter::kSeconds);
  EXPECT_EQ(sum_of(&Usage::Second::answers), 0u);
  EXPECT_THAT(usage().answers, ElementsAre(FieldsAre(200, true, 1)));
}

// Its copies come and are voted long before that, at times that the hosts decide.
TEST_F(UsageTest, AReplyShowsOnlyWhenItsClientIsAnswered) {
  const Heard& heard = send();
  ASSERT_TRUE(world.scheduler.run_until(
      [&] { return !usage().answers.empty() || usage().instructions > 0; }, 1s));
  EXPECT_EQ(heard.verdict, Verdict::kReplied);
}

}  // namespace
}  // namespace tercet::gateway
