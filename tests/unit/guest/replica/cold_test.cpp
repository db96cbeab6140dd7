// Guests whose files or keys are cold pages.
#include <random>

#include "common/base/codec.h"
#include "common/spec/key_room.h"
#include "guest/cold/memory_file.h"
#include "guest/keys/key_history.h"
#include "guest/keys/memories.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec ledger_spec(uint32_t data_mib = 8192) {
  GuestSpec spec = usual_spec({"SIZE=1200", "IDS=random"});
  spec.format = test::tested_format();
  spec.data_mib = data_mib;
  return spec;
}

void expect_payments(Driver& guest, int64_t count) {
  const Received audit = guest.ask({"/audit/0"});
  EXPECT_EQ(audit.status, 200);
  EXPECT_EQ(audit.number(), count);
}

TEST(ColdLedger, AReplicaThatIsRestoredAtEveryMomentRunsAsOneThatNeverIs) {
  Driver steady("unit_annalist", ledger_spec()), restless("unit_annalist", ledger_spec());
  for (const char* path : {"/fill/300", "/pay/300", "/pay/301", "/spoil/250", "/audit/0"}) {
    steady.send({path});
    restless.send({path});
  }
  for (int step = 0; step < 150; ++step) {
    steady.run_for(500us);
    restless.run_for(500us);
    ASSERT_EQ(restless.restore(), step % 10 == 9 ? steady.snapshot() : restless.snapshot());
  }
  EXPECT_EQ(steady.outputs_of(OutputKind::kReply).size(), 5);
  EXPECT_EQ(steady.replica().crashes(), 1);
  expect_payments(restless, 302);
}

TEST(ColdLedger, ASnapshotHoldsNoColdPageButCannotDoWithoutThem) {
  Driver guest("unit_annalist", ledger_spec());
  guest.ask({"/fill/2000"});
  guest.ask({"/payment/1"});
  const Digest hash = guest.snapshot();
  EXPECT_LT(size_of(guest.deltas()), 1 << 20);
  Restorer restorer(ledger_spec());
  ASSERT_TRUE(restorer.apply(guest.deltas().front()));
  EXPECT_FALSE(
      restorer.finish(program_named("unit_annalist"), hash, cold::make_version_in_memory()));
}

TEST(ColdLedger, AStoreGrowsOntoTheDiskAndIsBackedUpWhole) {
  Driver guest("unit_annalist", ledger_spec(16));
  guest.ask({"/fill/500"});
  ASSERT_EQ(guest.upgrade(ledger_spec()), "");
  guest.ask({"/fill/1000"});
  EXPECT_EQ(guest.ask({"/spoil/1500"}).status, 500);
  EXPECT_THAT(guest.upgrade(ledger_spec(1024)), testing::HasSubstr("kept on disk"));
  guest.restore();
  Driver restored("unit_annalist", ledger_spec(), guest.back_up());
  expect_payments(restored, 1500);
}

TEST(ColdLedger, AStateThatOnlyNamesItsPagesNeedsThem) {
  Driver guest("unit_annalist", ledger_spec());
  guest.ask({"/fill/100"});
  const Bytes state = guest.replica().export_for_successor({}, ColdExport::kRoot);
  const auto program = program_named("unit_annalist");
  EXPECT_TRUE(Replica::start(program, ledger_spec(), state, guest.replica().cold_version()));
  EXPECT_FALSE(check_fits(*program, ledger_spec(), state));
}

// Keys fall in few partitions, so that those have many pages.
Key numbered_key(uint64_t number) {
  return {.name = {checksum(encode(number)), checksum(encode(number), 1) % 512 * 128}};
}

struct ColdHistory {
  explicit ColdHistory(uint32_t limit) {
    spec.key_history = limit;
    reopen({});
  }
  void reopen(const KeyHistory::State& state) {
    TERCET_CHECK(memories.make_room_for_keys(spec).has_value());
    keys.emplace(spec, Format::kFifth, *memories.key_history, *memories.files, state);
  }
  // One a millisecond.
  void add(uint64_t count) {
    for (; count > 0; --count, ++added) keys->add(numbered_key(added), now(), forgotten);
  }
  Duration now() const { return 1ms * static_cast<int64_t>(added); }
  bool knows(uint64_t number, Duration at) const {
    return keys->find(numbered_key(number), at) == KeyHistory::Finding::kKnown;
  }

  GuestSpec spec{.format = Format::kFifth};
  Memories memories = Memories::reserve(spec).value();
  std::optional<KeyHistory> keys;
  StampSpans forgotten;
  uint64_t added = 0;
};

TEST(ColdKeys, EveryKeyIsKnownForItsLifetimeThoughFewStayInMemory) {
  ColdHistory steady(1'000'000), restless(1'000'000);
  for (ColdHistory* each : {&steady, &restless}) {
    each->add(300'000);
    each->spec.key_history = kMaxKeyHistory;
    ASSERT_TRUE(each->memories.make_room_for_keys(each->spec));
    each->keys->set_limits(each->spec, each->forgotten);
    for (int round = 0; round < 7; ++round) {
      each->add(390'001);
      if (each == &restless) each->reopen(each->keys->state());
    }
  }
  EXPECT_EQ(encode(kOldestFormat, steady.keys->state()),
            encode(kOldestFormat, restless.keys->state()));
  EXPECT_EQ(steady.memories.files->cold().commit()->root.hash,
            restless.memories.files->cold().commit()->root.hash);
  // As 0.3.0 computed them, which may run beside this release in format 5.
  EXPECT_EQ(steady.memories.files->cold().commit()->root.hash.low, 0x8e2cd7db40adb8c);
  EXPECT_EQ(checksum(encode(Format::kFifth, steady.keys->state())), 0x7d49e3522c8fbb9f);
  EXPECT_EQ(steady.keys->ordinary_keys(), steady.added);
  EXPECT_GT(steady.keys->cold()->count(), 800'000);
  for (uint64_t number = 0; number < steady.added + 10'000; number += 7)
    ASSERT_EQ(restless.knows(number, steady.now()), number < steady.added) << number;

  const Duration later = steady.spec.key_lifetime + 800s;
  EXPECT_FALSE(steady.knows(700'000, later));
  EXPECT_TRUE(steady.knows(800'001, later));
  while (steady.keys->expire(later, steady.forgotten)) continue;
  EXPECT_LT(steady.keys->ordinary_keys(), steady.added - 500'000);
  EXPECT_GE(steady.keys->ordinary_keys(), steady.added - 800'000);
}

TEST(ColdKeys, ABackupKeepsThemAndTheirLimitCannotFall) {
  GuestSpec spec = ledger_spec(16);
  spec.key_limit = 1;
  spec.key_history = kMaxKeyHistory;
  // Otherwise a round would be so long that it wrote none of these.
  if (spec.format >= Format::kSixth) spec.keys_in_memory = {1024};
  Driver guest("unit_annalist", spec);
  for (int number = 0; number < 3000; ++number)
    guest.send({"/payment/0", "", std::to_string(number)});
  guest.run_for(1s);
  guest.restore();
  EXPECT_FALSE(guest.replica().cold_version()->root.hash.is_zero());
  Driver restored("unit_annalist", spec, guest.back_up());
  for (int number = 0; number < 2999; number += 100)
    EXPECT_EQ(restored.ask({"/payment/0", "", std::to_string(number)}).status, 410);
  spec.key_history = kMaxKeyHistoryInMemory;
  EXPECT_THAT(restored.upgrade(spec), testing::HasSubstr("cannot be lowered"));
}

}  // namespace
}  // namespace tercet::replica
