// The room for ordinary keys grows onto the disk.
#include <map>
#include <random>

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/model/data_fill.h"
#include "common/spec/replica_memory.h"
#include "guest/cold/memory_file.h"
#include "guest/keys/key_table.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec spilling_after(uint32_t keys_in_memory) {
  GuestSpec spec = usual_spec();
  spec.format = Format::kSixth;
  spec.key_limit = 2;
  spec.keys_in_memory = {keys_in_memory};
  return spec;
}

struct StoredTable {
  StoredTable(GuestSpec settings, Format format) : spec(std::move(settings)), format(format) {
    table.emplace(spec, format, memories, KeyTable::State{});
  }
  // As from a snapshot, so that all is lost that is no part of the state.
  void reopen() {
    const Bytes bytes = saved();
    Decoder decoder(bytes);
    format = decoder.take<Format>();
    table.emplace(spec, format, memories, decoder.take<KeyTable::State>());
  }
  Bytes saved() const { return encode(format, table->state()); }
  cold::PageHash root() const { return memories.files->cold().commit()->root.hash; }
  KeyTable::Finding find(const Key& key, VirtualTime now) const {
    KeyTable::Remembered first;
    return table->find(key, now, first);
  }

  GuestSpec spec;
  Format format;
  Memories memories = Memories::reserve(spec).value();
  std::optional<KeyTable> table;
};

Key key_in_one_of(uint64_t partitions, uint64_t number) {
  const uint64_t partition = checksum(encode(number), 1) % partitions;
  return {.name = {checksum(encode(number)), partition * (ColdKeys::kPartitions / partitions)}};
}

// With few partitions, few keys make each grow to several pages, and shrink again.
TEST(KeyRoom, AKeyIsKnownForItsLifetimeAndNoLongerWhereverItLies) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  for (const uint32_t in_memory : {1, 7, 300, 1500}) {
    GuestSpec spec = spilling_after(in_memory);
    spec.key_lifetime = 1000s;
    spec.key_history = in_memory == 300 ? 1000 : spec.key_history;
    const uint64_t partitions = 1 << random() % 3;
    const Duration slack = spec.key_lifetime / 128 + 1s;
    StoredTable steady(spec, Format::kSixth), restless(spec, Format::kSixth);
    std::map<uint64_t, VirtualTime> answered;
    VirtualTime now;
    for (int step = 0; step < (in_memory < 100 ? 2500 : 12'000); ++step) {
      now += step % 4000 == 3999 ? 1s * (random() % 1200) : 1ms * (random() % 400);
      if (random() % 500 == 0) restless.reopen();
      const uint64_t number = random() % 3 == 0 ? random() % (step + 1) : step;
      const Key key = key_in_one_of(partitions, number);
      const bool is_new = steady.find(key, now) == KeyTable::Finding::kNew;
      ASSERT_EQ(restless.find(key, now), steady.find(key, now));
      const Duration age = answered.contains(number) ? now - answered[number] : Duration::max();
      ASSERT_TRUE(is_new ? age >= spec.key_lifetime : age < spec.key_lifetime + slack) << step;
      if (!is_new) continue;
      const bool has_room = steady.table->make_room_for_ordinary_key(now);
      ASSERT_EQ(restless.table->make_room_for_ordinary_key(now), has_room);
      ASSERT_EQ(has_room, steady.table->ordinary_keys() < steady.table->room());
      if (!has_room) continue;
      for (StoredTable* each : {&steady, &restless}) each->table->remember(key, now, "done");
      answered[number] = now;
      ASSERT_LE(steady.table->state().history.fingerprints.end -
                    steady.table->state().history.fingerprints.begin,
                (in_memory + in_memory / 8 + 3) * KeyHistory::kFingerprintSize);
    }
    EXPECT_TRUE(steady.table->is_on_disk());
    EXPECT_EQ(steady.saved(), restless.saved());
    EXPECT_EQ(steady.root(), restless.root());
    const auto is_live = [&](const auto& each) { return now - each.second < spec.key_lifetime; };
    EXPECT_GE(steady.table->ordinary_keys(), std::ranges::count_if(answered, is_live));
  }
}

TEST(KeyRoom, AFullGuestOfFormat5TakesKeysAgainInFormat6AndForgetsNone) {
  StoredTable guest({.format = Format::kFifth}, Format::kFifth);
  const VirtualTime now(1s);
  uint64_t added = 0;
  const auto add_up_to = [&](uint64_t count) {
    while (added < count && guest.table->make_room_for_ordinary_key(now))
      guest.table->remember(key_in_one_of(4096, added++), now, "done");
  };
  add_up_to(6'000'000);
  EXPECT_EQ(added, 5'300'000);
  EXPECT_FALSE(guest.table->is_on_disk());

  guest.table->raise_format(guest.format = Format::kSixth);
  add_up_to(5'400'000);
  guest.reopen();
  add_up_to(6'000'000);
  EXPECT_EQ(guest.table->ordinary_keys(), 6'000'000);
  EXPECT_EQ(guest.table->fill_percent(), 5);
  EXPECT_EQ(guest.table->state().history.round.value, 1 << 22);
  for (uint64_t number = 0; number < added + 100'000; number += 199) {
    ASSERT_EQ(guest.find(key_in_one_of(4096, number), now) != KeyTable::Finding::kNew,
              number < added);
  }
}

