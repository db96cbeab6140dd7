#include "gateway/threads/request_batcher.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

class RequestBatcherTest : public testing::Test {
 protected:
  static constexpr GuestId kLocal{1};
  static constexpr Duration kHopAllowance = 50ms;

  RequestBatcherTest() {
    table.set("shop", std::make_shared<RouteTable::Route>(RouteTable::Route{{.id = kLocal}, true}));
    routes.refresh();
    run_until(tick - length / 2);
  }

  void run_until(RealTime time) { world.scheduler.run_for(time - process.loop.now()); }
  void add(Arrival arrival, GuestId guest = kLocal) {
    batcher.add({.guest = guest, .arrival = arrival}, {}, unready_at);
  }
  std::vector<bool> take_whether_in_time() {
    RequestParcel parcel;
    channel.take(parcel);
    std::vector<bool> in_time;
    for (const auto& item : parcel.items) in_time.push_back(item.arrival.time < tick);
    return in_time;
  }

  sim::World world;
  sim::Process process{world, "g"};
  const Duration length = Timing{}.tick;
  const RealTime tick = round_up(process.loop.now(), length) + length;
  RouteTable table;
  RouteCache routes{table};
  CoreChannel channel;
  std::vector<RealTime> wakes;
  RealTime unready_at;
  RequestBatcher batcher{process.loop, routes, channel, kHopAllowance,
                         [this] { wakes.push_back(process.loop.now()); }};
};

TEST_F(RequestBatcherTest, TheCoreWaitsForATicksRequestsAndIsWokenOnceForThemAll) {
  EXPECT_TRUE(channel.has_taken_until(tick));
  for (uint64_t connection = 0; connection < 3; ++connection) add({connection, process.loop.now()});
  run_until(tick - 1ns);
  EXPECT_FALSE(channel.has_taken_until(tick));
  run_until(tick + length / 4);
  EXPECT_EQ(wakes.size(), 1u);
  EXPECT_FALSE(channel.has_taken_until(tick));
  EXPECT_EQ(take_whether_in_time(), std::vector(3, true));
  EXPECT_TRUE(channel.has_taken_until(tick));
}

TEST_F(RequestBatcherTest, TheMomentOfReadingIsDrawnAfreshOnEachTick) {
  for (int each = 0; each < 20; ++each) {
    add({1, process.loop.now()});
    world.scheduler.run_for(length);
  }
  std::set<Duration> moments;
  for (const RealTime wake : wakes) moments.insert(wake - round_down(wake, length));
  EXPECT_GT(moments.size(), 15u);
  EXPECT_LT(*moments.rbegin(), length / 8);
}

TEST_F(RequestBatcherTest, AMergedRequestMakesItsTickUnlessThatWouldPassAnEarlierOne) {
  add({1, process.loop.now()});
  run_until(tick);
  const RealTime after = tick + 1ns;
  add({2, after, true});
  add({2, after, false});
  add({2, after, true});
  add({3, after, true});
  run_until(tick + length / 4);
  EXPECT_EQ(take_whether_in_time(), (std::vector{true, true, false, false, true}));
}

TEST_F(RequestBatcherTest, WhatCameAfterAPassHadBegunMissesItsTickHoweverLongThePassLasts) {
  add({1, process.loop.now()});
  run_until(tick);
  unready_at = tick + length / 8;
  add({2, unready_at, true});
  run_until(tick + length / 4);
  EXPECT_EQ(take_whether_in_time(), (std::vector{true, false}));
}

TEST_F(RequestBatcherTest, ARequestForAnotherGatewayDoesNotWaitForTheTick) {
  add({1, process.loop.now()}, GuestId{2});
  world.scheduler.run_for(100us);
  EXPECT_EQ(wakes.size(), 1u);
}

TEST_F(RequestBatcherTest, NorDoesOneThatWasReadLateButCanStillMakeItsAllowance) {
  add({1, process.loop.now()});
  add({2, process.loop.now() - kHopAllowance + 1ms}, GuestId{2});
  world.scheduler.run_for(100us);
  EXPECT_EQ(wakes.size(), 1u);
}

TEST_F(RequestBatcherTest, AThreadThatIsBehindPassesRequestsOnOnceATick) {
  add({1, process.loop.now()});
  for (uint64_t connection = 2; connection < 12; ++connection) {
    add({connection, process.loop.now() - 2 * kHopAllowance}, GuestId{2});
    world.scheduler.run_for(length / 32);
  }
  run_until(tick + length / 4);
  EXPECT_EQ(wakes.size(), 1u);
  EXPECT_EQ(take_whether_in_time().size(), 11u);
}

TEST_F(RequestBatcherTest, TheCoreDoesNotWaitForAThreadThatHasGoneIdle) {
  add({1, process.loop.now()});
  world.scheduler.run_for(1s);
  take_whether_in_time();
  EXPECT_TRUE(channel.has_taken_until(tick + 1h));
}

}  // namespace
}  // namespace tercet::gateway
