#include "gateway/front/call_turns.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::front {
namespace {

class CallTurnsTest : public testing::Test {
 protected:
  ~CallTurnsTest() override { process.loop.stop(); }

  void call(uint64_t guest, size_t count = 1, Duration timeout = 60s) {
    const auto begin = [this, guest] { ++begun[guest]; };
    while (count-- > 0) {
      turns.take({guest}) ? begin() : turns.await({guest}, {begin, [this] { ++lost; }, timeout});
    }
  }

  sim::World world;
  sim::Process process{world, "g"};
  bool has_time = true;
  CallTurns turns{process.loop, 900, [this] { return has_time; }};
  std::map<uint64_t, size_t> begun;
  size_t lost = 0;
};

TEST_F(CallTurnsTest, ALoopWithNoBreakBeginsEachGuestsUsualRateAndTheRestWhenItHasOne) {
  has_time = false;
  call(1, 256);
  world.scheduler.run_for(1002ms);
  EXPECT_EQ(begun[1], CallTurns::kUsualBurst + CallTurns::kUsualRate);
  call(2);
  EXPECT_EQ(begun[2], 1u);
  has_time = true;
  world.scheduler.run_for(1ms);
  EXPECT_EQ(begun[1], 256u);
}

TEST_F(CallTurnsTest, GuestsThatAreStuckShareThePlacesAndThoseThatComeFree) {
  for (int round = 0; round < 256; ++round) {
    for (uint64_t guest = 1; guest <= 20; ++guest) call(guest);
  }
  world.scheduler.run_for(1s);
  for (const auto& [guest, count] : begun) EXPECT_NEAR(count, 33, 1);

  const auto before = begun;
  for (int ended = 0; ended < 30; ++ended) turns.end({1});
  world.scheduler.run_for(1ms);
  EXPECT_GE(begun[1], before.at(1) + 5);
  EXPECT_LE(begun[2], before.at(2) + 2);
}

TEST_F(CallTurnsTest, AHundredGuestsThatGetStuckOneAfterAnotherLeaveAPlaceForTheNext) {
  for (uint64_t guest = 1; guest <= 100; ++guest) call(guest, 256);
  world.scheduler.run_for(10ms);
  EXPECT_EQ(begun[1], 256u);
  call(101);
  EXPECT_EQ(begun[101], 1u);
}

TEST_F(CallTurnsTest, ACallThatGetsNoTurnIsGivenUpAtItsTimeout) {
  call(1, 450);
  call(1, 2, 1s);
  world.scheduler.run_for(990ms);
  EXPECT_EQ(lost, 0u);
  world.scheduler.run_for(20ms);
  EXPECT_EQ(lost, 2u);
  for (int ended = 0; ended < 450; ++ended) turns.end({1});
  world.scheduler.run_for(1s);
  EXPECT_EQ(begun[1], 450u);
}

}  // namespace
}  // namespace tercet::front
