// What an archive's stopped guests and its register cost, and that setting them apart loses
// nothing.
#include <gtest/gtest.h>

#include "archiver/store/archive_store.h"
#include "common/base/codec.h"
#include "sim/fakes/world.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kModuleSize = 1000;

class AgedArchive {
 public:
  explicit AgedArchive(size_t bundle_size, Duration keep_stopped = 24h)
      : options{.key = "key",
                .keep_stopped = keep_stopped,
                .bundle_size = bundle_size,
                .register_part_size = 4096} {
    open();
    store->record(SetPeers{"set", 1, {}});
    store->record(StoreRegister{.copy = {.mark = {1, 1}}});
  }

  void open() {
    store.reset();
    process.emplace(world, "a1");
    store = ArchiveStore::open(process->loop, disk, options).value();
  }

  void lose_power() {
    store.reset();
    process.reset();
    disk.lose_power();
    open();
  }

  const Catalog& catalog() const { return store->catalog(); }

  GuestId start(const std::string& module = "shared", Duration retention = {}) {
    GuestSpec spec{.id = {++last_id_}};
    spec.name = fmt::format("shop-{}", spec.id.value);
    spec.tenant = fmt::format("merchant-{}", spec.id.value % 7);
    spec.module = module;
    spec.born = process->loop.wall_time();
    spec.archive.value.retention = retention;
    if (!catalog().find_blob(module))
      store->record(StoredBlob{module, write_file("blob"), kModuleSize});
    store->record(BeginRun{1, spec, Checkpoint{}.index, 0});
    append(spec.id);
    return spec.id;
  }

  void append(GuestId id) {
    const Index index = catalog().find(id)->runs.back().last + 1;
    store->record(AppendEntries{id,
                                {.first = index,
                                 .last = index,
                                 .calendar_origin = process->loop.wall_time(),
                                 .packed = {.bytes = SharedBytes(Bytes(100, 'x'))}}});
  }

  void take_snapshot(GuestId id) {
    const LogRun& run = catalog().find(id)->runs.back();
    store->record(AddBase{run.number,
                          {.checkpoint = {.index = run.last},
                           .spec = run.spec,
                           .file = write_file("snapshot"),
                           .taken = process->loop.wall_time()}});
  }

  void stop(GuestId id) {
    store->record(AskSeal{id, 1});
    store->record(StopNotice{id, id});
    put(fmt::format("past/{}", id.value), Bytes(100, 'r'));
  }

  // So many a minute.
  void churn(size_t minutes, size_t stops) {
    for (; minutes > 0; --minutes) {
      for (size_t each = 0; each < stops; ++each)
        stop(start(each % 2 == 0 ? "shared" : fmt::format("own-{}", last_id_)));
      pass(1min);
    }
  }

  void put(const std::string& key, const std::optional<Bytes>& value) {
    StoreRegister sent{.after = catalog().kept_register().copy.mark};
    sent.copy.mark = {1, sent.after->revision + 1};
    RegisterEntry& entry = sent.copy.entries.emplace_back(RegisterEntry{key});
    if (value) entry.value.emplace(Bytes(*value));
    store->record(std::move(sent));
  }

  // It ends with no closing under way, and with all that was recorded durable.
  void pass(Duration time) {
    world.scheduler.run_for(time);
    bool is_durable = false;
    store->when_durable([&] { is_durable = true; });
    EXPECT_TRUE(world.scheduler.run_until([&] { return is_durable && !store->is_closing(); }, 1s));
  }

  std::vector<std::string> files(std::string_view prefix) {
    std::vector<std::string> names = disk.list().value();
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }

  sim::World world;
  sim::FakeDisk disk;
  const ArchiveStore::Options options;
  std::optional<sim::Process> process;
  std::unique_ptr<ArchiveStore> store;

 private:
  std::string write_file(std::string_view kind) {
    const std::string name = store->draw_name(kind);
    EXPECT_TRUE(write_annex(disk, store->key(), name, "content"));
    return name;
  }

  uint64_t last_id_ = 0;
};

