#include "archiver/store/archive_store.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::archive {
namespace {

class OpenArchive : public testing::Test {
 protected:
  OpenArchive() { process.loop.pace.bulk = 100ms; }

  void begin_closing() {
    store->when_closed([] {});
    ASSERT_TRUE(world.scheduler.run_until([this] { return store->is_closing(); }, 1s));
  }
  bool closes_again() {
    return world.scheduler.run_until([this] { return store->is_closing(); }, 10s);
  }

  sim::World world;
  sim::FakeDisk disk;
  sim::Process process{world, "a1"};
  std::unique_ptr<ArchiveStore> store =
      ArchiveStore::open(process.loop, disk, {.key = "key"}).value();
};

TEST_F(OpenArchive, AReaderThatWaitsOutAClosingCausesNoOther) {
  begin_closing();
  std::optional<bool> was_closing;
  store->after_this_closing([&] { was_closing = store->is_closing(); });
  ASSERT_TRUE(world.scheduler.run_until([&] { return was_closing.has_value(); }, 1s));
  EXPECT_EQ(was_closing, false);
  EXPECT_FALSE(closes_again());
}

TEST_F(OpenArchive, WhatIsRecordedDuringAClosingIsClosedByTheNext) {
  begin_closing();
  bool is_closed = false;
  store->when_closed([&] { is_closed = true; });
  ASSERT_TRUE(world.scheduler.run_until([this] { return !store->is_closing(); }, 1s));
  EXPECT_FALSE(is_closed);
  EXPECT_TRUE(closes_again());
  EXPECT_TRUE(world.scheduler.run_until([&] { return is_closed; }, 1s));
}

TEST_F(OpenArchive, UsesACipherThatTheLastReleaseLacksOnlyOnceItHasMetItsPeers) {
  const auto journal_has_new_cipher = [this] {
    world.scheduler.run_for(1s);
    return std::ranges::any_of(
        disk.image(), [](const auto& file) { return file.second.find("TercetA2") != Bytes::npos; });
  };
  store->record(AskSeal{GuestId{1}, 1});
  EXPECT_FALSE(journal_has_new_cipher());
  store->record(SetPeers{"set", 1, {}});
  store->record(AskSeal{GuestId{1}, 2});
  EXPECT_TRUE(journal_has_new_cipher());

  store.reset();
  store = ArchiveStore::open(process.loop, disk, {.key = "key"}).value();
  EXPECT_FALSE(store->was_damaged());
  EXPECT_EQ(store->catalog().standing_of(GuestId{1}).generation, 2u);
}

}  // namespace
}  // namespace tercet::archive
