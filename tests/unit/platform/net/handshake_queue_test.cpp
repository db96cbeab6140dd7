#include "platform/streams/handshake_queue.h"

#include <gtest/gtest-spi.h>

#include "support/loop_test.h"

namespace tercet::net {
namespace {

using testing::Contains;
using testing::Not;

constexpr size_t kRunning = HandshakeQueue::kMaxRunning;

// A guest whose open connections always have another request.
struct BusyGuest final : Poller::Watcher {
  static constexpr Party kParty = party_of(GuestId{1});

  BusyGuest(Poller& poller, Task on_request)
      : queue(poller.queue()),
        serve(std::move(on_request)),
        watch(poller, Poller::Watch::kNoDescriptor, *this, kParty) {
    watch.want(true, false);
    watch.expect_bytes();
  }
  void on_ready(bool, bool) override {
    ++requests;
    queue.surcharge(kParty, 100us);
    watch.expect_bytes();
    serve();
  }

  FairQueue& queue;
  Task serve;
  Poller::Watch watch;
  size_t requests = 0;
};

class HandshakeQueueTest : public test::LoopTest {
 protected:
  HandshakeQueue::Step step(size_t number) {
    return {owners.emplace_back(std::make_shared<char>()), [] {},
            [=, this] { done.push_back(number); }, [=, this] { turned_away.push_back(number); }};
  }
  void begin_many(size_t count) {
    for (size_t number = 0; number < count; ++number) queue->begin(step(number));
  }

  // It dials in a crowd, and gives up on some.
  void storm_from(ClientSource source) {
    for (int each = 0; each < HandshakeQueue::kMostCredit; ++each) queue->begin(step(0), source);
    for (int each = 0; each < HandshakeQueue::kFailuresOfQuitter; ++each)
      queue->note_end(false, source);
    for (int each = 0; each < 100; ++each) queue->begin(step(0), source);
  }

  // How many of a crowd's first 500 handshakes run in the lane that gets half of a core, if so
  // many more connections come during each.
  size_t count_favoured(int newcomers) {
    constexpr size_t kWatched = 500;
    for (size_t each = 0; each < 2 * kWatched; ++each) dial(kCalm, newcomers);
    EXPECT_TRUE(eventually([&] { return lanes.size() >= kWatched; }));
    lanes.resize(kWatched);
    return std::ranges::count(lanes, EventLoop::HandshakeLane::kCatchingUp);
  }

  // During this connection's handshake, so many more like it come.
  void dial(ClientSource source, int newcomers) {
    HandshakeQueue::Step made = step(0);
    made.work = [=, this] {
      for (int each = 0; each < newcomers; ++each) dial(source, newcomers);
    };
    queue->begin(std::move(made), source);
  }

  // Steps end in the order of their start, and no thread's timing has a say.
  void offload(EventLoop::HandshakeLane lane, Task work, Task on_done) {
    lanes.push_back(lane);
    loop.defer(std::move(work));
    loop.defer(std::move(on_done));
  }