struct WorkOfStops {
  uint64_t bytes = 0;    // Of catalogs and new files, which is also what S3 is sent.
  uint64_t visited = 0;  // The successions and modules that a closing goes through.
};

WorkOfStops work_of_stops(AgedArchive& archive) {
  WorkOfStops work;
  for (int minute = 0; minute < 5; ++minute) {
    const sim::FakeDisk::Image before = archive.disk.image();
    archive.churn(1, 100);
    for (const auto& [name, content] : archive.disk.image()) {
      if (name == CatalogFile::kName || (is_closed_file(name) && !before.contains(name)))
        work.bytes += content.size();
    }
    work.visited += archive.catalog().successions().size() + archive.catalog().blobs().size();
  }
  return work;
}

TEST(AgedArchive, AStopCostsNoMoreAfterTenThousandOthers) {
  AgedArchive archive(ArchiveStore::Options{}.bundle_size);
  archive.churn(5, 100);
  const WorkOfStops young = work_of_stops(archive);
  archive.churn(10, 1000);
  archive.churn(2, 100);
  const WorkOfStops old = work_of_stops(archive);
  EXPECT_EQ(archive.catalog().count_guests(), 11'700u);
  EXPECT_LT(old.bytes, young.bytes * 3 / 2);
  EXPECT_LT(old.visited, young.visited * 3 / 2);
}

TEST(AgedArchive, ABurstOfStopsIsBundledAsItComes) {
  AgedArchive archive(ArchiveStore::Options{}.bundle_size);
  for (int step = 0; step < 300; ++step) {
    for (int stop = 0; stop < 10; ++stop) archive.stop(archive.start());
    archive.pass(100ms);
    ASSERT_LT(archive.catalog().successions().size(), 800u);
  }
}

TEST(AgedArchive, StopsCostBusyGuestsAtMostAFileEach) {
  AgedArchive archive(ArchiveStore::Options{}.bundle_size);
  std::vector<GuestId> busy(1000);
  for (GuestId& id : busy) id = archive.start();
  archive.pass(61s);
  const size_t before = archive.files("entries-").size();
  for (int step = 0; step < 30; ++step) {
    for (const GuestId id : busy) archive.append(id);
    for (int stop = 0; stop < 100; ++stop) archive.stop(archive.start());
    archive.pass(1s);
  }
  EXPECT_LE(archive.files("entries-").size() - before, 2 * 3000u);
}

TEST(AgedArchive, StopsGrowingOnceItsFirstGuestsHaveExpired) {
  AgedArchive archive(/*bundle_size=*/8, /*keep_stopped=*/20min);
  archive.churn(30, 10);
  const size_t guests = archive.catalog().all_successions().size();
  const size_t bundles = archive.files("bundle-").size();
  archive.churn(200, 10);
  EXPECT_LE(archive.catalog().all_successions().size(), guests + 10);
  EXPECT_LE(archive.files("bundle-").size(), bundles + 2);
  EXPECT_LE(archive.catalog().successions().size(), 40u);
  archive.pass(2h);
  for (const char* kind : {"bundle-", "entries-", "blob-"})
    EXPECT_EQ(archive.files(kind).size(), 0u);
}

// All that can be asked of it, but for the names of files and the ages of modules.
std::string describe(AgedArchive& archive) {
  const Catalog& catalog = archive.catalog();
  const std::vector<std::string> on_disk = archive.files("");
  std::map<GuestId, std::string> guests;
  for (const GuestId id : catalog.all_successions()) {
    const Succession* each = catalog.find(id);
    std::string& said = guests[each->id] =
        fmt::format("{}, sealed at {} ", each->id, each->generation);
    if (each->runs.empty()) continue;
    said += to_hex(encode(catalog.standing_of(each->id)));
    const LogRun& run = each->runs.back();
    said += fmt::format(
        " for {} min, {} bases, {} logs, {} modules, {} named",
        std::chrono::round<std::chrono::minutes>(catalog.notes_of(*each).stopped_for).count(),
        run.bases.size(), run.logs.size(), catalog.modules_for(*each).size(),
        catalog.find_named(run.spec.name).size());
    for (const std::string& file : catalog.files_of(*each))
      EXPECT_TRUE(archive.store->keeps(file) && std::ranges::count(on_disk, file) == 1) << file;
  }
  std::string all =
      fmt::format("{} guests, {} logs, {} snapshots, register {}\n", catalog.count_guests(),
                  archive.files("entries-").size(), archive.files("snapshot-").size(),
                  checksum(encode(catalog.kept_register())));
  for (const auto& [id, said] : guests) all += said + '\n';
  for (const auto& [tenant, bytes] : catalog.bytes_beside_running_guests())
    all += fmt::format("{} has {}\n", tenant, bytes);
  return all;
}

TEST(AgedArchive, AnswersAndExpiresAsOneWithNoBundlesDoes) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    const auto live = [seed](size_t bundle_size) {
      AgedArchive archive(bundle_size, /*keep_stopped=*/1830s);
      sim::Random random(seed);
      std::vector<std::string> descriptions;
      std::vector<GuestId> running, stopped;
      size_t most_bundles = 0;
      archive.pass(30s);
      for (int minute = 0; minute < 60; ++minute) {
        for (uint64_t left = random.below(5); left > 0; --left)
          running.push_back(archive.start(fmt::format("{}", random.below(40)), 610s));
        std::erase_if(running, [&](GuestId id) {
          archive.append(id);
          if (random.percent(30)) archive.take_snapshot(id);
          if (!random.percent(40)) return false;
          archive.stop(stopped.emplace_back(id));
          return true;
        });
        for (const GuestId id : stopped) {
          if (random.percent(1)) archive.store->record(AskSeal{id, 2});
          if (random.percent(5)) archive.put(fmt::format("past/{}", id.value), std::nullopt);
        }
        archive.pass(0s);
        if (random.percent(10)) archive.lose_power();
        archive.pass(1min + 1s);
        descriptions.push_back(describe(archive));
        most_bundles = std::max(most_bundles, archive.files("bundle-").size());
      }
      EXPECT_EQ(most_bundles > 3, bundle_size != SIZE_MAX);
      return descriptions;
    };
    const std::vector<std::string> bundled = live(1 + seed % 4), loose = live(SIZE_MAX);
    for (size_t minute = 0; minute < loose.size(); ++minute)
      ASSERT_EQ(bundled[minute], loose[minute]) << "in minute " << minute;
  }
}

