#include "unit/controller/core/aged_stage.h"

namespace tercet::controller {
namespace {

// An operator empties the next archiver's folder once the last is no longer shown as refilling.
class ARefilledArchiver : public AgedStage {
 protected:
  void SetUp() override {
    start_cluster(3, 1, 1);
    start_archivers();
    ASSERT_TRUE(eventually([this] { return shown().counts && !shown().is_refilling; }));
  }

  ArchiverStatus shown() { return leader().status()->archivers.at(0); }
};

TEST_F(ARefilledArchiver, IsShownAsRefillingWhileItIsDown) {
  kill_archiver("a1");
  ASSERT_TRUE(eventually([this] { return !shown().up; }));
  EXPECT_TRUE(shown().is_refilling);
}

TEST_F(ARefilledArchiver, IsShownAsRefillingOnceItRestartsThoughItsOldLinkSeemsOpen) {
  const auto earlier_start = shown().record.incarnation;
  world.fabric.cut("a1", "c1");
  kill_archiver("a1");
  disks.erase("a1");
  start_archiver("a1");
  ASSERT_TRUE(eventually([&] { return shown().record.incarnation != earlier_start; }));
  ASSERT_TRUE(shown().up);
  EXPECT_TRUE(shown().is_refilling);
  EXPECT_TRUE(shown().awaits_first_refill);

  world.fabric.mend("a1", "c1");
  EXPECT_TRUE(eventually([this] { return shown().up && !shown().is_refilling; }));
}

}  // namespace
}  // namespace tercet::controller
