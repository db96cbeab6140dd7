// Many open calls stall no guest. A host's work is counted by probes.
#include "common/base/probe.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

uint64_t count_in(const std::string& probe, const std::function<void()>& work) {
  const uint64_t before = probe_count(probe);
  work();
  return probe_count(probe) - before;
}

TEST(ManyCalls, AreListedForANewGatewayInLinearTime) {
  constexpr uint64_t kCalls = 20'000;
  Driver driver("puppet");
  driver.send({"/call/" + std::to_string(kCalls), "http://bank.test/"});
  driver.run_for(10s);
  ASSERT_EQ(driver.outputs_of(OutputKind::kCall).size(), kCalls);
  for (uint64_t call = 2; call <= kCalls; ++call) driver.deliver(CallResult{call, {200}});
  EXPECT_EQ(count_in("replica: looked whether an open call was answered",
                     [&] { driver.replica().open_outputs(); }),
            kCalls);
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
  const std::string hashed = "memory: hashed 64 KiB that are not paged";
  EXPECT_GE(count_in(hashed, [&] { driver.snapshot(); }), 1000 * 12'000 >> 16);
  const uint64_t of_a_span = count_in(hashed, [&] {
    driver.replica().hold({driver.now(), driver.now() + 8ms});
  });
  EXPECT_EQ(of_a_span, 0);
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
