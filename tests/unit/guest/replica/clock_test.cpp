#include "guest/process/clock.h"
#include "common/base/codec.h"

#include "guest/process/clock.h"

#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Lt;

auto a_little_after(Duration time) { return AllOf(Ge(time.count()), Lt((time + 100us).count())); }

TEST(Clock, FindsTheFirstInstructionOfAnyTime) {
  for (const uint32_t mips : {1, 7, 200, 1000, 3001}) {
    guest::Clock clock(mips);
    clock.jump(12345, VirtualTime(1s));
    for (VirtualTime time(1s + 1ns); time < VirtualTime(1s + 3us); time += 1ns) {
      ASSERT_GE(clock.at(clock.count_at(time)), time);
      ASSERT_LT(clock.at(clock.count_at(time) - 1), time);
    }
  }
}

TEST(Clock, AdvancesWithInstructionsAtTheGuestsRate) {
  GuestSpec slow = usual_spec();
  slow.mips = 50;
  EXPECT_NEAR(Driver("puppet").ask({"/burn/2000000"}).number(), 2.5e6, 0.5e6);
  EXPECT_NEAR(Driver("puppet", slow).ask({"/burn/2000000"}).number(), 40e6, 8e6);
}

TEST(Clock, JumpsToTheDeliveryTimeOfWhatAGuestWaitedFor) {
  Driver driver("puppet");
  driver.run_for(5h);
  EXPECT_THAT(driver.ask({"/now"}).number(), a_little_after(5h));
}

TEST(Clock, CalendarIsBirthPlusVirtualTime) {
  Driver driver("puppet");
  driver.run_for(3s);
  EXPECT_THAT(driver.ask({"/calendar"}).number(),
              a_little_after(usual_spec().born.time_since_epoch() + 3s));
}

TEST(Clock, ACorrectionMovesTheCalendarAlone) {
  Driver driver("puppet");
  driver.run_for(3s);
  const WallTime origin = usual_spec().born - 48h;
  driver.replica().set_clocks({origin});
  driver.restore();
  EXPECT_THAT(driver.ask({"/calendar"}).number(), a_little_after(origin.time_since_epoch() + 3s));
  const Duration now = driver.now().time_since_epoch();
  EXPECT_THAT(driver.ask({"/now"}).number(), a_little_after(now));
}

TEST(Clock, AGuestThatOutrunsItsAllowanceOfBytesWaitsAlsoAfterARestore) {
  GuestSpec spec = usual_spec();
  spec.bandwidth_mib = 1;
  Driver driver("puppet", spec);
  std::vector<InputId> inputs;
  while (inputs.size() < 10) inputs.push_back(driver.send({"/large/1048576"}));
  driver.run_for(4500ms);
  driver.restore();
  driver.run_for(4s);
  // The burst is two of them, and the guest waits after a reply, not before it.
  for (size_t each = 0; each < inputs.size(); ++each) {
    const double expected = std::max<double>(each, 2) - 2;
    EXPECT_NEAR(to_seconds(driver.reply_to(inputs[each])->at.time_since_epoch()), expected, 0.1);
  }
}

TEST(Clock, SleepIsVirtualAndHoldsInputsBack) {
  Driver driver("puppet");
  const InputId sleep = driver.send({"/sleep/900000000"});
  driver.send({"/count"});
  driver.run_for(800ms);
  EXPECT_FALSE(driver.reply_to(sleep));
  EXPECT_GT(driver.replica().backlog(), 0);
  EXPECT_EQ(driver.replica().oldest_waiting(), VirtualTime());
  driver.run_for(200ms);
  EXPECT_THAT(driver.reply_to(sleep).value().number(), a_little_after(900ms));
  EXPECT_EQ(driver.replica().backlog(), 0);
  EXPECT_EQ(driver.replica().oldest_waiting(), std::nullopt);
}

