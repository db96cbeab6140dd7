#include "gateway/load/intake.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

// A core that can serve 5,000 requests a second. A tenth of that work is the taking.
class IntakeTest : public testing::Test {
 protected:
  static constexpr GuestId kLoud{1};
  static constexpr GuestId kNeighbour{2};
  static constexpr Duration kTaking = 20us;
  static constexpr Duration kWhole = 200us;

  struct Outcome {
    std::vector<uint32_t> taken;
    std::vector<Duration> waits;  // Until the core has done all of a request's work.
    std::vector<ByteView> refusals;

    Duration p99() {
      std::ranges::sort(waits);
      return waits.at(waits.size() * 99 / 100);
    }
  };

  RealTime now() const { return process.loop.now(); }
  void add_work(Duration work) {
    if (free_at < now()) busy_since = free_at = now();
    free_at += work;
  }
  void offer(GuestId guest, ByteView body = "pay") {
    Outcome& outcome = outcomes[guest];
    const uint32_t number = offered++;
    const auto take = [&, number, since = now(), size = body.size()](const ClientInput& input,
                                                                     const Respond&) {
      EXPECT_EQ(input.request.body.size(), size);
      add_work(kWhole);
      process.loop.leap(kTaking);
      outcome.taken.push_back(number);
      outcome.waits.push_back(free_at - since);
    };
    intake.offer(
        guest, {guest.value, number}, {.request = {.body = body}},
        [&](const Answer& answer) { outcome.refusals.push_back(answer.reason); }, take);
  }
  // In requests a second.
  void run(Duration length, int loud, int neighbour) {
    outcomes[kLoud] = outcomes[kNeighbour] = {};
    for (RealTime next = now(), end = next + length; next < end; next += 5ms) {
      if (next > now()) world.scheduler.run_for(next - now());
      for (int each = 0; each < loud / 200; ++each) offer(kLoud);
      for (int each = 0; each < neighbour / 200; ++each) offer(kNeighbour);
    }
  }

  sim::World world;
  sim::Process process{world, "g"};
  RealTime busy_since;
  RealTime free_at;
  uint32_t offered = 0;
  size_t shed = 0;
  std::map<GuestId, Outcome> outcomes;
  Intake intake{process.loop,
                {[this](RealTime time) { return time < free_at ? time - busy_since : 0ns; },
                 [this](GuestId) { ++shed; }}};
};

TEST_F(IntakeTest, ACoreThatKeepsUpTakesEveryRequestAtOnce) {
  run(5s, 4000, 400);
  EXPECT_EQ(outcomes[kLoud].taken.size(), 20'000u);
  EXPECT_LT(outcomes[kLoud].p99(), 5ms);
}

TEST_F(IntakeTest, AFloodIsRefusedAndItsNeighbourIsNot) {
  run(1s, 25'000, 400);
  EXPECT_TRUE(outcomes[kNeighbour].refusals.empty());
  run(5s, 25'000, 400);
  EXPECT_TRUE(outcomes[kNeighbour].refusals.empty());
  EXPECT_LT(outcomes[kNeighbour].p99(), 64ms);
  EXPECT_GT(outcomes[kLoud].taken.size() + outcomes[kNeighbour].taken.size(), 20'000u);
  EXPECT_LT(outcomes[kLoud].p99(), 2 * LoadShedder::kLongestWait);
  EXPECT_TRUE(std::ranges::is_sorted(outcomes[kLoud].taken));
}

TEST_F(IntakeTest, AfterAFloodEachRequestHasBeenTakenOrRefusedAndAllIsAsUsual) {
  run(3s, 25'000, 0);
  world.scheduler.run_for(1s);
  EXPECT_EQ(outcomes[kLoud].taken.size() + shed, offered);
  EXPECT_EQ(outcomes[kLoud].refusals, std::vector(shed, LoadShedder::kReason));
  run(1s, 4000, 400);
  EXPECT_LT(outcomes[kLoud].p99(), 5ms);
}

TEST_F(IntakeTest, AStallRefusesNothingAndLeavesNoLimit) {
  run(1s, 2000, 400);
  add_work(100ms);
  run(1s, 2000, 400);
  EXPECT_EQ(shed, 0u);
  run(1s, 4000, 400);
  EXPECT_LT(outcomes[kLoud].p99(), 5ms);
}

// As when a hypervisor takes a third of the machine. What came meanwhile is read afterwards.
TEST_F(IntakeTest, ACoreThatKeepsUpBetweenFrequentStallsRefusesNothing) {
  for (int stall = 0; stall < 100; ++stall) {
    run(80ms, 2000, 0);
    add_work(40ms);
    process.loop.leap(39ms);
    for (int each = 0; each < 80; ++each) offer(kLoud);
  }
  EXPECT_EQ(shed, 0u);
  EXPECT_LT(intake.longest_wait(), LoadShedder::kLongestWait);
}

TEST_F(IntakeTest, AQuietGuestIsTakenPromptlyHoweverLongTheCoreIsBehind) {
  add_work(1h);
  run(5s, 2000, 200);
  EXPECT_GE(outcomes[kNeighbour].taken.size(), 997u);
  EXPECT_LT(outcomes[kLoud].taken.size(), 3000u);
  EXPECT_GT(outcomes[kLoud].refusals.size(), 5000u);
}

TEST_F(IntakeTest, AFloodThatKeepsTheCoreBehindJustByComingDoesNotGetItsNeighbourRefused) {
  add_work(1h);
  run(5s, 15'000, 400);
  EXPECT_TRUE(outcomes[kNeighbour].refusals.empty());
  EXPECT_GE(outcomes[kNeighbour].taken.size(), 1990u);
  EXPECT_LT(outcomes[kLoud].taken.size(), 3000u);
}

TEST_F(IntakeTest, TwoFloodsEarnEachOtherNothing) {
  add_work(1h);
  run(5s, 15'000, 15'000);
  for (const GuestId guest : {kLoud, kNeighbour}) EXPECT_LT(outcomes[guest].taken.size(), 3000u);
}

TEST_F(IntakeTest, OneGuestsWaitingBytesLeaveRoomForAnothers) {
  add_work(1h);
  world.scheduler.run_for(100ms);
  const Bytes body(1 << 20, 'x');
  for (int each = 0; each < 100; ++each) offer(kLoud, body);
  EXPECT_EQ(shed, 101 - (Intake::kMostBytes >> 20) / 2);
  offer(kNeighbour, body);
  EXPECT_TRUE(outcomes[kNeighbour].refusals.empty());
}

TEST_F(IntakeTest, AWaitingRequestThatIsWithdrawnIsNeverTaken) {
  add_work(200ms);
  world.scheduler.run_for(100ms);
  for (int each = 0; each < 3; ++each) offer(kLoud);
  intake.withdraw({kLoud, {{kLoud.value, 1}}});
  world.scheduler.run_for(1s);
  EXPECT_EQ(outcomes[kLoud].taken, (std::vector<uint32_t>{0, 2}));
  EXPECT_EQ(outcomes[kLoud].refusals, std::vector{kClientHasGone});
}

}  // namespace
}  // namespace tercet::gateway
