#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "support/loop_test.h"

namespace tercet::net {
namespace {

using testing::ElementsAre;
using EventLoopTest = test::LoopTest;

TEST_F(EventLoopTest, APunctualTimerGoesBeforeWorkThatWasAskedForEarlier) {
  std::vector<int> order;
  const auto punctual = loop.make_punctual_timer([&] { order.push_back(2); });
  loop.defer([&] {
    order.push_back(1);
    punctual->set(loop.now());
  });
  loop.defer([&] { order.push_back(3); });
  ASSERT_TRUE(eventually([&] { return order.size() == 3; }));
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST_F(EventLoopTest, TimersFireInOrderAndNeverEarly) {
  std::vector<int> fired;
  std::vector<std::unique_ptr<Timer>> timers;
  const RealTime start = loop.now();
  for (const int milliseconds : {3, 1, 4, 2}) {
    const RealTime due = start + milliseconds * 1ms;
    timers.push_back(loop.make_timer([&, milliseconds, due] {
      EXPECT_GE(loop.now(), due);
      fired.push_back(milliseconds);
    }));
    timers.back()->set(start);
    timers.back()->set(due);
  }
  timers.back()->cancel();
  ASSERT_TRUE(eventually([&] { return fired.size() >= 3; }));
  EXPECT_THAT(fired, ElementsAre(1, 3, 4));
}

TEST_F(EventLoopTest, ATimerMayDestroyItself) {
  std::string said;
  std::unique_ptr<Timer> timer;
  timer = loop.make_timer([&, words = std::string(100, 'x')] {
    timer.reset();
    said = words;
  });
  timer->set(loop.now());
  EXPECT_TRUE(eventually([&] { return said == std::string(100, 'x'); }));
}

TEST_F(EventLoopTest, EndlessTimersAndTasksStarveNobody) {
  std::unique_ptr<Timer> eager;
  eager = loop.make_timer([&] { eager->set(RealTime{}); });
  eager->set(RealTime{});
  Task again = [&] { loop.defer(again); };
  again();
  const auto patient = loop.make_timer([&] { loop.stop(); });
  patient->set(loop.now() + 1ms);
  loop.run();
}

TEST_F(EventLoopTest, NoPostFromAnotherThreadIsLost) {
  constexpr int kPosts = 5000;
  std::atomic<int> received = 0;
  std::jthread poster([&] {
    for (int sent = 0; sent < kPosts; ++sent) {
      loop.post([&] {
        ++received;
        received.notify_one();
      });
      received.wait(sent);
    }
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(received, kPosts);
}

TEST_F(EventLoopTest, TheLogLaneKeepsItsOrder) {
  std::vector<int> worked, reported;
  for (int job = 0; job < 1000; ++job) {
    loop.offload(
        Lane::kLog, [&, job] { worked.push_back(job); }, [&, job] { reported.push_back(job); });
  }
  loop.offload(
      Lane::kLog, [] {}, [&] { loop.stop(); });
  loop.run();
  ASSERT_EQ(reported.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(worked));
  EXPECT_EQ(reported, worked);
}

TEST(WorkerPoolTest, ALongJobHoldsUpNeitherThoseBeforeItNorThoseBehind) {
  EventLoop loop({.guest_threads = 2});
  std::promise<void> release;
  int reported = 0;
  const Task report = [&] {
    if (++reported == 2) release.set_value();
  };
  loop.offload(
      Lane::kGuest, [] {}, report);
  loop.offload(
      Lane::kGuest, [&] { release.get_future().wait(); }, [&] { loop.stop(); });
  loop.offload(
      Lane::kGuest, [] {}, report);
  loop.run();
  EXPECT_EQ(reported, 2);
}

TEST(WorkerPoolTest, EveryJobOfABusyPoolIsReported) {
  EventLoop loop({.guest_threads = 3});
  int left = 30'000;
  int chains = 7;
  Task next = [&] {
    if (--left < 0) return --chains == 0 ? loop.stop() : void();
    const Duration length = left % 500 == 0 ? 400us : 0us;
    loop.offload(
        Lane::kGuest, [length] { std::this_thread::sleep_for(length); }, next);
  };
  for (int chain = 0; chain < chains; ++chain) loop.defer(next);
  loop.run();
  EXPECT_EQ(chains, 0);
}

TEST_F(EventLoopTest, WhileItsThreadRunsAJobTheLoopServesTimersSocketsAndOtherLanes) {
  const std::thread::id own_thread = std::this_thread::get_id();
  std::promise<void> release;
  loop.on_signals({SIGUSR1}, [&] {
    loop.offload(
        Lane::kGuest, [] {}, [&] { release.set_value(); });
  });
  std::unique_ptr<Timer> timer = loop.make_timer([] { std::raise(SIGUSR1); });
  loop.offload(
      Lane::kLog,
      [&] {
        EXPECT_EQ(std::this_thread::get_id(), own_thread);
        loop.post([&] { timer->set(loop.now() + 1ms); });
        release.get_future().wait();
      },
      [&] { loop.stop(); });
  loop.run();
}

// No timer is set, so that only the standby thread's own alarm can wake it.
TEST_F(EventLoopTest, AStalledSyncHoldsUpNeitherTheGuestsThatWereToFollowItNorTheSockets) {
  std::promise<void> release;
  loop.on_signals({SIGUSR1}, [&] { release.set_value(); });
  loop.offload(
      Lane::kLog, [&] { release.get_future().wait(); }, [&] { loop.stop(); });
  loop.offload(
      Lane::kGuest, [] {}, [] { std::raise(SIGUSR1); });
  loop.run();
}

TEST_F(EventLoopTest, AStalledGuestHoldsUpNoSync) {
  std::promise<void> release;
  const Task sync = [&] {
    loop.offload(
        Lane::kLog, [] {}, [&] { release.set_value(); });
  };
  loop.offload(
      Lane::kGuest,
      [&] {
        loop.post(sync);
        release.get_future().wait();
      },
      [&] { loop.stop(); });
  loop.run();
}

TEST_F(EventLoopTest, ShortJobsWithoutABreakDoNotKeepTheLoopFromItsSockets) {
  int jobs = 0;
  loop.on_signals({SIGUSR1}, [&] { loop.stop(); });
  Task next = [&] {
    if (++jobs == 10) std::raise(SIGUSR1);
    loop.offload(
        Lane::kGuest, [] {}, next);
  };
  loop.defer(next);
  loop.run();
  loop.abandon_work();
  EXPECT_LT(jobs, 20);
}

TEST_F(EventLoopTest, ALongSyncAndLongGuestsComeToRunAtTheSameTime) {
  std::atomic<int> running = 0;
  std::atomic<bool> has_overlapped = false;
  const Task work = [&] {
    if (++running == 2) has_overlapped = true;
    std::this_thread::sleep_for(1500us);
    --running;
  };
  int unfinished = 1, rounds = 0;
  Task next = [&] {
    if (--unfinished > 0) return;
    if (has_overlapped || ++rounds == 1000) return loop.stop();
    unfinished = 2;
    for (const Lane lane : {Lane::kLog, Lane::kGuest}) loop.offload(lane, work, next);
  };
  loop.defer(next);
  loop.run();
  EXPECT_TRUE(has_overlapped);
}

TEST_F(EventLoopTest, CallbacksNeverOverlapAndLogJobsNeitherWhoeverRunsThem) {
  std::atomic<int> in_callback = 0, in_log = 0;
  const auto alone = [](std::atomic<int>& inside) {
    EXPECT_EQ(++inside, 1);
    std::this_thread::sleep_for(1us);  // A yield would cost a whole slice on a busy machine.
    --inside;
  };
  int to_begin = 5000, left = to_begin;
  std::unique_ptr<Timer> timer;
  timer = loop.make_timer([&] {
    alone(in_callback);
    loop.offload(
        Lane::kLog, [&] { alone(in_log); },
        [&] {
          alone(in_callback);
          loop.offload(
              Lane::kGuest, [] {}, [&] { --left == 0 ? loop.stop() : alone(in_callback); });
        });
    if (--to_begin > 0) timer->set(loop.now() + to_begin % 50 * 1us);
  });
  timer->set(loop.now());
  loop.run();
}

TEST_F(EventLoopTest, GuestsAndBulkWorkYieldToTheLoopAndTheLog) {
  const auto niceness = [] { return getpriority(PRIO_PROCESS, gettid()); };
  if (niceness() == 19) GTEST_SKIP() << "there is no lower priority than this test's";
  const auto niceness_on = [&](Lane lane) {
    int found = 0;
    bool done = false;
    loop.offload(
        lane, [&] { found = niceness(); }, [&] { done = true; });
    EXPECT_TRUE(eventually([&] { return done; }));
    return found;
  };
  EXPECT_EQ(niceness_on(Lane::kLog), niceness());
  EXPECT_GT(niceness_on(Lane::kGuest), niceness());
  EXPECT_GT(niceness_on(Lane::kBulk), niceness());
}

TEST_F(EventLoopTest, AbandoningWaitsForWorkThatHasBegunAndDropsTheRest) {
  std::atomic<bool> begun = false;
  bool finished = false;
  const Task never = [] { ADD_FAILURE(); };
  loop.offload(
      Lane::kLog,
      [&] {
        begun = true;
        std::this_thread::sleep_for(20ms);
        finished = true;
      },
      [] {});
  ASSERT_TRUE(eventually([&] { return begun.load(); }));
  loop.offload(Lane::kLog, never, never);
  loop.defer(never);
  loop.abandon_work();
  EXPECT_TRUE(finished);
  run_for(5ms);
}

TEST_F(EventLoopTest, SignalsArriveOnTheLoop) {
  bool arrived = false;
  loop.on_signals({SIGUSR1}, [&] { arrived = true; });
  std::raise(SIGUSR1);
  EXPECT_FALSE(arrived);
  EXPECT_TRUE(eventually([&] { return arrived; }));
}

}  // namespace
}  // namespace tercet::net
