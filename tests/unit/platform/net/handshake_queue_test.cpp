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

  std::shared_ptr<HandshakeQueue> queue = std::make_shared<HandshakeQueue>(loop);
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

}  // namespace
}  // namespace tercet::net
