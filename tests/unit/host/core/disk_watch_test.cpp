#include "host/core/disk_watch.h"

#include <gmock/gmock.h>

#include "sim/fakes/disk.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DiskWatchTest : public testing::Test {
 protected:
  DiskWatchTest() { EXPECT_TRUE(log.open(disk)); }

  void pass(Duration time) {
    world.scheduler.run_until([] { return false; }, time);
  }
  void commit() {
    log.write_erasure(GuestId{1});
    if (log.can_commit()) log.commit(0);
  }

  sim::World world;
  sim::Process process{world, "h1"};
  sim::FakeDisk disk;
  GroupLog log{process.loop, 4096, {.on_synced = [](GroupLog::Ticket) {}}};
  std::vector<bool> changes;
  DiskWatch watch{process.loop, disk, log, [this](bool hangs) { changes.push_back(hangs); }};
};

TEST_F(DiskWatchTest, NoticesWithinASecondThatTheLogHangs) {
  process.loop.pace.log = 1min;
  pass(1ms);
  commit();
  pass(790ms);
  EXPECT_THAT(changes, IsEmpty());
  pass(210ms);
  EXPECT_THAT(changes, ElementsAre(true));
}

TEST_F(DiskWatchTest, NoticesThatAnIdleDiskHangsAndThatItHasRecovered) {
  process.loop.pace.log = 1min;
  pass(2100ms);
  EXPECT_THAT(changes, ElementsAre(true));
  process.loop.pace.log = 1ms;
  pass(1min);
  EXPECT_THAT(changes, ElementsAre(true, false));
}

TEST_F(DiskWatchTest, ADiskThatTakesSecondsForEverySyncNeverCeasesToHang) {
  process.loop.pace.log = 6s;
  pass(1min);
  EXPECT_THAT(changes, ElementsAre(true));
}

TEST_F(DiskWatchTest, ADiskThatIsSlowAndAlwaysBusyDoesNotHang) {
  process.loop.pace.log = 700ms;
  for (int step = 0; step < 1000; ++step) {
    commit();
    pass(10ms);
  }
  EXPECT_THAT(changes, IsEmpty());
  EXPECT_FALSE(disk.image().contains("pulse"));
}

}  // namespace
}  // namespace tercet::host
