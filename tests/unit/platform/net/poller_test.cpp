#include "platform/loop/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <deque>
#include <functional>
#include <thread>

#include "common/base/clock.h"
#include "platform/loop/event_loop.h"

namespace tercet::net {
namespace {

// A descriptor that is readable for ever.
struct Busy final : Poller::Watcher {
  Busy(Poller& poller, Party party, std::function<void()> work)
      : work(std::move(work)), watch(poller, descriptor.get(), *this, party) {
    watch.want(true, false);
  }
  void on_ready(bool, bool) override {
    watch.rearm();
    work();
  }

  std::function<void()> work;
  Descriptor descriptor{eventfd(1, 0)};
  Poller::Watch watch;
};

TEST(PollerTest, ASocketDoesNotQueueBehindAnotherPartysCrowd) {
  for (const Party party : {Party::kUrgent, Party::kUnidentified, party_of(GuestId{2})}) {
    Poller poller;
    std::deque<Busy> sockets;
    int crowd = 0, alone = 0;
    while (sockets.size() < 500) {
      sockets.emplace_back(poller, party_of(GuestId{1}), [&] {
        ++crowd;
        std::this_thread::sleep_for(100us);
      });
    }
    sockets.emplace_back(poller, party, [&] { ++alone; });
    while (crowd < 400) poller.wait(RealTime::max());
    EXPECT_GE(alone, 30);
  }
}

TEST(PollerTest, ALoopThatIsKeptBusyByOrdinarySocketsIsNotPressed) {
  for (const Party party : {Party::kOrdinary, Party::kUrgent}) {
    Poller poller;
    poller.doze(real_now());
    RealTime last_began;
    const Busy socket(poller, party, [&] {
      last_began = real_now();
      std::this_thread::sleep_for(20ms);
    });
    for (int turn = 0; turn < 20; ++turn) poller.wait(real_now());
    EXPECT_GE(poller.busy_for(last_began), 380ms);
    EXPECT_EQ(poller.pressed_for(last_began) >= 380ms, party == Party::kUrgent);
  }
}

TEST(PollerTest, AWakeEndsADozeWhetherItComesBeforeOrDuring) {
  Poller poller;
  poller.wake();
  poller.doze(real_now() + 1h);
  const std::jthread waker([&] { poller.wake(); });
  poller.doze(real_now() + 1h);
}

TEST(PollerTest, AVigilForbidsDozingWhileItLasts) {
  Poller poller;
  std::optional<Poller::StayAwake> vigil(std::in_place, poller);
  EXPECT_FALSE(poller.may_doze(real_now()));
  vigil.reset();
  EXPECT_TRUE(poller.may_doze(real_now()));
}

TEST(PollerTest, WaitingForBulkLeavesTheOtherSocketsForTheNextWait) {
  Poller poller;
  int uploads = 0, requests = 0;
  Busy upload(poller, party_of(GuestId{1}), [&] { ++uploads; });
  const Busy request(poller, party_of(GuestId{2}), [&] { ++requests; });
  std::optional<Busy> closed(std::in_place, poller, party_of(GuestId{2}), [] { FAIL(); });
  while (uploads < 3) {
    upload.watch.note_bulk();
    poller.wait_for_bulk(RealTime{}, RealTime::max());
  }
  EXPECT_EQ(requests, 0);
  EXPECT_FALSE(poller.has_read_until(RealTime{}));

  closed.reset();
  while (requests == 0) poller.wait(RealTime{});
}

TEST(PollerTest, SaysThatUrgentSocketsAreReadOnceEachHasHadItsTurnThoughAllStayBusy) {
  Poller poller;
  std::array<int, 4> turns{};
  const auto take_turn = [&](size_t socket) {
    return [&turns, socket] {
      ++turns.at(socket);
      std::this_thread::sleep_for(1ms);  // So one wait serves only one.
    };
  };
  const Busy client(poller, party_of(GuestId{1}), take_turn(0));
  const Busy first(poller, Party::kUrgent, take_turn(1));
  const Busy second(poller, Party::kUrgent, take_turn(2));
  const Busy third(poller, Party::kUrgent, take_turn(3));
  const RealTime time = real_now();
  for (int waits = 0; !poller.has_read_urgent_until(time); ++waits) {
    ASSERT_LT(waits, 20);
    poller.wait(RealTime{});
  }
  EXPECT_GT(std::min({turns[1], turns[2], turns[3]}), 0);
}

TEST(PollerTest, ALoopThatKeepsBulkApartReadsTheOtherSocketsOnlyForATimer) {
  EventLoop loop;
  loop.poller().keep_bulk_apart();
  loop.doze_until(RealTime::max());
  const RealTime pass_at = loop.now() + 20ms;
  const auto pass = loop.make_timer([] {});
  pass->set(pass_at);

  std::optional<RealTime> read_at;
  Busy upload(loop.poller(), party_of(GuestId{1}), [] {});
  const Busy request(loop.poller(), party_of(GuestId{2}), [&] {
    read_at = read_at.value_or(loop.now());
    loop.stop();
  });
  upload.watch.note_bulk();
  loop.run();
  EXPECT_GE(read_at, pass_at);
}

TEST(PollerTest, WhatComesWhileASocketWaitsOrAfterItsTurnIsReported) {
  Poller poller;
  std::deque<Busy> sockets;
  while (sockets.size() < 20)
    sockets.emplace_back(poller, Party::kOrdinary, [] { std::this_thread::sleep_for(1ms); });

  struct Counter final : Poller::Watcher {
    void on_ready(bool, bool) override {
      if (eventfd_t count; eventfd_read(descriptor.get(), &count) == 0) heard += count;
    }
    Descriptor descriptor{eventfd(0, EFD_NONBLOCK)};
    uint64_t heard = 0;
  } counter;
  Poller::Watch watch(poller, counter.descriptor.get(), counter);
  watch.want(true, false);
  for (int rung = 0; rung < 50; ++rung) {
    eventfd_write(counter.descriptor.get(), 1);
    poller.wait(RealTime{});
  }
  for (int turn = 0; turn < 50; ++turn) poller.wait(RealTime{});
  EXPECT_EQ(counter.heard, 50);
}

TEST(PollerTest, SlowSocketsYieldToADeadlineAndEachStillHasItsTurn) {
  Poller poller;
  std::deque<Busy> sockets;
  std::vector<size_t> served;
  while (sockets.size() < 3) {
    sockets.emplace_back(poller, Party::kOrdinary, [&, number = sockets.size()] {
      served.push_back(number);
      std::this_thread::sleep_for(1ms);
    });
  }
  poller.wait(RealTime{});
  EXPECT_EQ(served.size(), 1);
  sockets.pop_back();
  while (served.size() < 3) poller.wait(RealTime{});
  EXPECT_EQ(served, (std::vector<size_t>{0, 1, 0}));
}

}  // namespace
}  // namespace tercet::net