  static constexpr ClientSource kStorm{1};
  static constexpr ClientSource kCalm{2};
  const std::shared_ptr<HandshakeCounters> counters = std::make_shared<HandshakeCounters>();
  std::set<ClientSource> shut_out;
  std::shared_ptr<HandshakeQueue> queue = std::make_shared<HandshakeQueue>(
      loop, std::bind_front(&HandshakeQueueTest::offload, this), nullptr, counters,
      [this](const auto& sources) { shut_out = sources; });
  std::vector<std::shared_ptr<char>> owners;
  std::vector<size_t> done, turned_away;
  std::vector<EventLoop::HandshakeLane> lanes;
};

TEST_F(HandshakeQueueTest, TheOneThatHasWaitedLongestToBeginGoesLast) {
  begin_many(kRunning);
  queue->resume(step(100));
  for (size_t number = kRunning; number < 100; ++number) queue->begin(step(number));
  ASSERT_TRUE(eventually([&] { return done.size() == 101; }));
  EXPECT_EQ(done.back(), kRunning);
}

TEST_F(HandshakeQueueTest, NoWorkIsDoneForThoseThatHaveGone) {
  begin_many(kRunning);
  HandshakeQueue::Step gone = step(kRunning);
  gone.work = [] { ADD_FAILURE(); };
  queue->resume(std::move(gone));
  owners.pop_back();
  begin_many(100);
  ASSERT_TRUE(eventually([&] { return done.size() == kRunning + 100; }));
}

TEST_F(HandshakeQueueTest, TheOldestIsTurnedAwayWhenTooManyWait) {
  begin_many(kRunning + HandshakeQueue::kMaxWaiting + 1);
  ASSERT_TRUE(eventually([&] { return done.size() == kRunning + HandshakeQueue::kMaxWaiting; }));
  EXPECT_EQ(turned_away, std::vector{kRunning});
  EXPECT_THAT(done, Not(Contains(kRunning)));
}

TEST_F(HandshakeQueueTest, AStormFromOneSourceTurnsNoOtherAway) {
  constexpr size_t kOther = 1'000'000;
  begin_many(100);
  queue->begin(step(kOther), ClientSource{7});
  begin_many(2 * HandshakeQueue::kMaxWaiting);
  ASSERT_TRUE(eventually([&] { return std::ranges::count(done, kOther) > 0; }));
  EXPECT_THAT(turned_away, Not(Contains(kOther)));
}

TEST_F(HandshakeQueueTest, ACrowdThatDoesNotGiveUpIsNeverShutOut) {
  begin_many(HandshakeQueue::kMaxWaiting);
  EXPECT_TRUE(shut_out.empty());
}

TEST_F(HandshakeQueueTest, OnlyASourceThatKeepsGivingUpIsShutOutUntilHandshakesHaveEarnedMore) {
  storm_from(kStorm);
  queue->note_end(false, kCalm);
  queue->begin(step(0), kCalm);
  EXPECT_EQ(shut_out, std::set{kStorm});
  ASSERT_TRUE(eventually([&] { return shut_out.empty(); }));
  EXPECT_GE(done.size(), 80u / HandshakeQueue::kAdmittedForEachQuitter);
}

TEST_F(HandshakeQueueTest, NobodyIsShutOutOnceAllThatWaitedHaveGone) {
  storm_from(kStorm);
  ASSERT_FALSE(shut_out.empty());
  owners.clear();
  ASSERT_TRUE(eventually([&] { return shut_out.empty(); }));
  EXPECT_EQ(counters->waiting, 0u);
}

TEST_F(HandshakeQueueTest, ALullInAStormDoesNotClearItsSourceButALongCalmDoes) {
  const auto is_shut_out_after = [&](int calm_handshakes) {
    owners.clear();
    EXPECT_TRUE(eventually([&] { return counters->waiting == 0; }));
    for (int each = 0; each < calm_handshakes; ++each) {
      queue->begin(step(1), kCalm);
      EXPECT_TRUE(eventually([&, before = done.size()] { return done.size() > before; }));
    }
    for (int each = 0; each < 2 * HandshakeQueue::kMostCredit; ++each)
      queue->begin(step(0), kStorm);
    return shut_out.contains(kStorm);
  };
  storm_from(kStorm);
  EXPECT_TRUE(is_shut_out_after(HandshakeQueue::kProbation));
  EXPECT_FALSE(is_shut_out_after(2 * HandshakeQueue::kProbation));
}

TEST_F(HandshakeQueueTest, ASourceThatKeepsGivingUpGoesBehindAnyOther) {
  constexpr size_t kOthers = 400;
  storm_from(kStorm);
  for (size_t each = 0; each < kOthers; ++each) queue->begin(step(1), kCalm);
  ASSERT_TRUE(eventually([&] { return std::ranges::count(done, 1) == kOthers; }));
  const auto last = std::ranges::find(done.rbegin(), done.rend(), 1);
  EXPECT_EQ(std::count(last, done.rend(), 0), kRunning);  // Those had begun already.
}

TEST_F(HandshakeQueueTest, AStormsHandshakesLeaveABusyLoopToItsOpenConnections) {
  storm_from(kStorm);
  std::vector<size_t> waiting{counters->waiting};  // At each request.
  const BusyGuest guest(loop.poller(), [&] { waiting.push_back(counters->waiting); });
  ASSERT_TRUE(eventually([&] { return waiting.back() <= waiting.front() - 16; }));
  // The loop may add up to 500 us to each request's charge, and a handshake costs over three such.
  for (size_t at = 3; waiting[at] > waiting.front() - 16; ++at)
    ASSERT_LE(waiting[at - 3] - waiting[at], 1u);
}

TEST_F(HandshakeQueueTest, WhileAStormWaitsForItsTurnOtherSourcesDoNot) {
  storm_from(kStorm);
  const size_t stormers = counters->waiting;
  std::optional<BusyGuest> guest(std::in_place, loop.poller(), [] {});
  loop.poller().queue().surcharge(Party::kQuitters, 1'000'000h);
  for (int each = 0; each < 10; ++each) queue->begin(step(1), kCalm);
  ASSERT_TRUE(eventually([&] { return done.size() >= kRunning + 10 && guest->requests > 100; }));
  EXPECT_EQ(std::ranges::count(done, 1), 10);
  EXPECT_EQ(counters->waiting, stormers);
  guest.reset();
  EXPECT_TRUE(eventually([&] { return counters->waiting == 0; }));
}

TEST_F(HandshakeQueueTest, APatientClientIsFoundAmidAStormFromItsOwnAddress) {
  storm_from(kStorm);
  owners.clear();
  queue->begin(step(1), kStorm);
  // The newest connection is always the storm's.
  for (int each = 0; each < 100; ++each) dial(kStorm, /*newcomers=*/20);
  ASSERT_TRUE(eventually([&] { return done.size() >= 2; }));
  EXPECT_THAT(done, Contains(1));
}

TEST_F(HandshakeQueueTest, ACrowdThatOnlyWaitsIsGivenMoreOfTheCore) {
  EXPECT_GT(count_favoured(/*newcomers=*/0), 250u);
}

TEST_F(HandshakeQueueTest, ACrowdThatGrowsIsNot) { EXPECT_EQ(count_favoured(/*newcomers=*/2), 0u); }

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(HandshakeQueueTest, OpenBugTellsEachOfAPatientCrowdPromptlyWhetherItIsServed) {
  constexpr size_t kCrowd = 2000;
  constexpr size_t kHandshakesInHalfASecond = 500;
  begin_many(kCrowd);
  ASSERT_TRUE(eventually([&] { return done.size() + turned_away.size() == kCrowd; }));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(done.size(), kHandshakesInHalfASecond), "InHalfASecond");
}

}  // namespace
}  // namespace tercet::net
