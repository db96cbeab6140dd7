// Many open calls stall no guest. The tests of a host's work compare two amounts of this thread's
// CPU time, whose ratio the bug changes many times over.
#include <ctime>

#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

Duration least_cpu_time_of(const std::function<void()>& work) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  };
  Duration least = Duration::max();
  for (int run = 0; run < 3; ++run) {
    const Duration before = used();
    work();
    least = std::min<Duration>(least, used() - before);
  }
  return least;
}

TEST(ManyCalls, AreListedForANewGatewayInLinearTime) {
  constexpr uint64_t kCalls = 20'000;
  Driver driver("puppet");
  driver.send({"/call/" + std::to_string(kCalls), "http://bank.test/"});
  driver.run_for(10s);
  ASSERT_EQ(driver.outputs_of(OutputKind::kCall).size(), kCalls);
  const auto list = [&] { driver.replica().open_outputs(); };
  const Duration with_no_results = least_cpu_time_of(list);
  for (uint64_t call = 2; call <= kCalls; ++call) driver.deliver(CallResult{call, {200}});
  EXPECT_LT(least_cpu_time_of(list), 50 * with_no_results);
  EXPECT_EQ(std::ranges::count(driver.replica().open_outputs(), OutputKind::kCall, &Output::kind),
            1);
}

TEST(ManyCalls, AreNotHashedForEachHeldSpan) {
  Driver driver("puppet");
  driver.send({.target = "/call/1000",
               .body = "http://bank.test/",
               .headers = "X-Note: " + std::string(12'000, 'x') + "\r\n"});
  driver.run_for(10s);
  ASSERT_EQ(driver.outputs_of(OutputKind::kCall).size(), 1000);
  const Duration of_a_snapshot = least_cpu_time_of([&] { driver.snapshot(); });
  const Duration of_a_span = least_cpu_time_of([&] {
    driver.replica().hold({driver.now(), driver.now() + 8ms});
  });
  EXPECT_LT(of_a_span, of_a_snapshot / 8);
}

TEST(ManyCalls, HoldRequestsNoLongerUnderAStandingWait) {
  if (test::tested_format() < Format::kFifth) GTEST_SKIP() << "its spans are all pauses";
  Driver driver("puppet");
  driver.send({.target = "/call/1200",
               .body = "http://bank.test/",
               .headers = "X-Note: " + std::string(12'000, 'x') + "\r\n"});
  driver.run_for(1s);
  const InputId waiting = driver.send({"/count"});
  for (int wait = 0; wait < 8; ++wait) {
    ASSERT_TRUE(wait > 2 || !driver.reply_to(waiting));
    driver.replica().hold({driver.now(), driver.now() + 400ms, {true}});
    driver.run_for(512ms);
    driver.restore();
  }
  EXPECT_TRUE(driver.reply_to(waiting));
}

}  // namespace
}  // namespace tercet::replica
