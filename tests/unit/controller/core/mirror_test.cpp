#include "cluster/membership/mirror.h"

#include <gmock/gmock.h>

#include "sim/fakes/world.h"

namespace tercet::cluster {
namespace {

using testing::ElementsAre;

class Foresight : public testing::Test {
 protected:
  Store::Item write(const std::string& key, std::optional<Bytes> value) {
    return {key, value, world.etcd.commit({.writes = {{key, value}}}).revision};
  }
  void settle() { world.scheduler.run_for(1s); }

  sim::World world{1};
  sim::Process process{world, "node"};
  Context context{process.loop, process.network, process.store};
  std::vector<std::string> seen;
  Mirror mirror{context, "/", [this](const std::vector<Store::Item>& changes) {
                  for (const auto& item : changes) seen.push_back(item.value.value_or("gone"));
                }};
};

TEST_F(Foresight, CountsForNothingBeforeTheFirstListing) {
  mirror.foresee({write("/a", "one")});
  EXPECT_THAT(seen, ElementsAre());
}

TEST_F(Foresight, IsNotUndoneOrRepeatedByTheWatchThatItOvertook) {
  settle();
  write("/a", "one");
  write("/a", std::nullopt);
  const Store::Item latest = write("/a", "two");
  mirror.foresee({latest});
  EXPECT_LT(mirror.revision(), latest.modified);
  settle();
  EXPECT_THAT(seen, ElementsAre("two"));
  EXPECT_EQ(mirror.revision(), latest.modified);
}

TEST_F(Foresight, ThatComesLateRevivesNothing) {
  settle();
  const Store::Item stale = write("/a", "one");
  write("/a", std::nullopt);
  settle();
  mirror.foresee({stale});
  EXPECT_THAT(seen, ElementsAre("one", "gone"));
}

class RestoredEtcd : public Foresight {
 protected:
  RestoredEtcd() {
    context.on_rollback = [this] { ++rollbacks; };
    write("/a", "one");
    copy = world.etcd.copy();
  }
  void restore() {
    settle();
    world.etcd.restore(copy);
  }

  sim::Etcd::Copy copy;
  int rollbacks = 0;
};

TEST_F(RestoredEtcd, IsToldByItsRevision) {
  write("/b", "two");
  restore();
  settle();
  EXPECT_EQ(rollbacks, 1);
  EXPECT_THAT(seen, ElementsAre("one", "two"));
}

TEST_F(RestoredEtcd, ThatHasCaughtUpIsToldByWhatItHolds) {
  write("/a", "two");
  restore();
  for (int n = 0; n < 5; ++n) write("elsewhere", "x");
  settle();
  EXPECT_EQ(rollbacks, 1);
}

TEST_F(RestoredEtcd, ThatIsAtTheVeryRevisionIsToldByWhatItLacks) {
  write("/b", "two");
  restore();
  write("elsewhere", "x");
  settle();
  EXPECT_EQ(rollbacks, 1);
}

}  // namespace
}  // namespace tercet::cluster