TEST(KeyRoom, ADayAtAThousandASecondLeavesRoomFor202s) {
  const auto percent_after_a_day = [](uint64_t rate, uint32_t key_history) {
    return 100 * rate * (86'400 + 86'400 / 128) / key_room(key_history);
  };
  EXPECT_LT(percent_after_a_day(1000, GuestSpec{}.key_history), 90);
  EXPECT_LT(percent_after_a_day(5000, kMaxKeyHistory), 90);
  EXPECT_EQ(ReplicaMemory(GuestSpec{}).disk_mib(), 0);
  EXPECT_FALSE(has_raised_limits({}));
}

Received count_under(Driver& guest, int key) {
  return guest.ask({"/count", "", std::to_string(key)});
}

bool has_reported_the_disk(const Driver& guest) {
  const std::vector<Output> fills = guest.outputs_of(OutputKind::kFill);
  return !fills.empty() && decode<GuestFill>(fills.back().payload)->keys_went_to_disk;
}

TEST(KeyRoom, TheDiskIsUsedAndReportedOnlyOnceMemoryIsNearlyFull) {
  Driver guest("puppet", spilling_after(64));
  for (int key = 0; key < 200; ++key) guest.ask({"/count", "", uuid_at(guest.now(), key)});
  for (int key = 0; key < 61; ++key) count_under(guest, key);
  guest.restore();
  EXPECT_FALSE(guest.replica().has_keys_on_disk());
  EXPECT_FALSE(has_reported_the_disk(guest));
  count_under(guest, 61);
  count_under(guest, 62);
  EXPECT_TRUE(guest.replica().has_keys_on_disk());
  EXPECT_TRUE(has_reported_the_disk(guest));
}

TEST(KeyRoom, KeysOnDiskOutliveCrashesUpgradesAndBackups) {
  GuestSpec spec = spilling_after(16);
  Driver guest("puppet", spec);
  for (int key = 0; key < 100; ++key) count_under(guest, key);
  EXPECT_TRUE(has_reported_the_disk(guest));
  EXPECT_EQ(guest.ask({"/trap"}).status, 500);
  spec.key_history = 1000;
  EXPECT_THAT(guest.upgrade(spec), testing::HasSubstr("cannot be lowered"));
  spec.key_history = kMaxKeyHistory;
  ASSERT_EQ(guest.upgrade(spec), "");
  for (int key = 100; key < 150; ++key) count_under(guest, key);

  // With the default settings, and the real size of memory.
  Driver restored("puppet", spilling_after(0), guest.back_up());
  for (int key = 0; key < 148; ++key) ASSERT_EQ(count_under(restored, key).status, 410) << key;
  EXPECT_EQ(count_under(restored, 150).status, 200);
  EXPECT_TRUE(has_reported_the_disk(restored));

  GuestSpec small = spilling_after(0);
  small.key_history = 1000;
  EXPECT_THAT(check_fits(*program_named("puppet"), small, restored.back_up()).error().message,
              testing::HasSubstr("must be at least 5000000"));
}

TEST(KeyRoom, WhatAHostHasCachedReachesNoGuestsClock) {
  Driver warm("puppet", spilling_after(4)), cold("puppet", spilling_after(4));
  for (int step = 0; step < 150; ++step) {
    const int key = step % 3 == 0 ? step / 2 : step;
    ASSERT_EQ(count_under(cold, key).at, count_under(warm, key).at);
    ASSERT_EQ(cold.restore(), warm.snapshot());
  }
}

TEST(KeyRoom, FewFreshKeysReadAPageAndOneThatCannotBeReadIsAFault) {
  StoredTable guest(spilling_after(2048), Format::kSixth);
  const cold::SharedVersion pages = cold::make_version_in_memory();
  guest.memories.files->own_cold_pages(pages);
  const VirtualTime now(1s);
  for (int number = 0; number < 40'000; ++number)
    guest.table->remember(key_in_one_of(16, number), now, "done");
  guest.root();
  const uint64_t before = probe_count("cold pages: read one");
  for (int number = 40'000; number < 50'000; ++number)
    ASSERT_EQ(guest.find(key_in_one_of(16, number), now), KeyTable::Finding::kNew);
  EXPECT_LT(probe_count("cold pages: read one") - before, 1500);

  pages->file->close();
  guest.find(key_in_one_of(16, 0), now);
  EXPECT_TRUE(guest.memories.files->cold().fault());
}

}  // namespace
}  // namespace tercet::replica
