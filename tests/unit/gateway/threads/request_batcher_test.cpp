#include "gateway/threads/request_batcher.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

class RequestBatcherTest : public testing::Test {
 protected:
  static constexpr GuestId kLocal{1};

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
  // How many of 1,000 are read on the last of these ticks.
  size_t flood(int ticks, Duration busy_for) {
    core_busy_for = busy_for;
    size_t taken = 0;
    while (ticks-- > 0) {
      for (taken = 0; taken < 1000 && !is_resting; ++taken) add({1, process.loop.now()});
      run_until(round_up(process.loop.now(), length) + length / 4);
      take_whether_in_time();
    }
    return taken;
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
  Duration core_busy_for{};
  bool is_resting = false;
  RequestBatcher batcher{
      process.loop,
      routes,
      channel,
      {[this] { wakes.push_back(process.loop.now()); }, [this](RealTime) { return core_busy_for; },
       [this](bool rests) { is_resting = rests; }}};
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

TEST_F(RequestBatcherTest, NothingIsReadWhileTheCoreStallsAndAllAsSoonAsItIsBack) {
  EXPECT_EQ(flood(100, 50ms), 0u);
  EXPECT_EQ(flood(2, 0ms), 1000u);
}

TEST_F(RequestBatcherTest, AFewRequestsOfQuietGuestsAreReadWhileTheCoreIsBehind) {
  flood(100, 50ms);
  EXPECT_FALSE(batcher.excepts(net::party_of(kLocal)));
  uint64_t guest = 2;
  for (; guest < 1000 && batcher.excepts(net::party_of(GuestId{guest})); ++guest) {
    add({guest, process.loop.now()}, GuestId{guest});
  }
  EXPECT_GT(guest, 10u);
  EXPECT_LT(guest, 100u);
}

TEST_F(RequestBatcherTest, NewConnectionsAreReadDuringARestOnlyUntilAFloodComesByThem) {
  flood(10, 50ms);
  EXPECT_TRUE(batcher.excepts(net::Party::kUnidentified));
  for (int each = 0; each < 128; ++each) add({2, process.loop.now()});
  flood(2, 50ms);
  EXPECT_FALSE(batcher.excepts(net::Party::kUnidentified));
  EXPECT_TRUE(batcher.excepts(net::party_of(GuestId{2})));
}

TEST_F(RequestBatcherTest, WhileTheCoreKeepsFallingBehindLessIsReadForEachTick) {
  for (int each = 0; each < 10; ++each) {
    flood(2, 50ms);
    flood(2, 0ms);
  }
  EXPECT_LT(flood(1, 0ms), 200u);
  EXPECT_EQ(flood(100, 0ms), 1000u);
}

TEST_F(RequestBatcherTest, NothingIsReadWhileTooManyBytesWaitForTheCore) {
  const Bytes body(kMaxBody, 'x');
  for (int each = 0; each < 65; ++each) {
    batcher.add({.guest = kLocal, .arrival = {1, process.loop.now()}}, {.request = {.body = body}},
                {});
  }
  world.scheduler.run_for(3 * length);
  EXPECT_TRUE(is_resting);
  EXPECT_FALSE(batcher.excepts(net::party_of(GuestId{2})));
  take_whether_in_time();
  world.scheduler.run_for(length * 3 / 2);
  EXPECT_FALSE(is_resting);
}

TEST_F(RequestBatcherTest, TheCoreDoesNotWaitForAThreadThatHasGoneIdle) {
  add({1, process.loop.now()});
  world.scheduler.run_for(1s);
  take_whether_in_time();
  EXPECT_TRUE(channel.has_taken_until(tick + 1h));
}

}  // namespace
}  // namespace tercet::gateway
