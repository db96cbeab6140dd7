#include <ctime>
#include <thread>

#include "link_test.h"
#include "platform/disk/folder_disk.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kLongEnoughToArrive = 30ms;

using FaultsTest = LinkTest;

TEST_F(FaultsTest, ACutHoldsBytesInOneDirectionAndLosesNone) {
  listen({.faults = &faults});
  LinkEnd dialler(connect());
  ASSERT_TRUE(await_accepted());
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kCut, .direction = Direction::kOut}));

  accepted[0].link->send("one");
  accepted[0].link->send("two");
  dialler.link->send("inbound");
  ASSERT_TRUE(await_heard(accepted[0], 1));
  run_for(kLongEnoughToArrive);
  EXPECT_THAT(dialler.heard, IsEmpty());
  EXPECT_GT(accepted[0].link->backlog(), 0);

  faults.clear(FaultKind::kCut);
  accepted[0].link->send("three");
  ASSERT_TRUE(await_heard(dialler, 3));
  EXPECT_THAT(dialler.heard, ElementsAre("one", "two", "three"));
}

TEST_F(FaultsTest, ACutSparesThePeersThatItDoesNotName) {
  listen({.faults = &faults});
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kCut, .peers = {"g1"}}));
  LinkEnd cut(connect({.name = "g1"}));
  cut.link->send("from g1");
  ASSERT_TRUE(await_accepted(1));
  LinkEnd spared(connect({.name = "g2"}));
  spared.link->send("from g2");
  ASSERT_TRUE(await_accepted(2));

  ASSERT_TRUE(await_heard(accepted[1], 1));
  EXPECT_THAT(accepted[0].heard, IsEmpty());
  faults.clear_all();
  EXPECT_TRUE(await_heard(accepted[0], 1));
}

TEST_F(FaultsTest, NoConnectionCompletesUntilACutEndsByItself) {
  listen();
  const RealTime start = loop.now();
  ASSERT_TRUE(
      faults.inject({.kind = FaultKind::kCut, .duration = 50ms, .direction = Direction::kIn}));
  LinkEnd dialler(connect({.faults = &faults}));
  ASSERT_TRUE(await_accepted());
  EXPECT_GE(loop.now() - start, 50ms);
  EXPECT_THAT(faults.active(), IsEmpty());
}

TEST_F(FaultsTest, ACloseDoesNotCrossACutEitherWay) {
  listen();
  LinkEnd closing(connect({.faults = &faults}));
  ASSERT_TRUE(await_accepted(1));
  LinkEnd staying(connect({.faults = &faults}));
  ASSERT_TRUE(await_accepted(2));

  ASSERT_TRUE(faults.inject({.kind = FaultKind::kCut}));
  closing.link.reset();
  accepted[1].link.reset();
  run_for(kLongEnoughToArrive);
  EXPECT_FALSE(accepted[0].closed || staying.closed);

  faults.clear_all();
  EXPECT_TRUE(eventually([&] { return accepted[0].closed && staying.closed; }));
}

TEST_F(FaultsTest, ACutInboundPushesBackOnTheSender) {
  listen({.faults = &faults});
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kCut}));
  LinkEnd dialler(connect());
  dialler.link->send(Bytes(60 << 20, 'x'));
  run_for(100ms);
  EXPECT_GT(dialler.link->backlog(), 10 << 20);
  faults.clear_all();
  ASSERT_TRUE(await_accepted());
  EXPECT_TRUE(await_heard(accepted[0], 1));
}

TEST_F(FaultsTest, JitterDelaysMessagesAndKeepsTheirOrder) {
  listen();
  LinkEnd dialler(connect({.faults = &faults}));
  ASSERT_TRUE(await_accepted());
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kDelay, .delay = 20ms, .jitter = 20ms}));

  const RealTime start = loop.now();
  std::vector<Bytes> messages;
  while (messages.size() < 100) dialler.link->send(messages.emplace_back(loop.random_bytes(8)));
  ASSERT_TRUE(eventually([&] { return !accepted[0].heard.empty(); }));
  EXPECT_GE(loop.now() - start, 20ms);
  ASSERT_TRUE(await_heard(accepted[0], 100));
  EXPECT_EQ(accepted[0].heard, messages);
}

TEST_F(FaultsTest, DeniedCpuIsDeniedToEveryThread) {
  const std::jthread spinner([](std::stop_token stop) {
    while (!stop.stop_requested()) continue;
  });
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kCpu, .percent = 95, .period = 50ms}));
  const RealTime start = loop.now();
  const std::clock_t used_before = std::clock();
  run_for(500ms);
  faults.clear_all();
  const double used = static_cast<double>(std::clock() - used_before) / CLOCKS_PER_SEC;
  EXPECT_LT(used / to_seconds(loop.now() - start), 0.4);
}

TEST_F(FaultsTest, APauseStopsTheLoopAndThenEnds) {
  EXPECT_FALSE(faults.inject({.kind = FaultKind::kPause}));
  RealTime last_turn = loop.now();  // The pause may begin before inject() returns.
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kPause, .duration = 400ms}));
  Duration longest_gap{};
  ASSERT_TRUE(eventually([&] {
    const bool is_over = faults.active().empty();
    const RealTime now = loop.now();
    longest_gap = std::max(longest_gap, now - std::exchange(last_turn, now));
    return is_over;
  }));
  EXPECT_GT(longest_gap, 200ms);
}

TEST_F(FaultsTest, DiskFaultsReachOpenFiles) {
  const test::TemporaryFolder folder;
  const auto disk = *open_disk(folder.path(), &faults);
  const auto file = *disk->open("log");

  ASSERT_TRUE(faults.inject({.kind = FaultKind::kFullDisk}));
  EXPECT_FALSE(file->write(0, "x"));
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kFailingSync}));
  EXPECT_FALSE(file->sync());
  EXPECT_FALSE(disk->sync_names());

  faults.clear_all();
  ASSERT_TRUE(faults.inject({.kind = FaultKind::kSlowDisk, .delay = 20ms}));
  const RealTime start = loop.now();
  EXPECT_TRUE(file->write(0, "x") && file->sync());
  EXPECT_GE(loop.now() - start, 20ms);
}

}  // namespace
}  // namespace tercet::net