TEST(AgedArchive, ItsRegisterIsWholeAfterAnyChangesAndLossesOfPower) {
  AgedArchive archive(/*bundle_size=*/8);
  sim::Random random(1);
  std::map<std::string, Bytes> wanted;
  for (int minute = 0; minute < 100; ++minute) {
    for (int left = 20; left > 0; --left) {
      const std::string key = fmt::format("{}", random.below(300));
      wanted[key] = random.bytes(200);
      if (random.percent(20)) wanted.erase(key);
      archive.put(key, wanted.contains(key) ? std::optional(wanted[key]) : std::nullopt);
    }
    archive.pass(random.percent(80) ? 1min : 0s);
    if (random.percent(30)) archive.lose_power();
    const std::vector<RegisterEntry>& entries = archive.catalog().kept_register().copy.entries;
    ASSERT_TRUE(std::ranges::equal(entries, wanted, [](const auto& entry, const auto& pair) {
      return encode(entry) == encode(pair.first, std::optional(pair.second));
    }));
  }
  archive.pass(3min);
  EXPECT_LT(archive.disk.image().at(CatalogFile::kName).size(), 6000u);
  EXPECT_LE(archive.files("register-").size(), 2 * wanted.size() * 210 / 4096);
}

TEST(AgedArchive, WithoutAnAnnexItRefusesToOpenAndLosesNothingWhenThatIsPutBack) {
  for (const char* kind : {"bundle-", "register-"}) {
    AgedArchive archive(/*bundle_size=*/8);
    archive.churn(3, 100);
    const std::string before = describe(archive), file = archive.files(kind).front();
    archive.store.reset();
    const sim::FakeDisk::Image whole = archive.disk.image();
    ASSERT_TRUE(archive.disk.remove(file));

    const auto opened = ArchiveStore::open(archive.process->loop, archive.disk, archive.options);
    ASSERT_FALSE(opened);
    EXPECT_NE(opened.error().message.find(file), std::string::npos);
    sim::FakeDisk::Image put_back = archive.disk.image();
    put_back[file] = whole.at(file);
    archive.disk.restore(put_back);
    archive.open();
    EXPECT_EQ(describe(archive), before);
  }
}

