#include "platform/streams/handshake_queue.h"

#include "support/loop_test.h"

namespace tercet::net {
namespace {

using testing::Contains;
using testing::Not;

constexpr size_t kRunning = HandshakeQueue::kMaxRunning;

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

  static constexpr ClientSource kStorm{1};
  static constexpr ClientSource kCalm{2};
  const std::shared_ptr<HandshakeCounters> counters = std::make_shared<HandshakeCounters>();
  std::set<ClientSource> shut_out;
  std::shared_ptr<HandshakeQueue> queue = std::make_shared<HandshakeQueue>(
      loop, nullptr, counters, [this](const auto& sources) { shut_out = sources; });
  std::vector<std::shared_ptr<char>> owners;
  std::vector<size_t> done, turned_away;
};

TEST_F(HandshakeQueueTest, TheOneThatHasWaitedLongestToBeginGoesLast) {
  begin_many(kRunning);
  queue->resume(step(100));
  for (size_t number = kRunning; number < 100; ++number) queue->begin(step(number));
  ASSERT_TRUE(eventually([&] { return done.size() == 101; }));
  // Those that run together may finish in any order, but none finishes before it starts.
  const auto oldest_that_waited = std::ranges::find(done, kRunning);
  EXPECT_LE(done.end() - oldest_that_waited, kRunning);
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
  EXPECT_GE(done.size(), 80u / HandshakeQueue::kAdmittedForEachHandshake);
}

TEST_F(HandshakeQueueTest, NobodyIsShutOutOnceAllThatWaitedHaveGone) {
  storm_from(kStorm);
  ASSERT_FALSE(shut_out.empty());
  owners.clear();
  ASSERT_TRUE(eventually([&] { return shut_out.empty(); }));
  EXPECT_EQ(counters->waiting, 0u);
}

TEST_F(HandshakeQueueTest, ASourceThatKeepsGivingUpGoesBehindAnyOther) {
  constexpr size_t kOthers = 400;
  storm_from(kStorm);
  for (size_t each = 0; each < kOthers; ++each) queue->begin(step(1), kCalm);
  ASSERT_TRUE(eventually([&] { return std::ranges::count(done, 1) == kOthers; }));
  const auto last = std::ranges::find(done.rbegin(), done.rend(), 1);
  EXPECT_LT(std::count(last, done.rend(), 0), 100);
}

}  // namespace
}  // namespace tercet::net