TEST(Clock, AWaitTimesOutUnlessAnInputComesFirst) {
  Driver driver("puppet", usual_spec({"TIMEOUT_NS=1000000000"}));
  driver.run_for(900ms);
  driver.ask({"/count"});
  driver.run_for(900ms);
  EXPECT_EQ(driver.log(), "");
  EXPECT_THAT(driver.replica().next_activity()->time_since_epoch().count(), a_little_after(1900ms));
  driver.run_for(200ms);
  EXPECT_EQ(driver.log(), "timed out\n");
}

TEST(Clock, ATimeoutTooLongToAddIsForEver) {
  Driver driver("puppet", usual_spec({"TIMEOUT_NS=9223372036854775807"}));
  driver.run_for(1s);
  EXPECT_EQ(driver.replica().next_activity(), std::nullopt);
}

TEST(Clock, AnInputAtTheHorizonIsNotYetSeen) {
  Driver driver("probe");
  driver.run_for(1s);
  EXPECT_EQ(driver.replica().next_activity(), std::nullopt);
  driver.send({"/"});
  driver.run_for(0s);
  EXPECT_GT(driver.replica().backlog(), 0);
  EXPECT_EQ(driver.replica().next_activity(), VirtualTime(1s));
  driver.run_for(1ns);
  EXPECT_EQ(driver.replica().backlog(), 0);
}

TEST(Clock, AnEndlessLoopStopsAtItsBudgetAndAtItsHorizon) {
  Driver driver("spinner");
  Replica& replica = driver.replica();
  std::vector<Output> outputs;
  EXPECT_FALSE(replica.run(VirtualTime(1h), 832'000, outputs));
  EXPECT_THAT(replica.next_activity()->time_since_epoch().count(), a_little_after(1ms));
  EXPECT_TRUE(replica.run(VirtualTime(5ms), UINT64_MAX, outputs));
  EXPECT_THAT(replica.next_activity()->time_since_epoch().count(), a_little_after(5ms));
}

TEST(Clock, ASkipMovesItWithoutRunning) {
  Driver driver("spinner");
  driver.run_for(1ms);
  driver.replica().skip_to(VirtualTime(1h));
  EXPECT_EQ(driver.replica().next_activity(), VirtualTime(1h));
  driver.replica().skip_to(VirtualTime(1s));
  EXPECT_EQ(driver.replica().next_activity(), VirtualTime(1h));
}

TEST(Clock, ASkipHidesWhenTheInputsInItCame) {
  const auto outputs_after = [](Duration delivered_at) {
    Driver driver("puppet", usual_spec({"TIMEOUT_NS=500000000"}));
    driver.run_for(1ms);
    Replica& replica = driver.replica();
    replica.skip_to(VirtualTime(1s));
    replica.deliver(1, VirtualTime(delivered_at), SharedBytes(encode(Sent{"/now"}.input())));
    EXPECT_EQ(replica.oldest_waiting(), VirtualTime(1s));
    std::vector<Output> outputs;
    replica.run(VirtualTime(1100ms), UINT64_MAX, outputs);
    return outputs;
  };
  EXPECT_THAT(outputs_after(100ms), testing::SizeIs(1));
  EXPECT_EQ(outputs_after(100ms), outputs_after(1s));
}

TEST(Clock, FindsTheCountOfAnyTimeHoweverLongAgoItLastJumped) {
  for (const uint32_t mips : {1u, 832u, guest::Clock::kMaxMips}) {
    const guest::Clock clock(mips);
    for (const Duration age : {Duration(24h) + 1ns, Duration(24h * 365 * 50) + 999ns}) {
      const VirtualTime time(age);
      EXPECT_GE(clock.at(clock.count_at(time)), time);
      EXPECT_LT(clock.at(clock.count_at(time) - 1), time);
    }
  }
  EXPECT_EQ(guest::Clock(guest::Clock::kMaxMips).count_at(kNever), UINT64_MAX);
}

}  // namespace
}  // namespace tercet::replica