TEST(AgedArchive, ABundleThatIsGivenUpCostsOnlyItsOwnGuests) {
  AgedArchive archive(/*bundle_size=*/8);
  const GuestId running = archive.start();
  archive.churn(1, 16);
  archive.pass(3min);
  const Bundles::Held& last = archive.catalog().bundles().all().rbegin()->second;
  const std::string file = last.label.file;
  archive.store->record(EndRun{last.successions.front()});
  archive.pass(0s);
  archive.disk.rot(file, 100);
  ASSERT_TRUE(archive.disk.open("lost-" + file));
  archive.open();
  EXPECT_EQ(archive.store->unread_annexes().size(), 1u);
  EXPECT_EQ(archive.catalog().count_guests(), 9u);
  EXPECT_TRUE(archive.catalog().standing_of(running).vouches);
}

TEST(AgedArchive, ARegisterThatLacksAPartIsNotPassedOffAsWhole) {
  AgedArchive archive(/*bundle_size=*/8);
  archive.churn(3, 100);
  archive.put("token", "new");
  archive.pass(0s);
  const std::string file = archive.files("register-").front();
  archive.disk.rot(file, 100);
  ASSERT_TRUE(archive.disk.open("lost-" + file));
  for (int start = 0; start < 2; ++start) {
    archive.open();
    EXPECT_FALSE(archive.catalog().kept_register().copy.exists());
    EXPECT_EQ(archive.catalog().kept_register().promised, 1u);
    EXPECT_EQ(archive.catalog().count_guests(), 300u);
  }
}

TEST(AgedArchive, AnAnnexThatIsFoundDamagedIsWrittenAgain) {
  AgedArchive archive(/*bundle_size=*/8);
  archive.churn(3, 100);
  const Bytes whole = encode(archive.catalog().kept_register());
  for (const char* kind : {"bundle-", "register-"}) {
    const std::string file = archive.files(kind).front();
    archive.disk.rot(file, 100);
    archive.store->on_damaged(file);
  }
  archive.pass(1s);
  archive.lose_power();
  EXPECT_EQ(archive.store->unread_annexes().size(), 0u);
  EXPECT_EQ(archive.catalog().count_guests(), 300u);
  EXPECT_EQ(encode(archive.catalog().kept_register()), whole);
}

TEST(AgedArchive, AReaderKeepsOnlyItsOwnFilesFromBeingDeleted) {
  AgedArchive archive(/*bundle_size=*/8, /*keep_stopped=*/5min);
  archive.churn(2, 10);
  const std::string file = archive.files("entries-").front();
  std::shared_ptr<const void> pin = archive.store->pin_files({file});
  archive.pass(10min);
  EXPECT_EQ(archive.catalog().count_guests(), 0u);
  EXPECT_EQ(archive.files("entries-"), std::vector{file});
  pin.reset();
  archive.pass(2min);
  EXPECT_EQ(archive.files("entries-").size(), 0u);
}

TEST(AgedArchive, ToReadOneGuestsLogClosesNoOthers) {
  AgedArchive archive(/*bundle_size=*/8);
  const GuestId read = archive.start(), other = archive.start();
  bool is_closed = false;
  archive.store->when_closed(read, [&] { is_closed = true; });
  ASSERT_TRUE(archive.world.scheduler.run_until([&] { return is_closed; }, 1s));
  EXPECT_EQ(archive.files("entries-"),
            std::vector{archive.catalog().find(read)->runs.back().logs.at(0).file});
  EXPECT_TRUE(archive.catalog().find(other)->runs.back().has_open_entries());
}

}  // namespace
}  // namespace tercet::archive
