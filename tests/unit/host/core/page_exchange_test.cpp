#include "host/snapshots/page_exchange.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"
#include "guest/keys/memories.h"
#include "host/storage/file_name.h"
#include "sim/fakes/world.h"
#include "support/collision.h"
#include "wasm_kit/text.h"

namespace tercet::host {
namespace {

constexpr GuestId kGuest{1};

// Another seat, which answers with those of `state`'s pages that it is asked for.
class Seat {
 public:
  Seat(sim::World& world, const std::string& name, Delta state)
      : member{{name}, name + ":1"},
        state_(std::move(state)),
        process_(world, name),
        listener_(
            process_.network.listen(member.address, std::bind_front(&Seat::accept, this)).value()) {
  }

  const Member member;

 private:
  void accept(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->start({[this](const SharedBytes& message) { answer(message); }, [] {}});
  }

  void answer(const SharedBytes& message) {
    if (!std::exchange(is_greeted_, true)) return;
    const auto wanted = decode<storage::StoredPages>(message);
    Bytes pages;
    for (const storage::StoredPage& page : wanted.value()) {
      const size_t at = std::ranges::find(state_.pages, page.id) - state_.pages.begin();
      pages += state_.data.substr(at * kPageSize, kPageSize);
    }
    link_->send(std::move(pages));
  }

  const Delta state_;
  sim::Process process_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Link> link_;
  bool is_greeted_ = false;
};

// All 128 pages of a snapshot have rotted, on a host that has no replica to give them back.
class PageExchange : public testing::Test {
 protected:
  PageExchange() {
    const Bytes module = wasm::kit::assemble(R"((memory (export "memory") 8)
        (func (export "_start") (local $at i32)
          (loop (i32.store (local.get $at) (local.tee $at (i32.add (local.get $at) (i32.const 1024))))
                (br_if 0 (i32.lt_u (local.get $at) (i32.const 0x80000))))
          (loop (br 0))))");
    program = replica::load_program(module).value();
  }

  std::unique_ptr<storage::SnapshotFile> store(Format format = kOldestFormat) {
    const auto original = replica::Replica::start(program, spec).value();
    std::vector<Output> outputs;
    original->run(VirtualTime(10ms), UINT64_MAX, outputs);
    original->raise_format(format);
    const auto [hash, whole] = original->snapshot();
    state = whole;
    auto file = storage::SnapshotFile::open(disk, kGuest).value();
    EXPECT_TRUE(file->advance({.index = 2, .hash = hash}, {&state, 1}));
    return file;
  }

  void store_and_rot() {
    auto file = store();
    const auto reader = file->read();
    ASSERT_GE(reader->pages().size(), 128);
    for (const storage::StoredPage& page : reader->pages()) {
      disk.rot(storage::file_name("snapshot", kGuest.value), page.slot * kPageSize, 1);
    }
    for (std::optional<uint32_t> slot = 0; slot;) {
      slot = file->scrub(*slot, storage::SnapshotFile::Look::kAtDisk).value().next_slot;
    }
    ASSERT_TRUE(file->is_damaged());
    snapshots = std::make_shared<SnapshotStore>(process.loop, disk, kGuest, std::move(file));
  }

  void write_over_the_first_page(ByteView content) {
    const uint32_t slot =
        storage::SnapshotFile::open(disk, kGuest).value()->read()->pages()[0].slot;
    const auto raw = disk.open(storage::file_name("snapshot", kGuest.value)).value();
    ASSERT_TRUE(raw->write(slot * kPageSize, content) && raw->sync());
  }

  void restart() {
    snapshots = std::make_shared<SnapshotStore>(process.loop, disk, kGuest,
                                                storage::SnapshotFile::open(disk, kGuest).value());
  }

  void scrub() {
    for (std::optional<uint32_t> slot = 0; slot;) {
      bool is_done = false;
      snapshots->scrub(*slot, storage::SnapshotFile::Look::kAtDisk, [&](auto scrubbed) {
        slot = scrubbed.value().next_slot;
        is_done = true;
      });
      ASSERT_TRUE(world.scheduler.run_until([&] { return is_done; }));
    }
  }

  void ask(const std::string& host, const Delta& its_state) {
    const Seat seat(world, host, its_state);
    bool has_ended = false;
    const PageAsker asker(process.loop, process.network, kGuest, seat.member,
                          {[this] { return snapshots.get(); },
                           [&](const Result<>& written) { has_ended = written.has_value(); }});
    ASSERT_TRUE(world.scheduler.run_until([&] { return has_ended; }));
  }

  Delta forged() const {
    Delta other = state;
    plant_under_checksum(other.data.data(), 0xBAD);
    EXPECT_NE(other.data, state.data);
    EXPECT_EQ(checksum(other.data.substr(0, kPageSize)), checksum(state.data.substr(0, kPageSize)));
    return other;
  }

  Delta part(size_t first, size_t end) const {
    return {.pages = {state.pages.begin() + first, state.pages.begin() + end},
            .data = state.data.substr(first * kPageSize, (end - first) * kPageSize)};
  }

  bool is_mended() {
    std::optional<bool> is_restored;
    snapshots->restore(program, spec, {}, [&](auto replica) { is_restored = replica.has_value(); });
    world.scheduler.run_until([&] { return is_restored.has_value(); });
    EXPECT_NE(is_restored.value(), snapshots->is_damaged());
    return *is_restored;
  }

  const GuestSpec spec{.id = kGuest, .name = "filled", .seed = "seed", .memory_mib = 1};
  SharedProgram program;
  Delta state;
  sim::World world;
  sim::FakeDisk disk;
  sim::Process process{world, "h1"};
  std::shared_ptr<SnapshotStore> snapshots;
};

TEST_F(PageExchange, OneHonestSeatIsEnough) {
  store_and_rot();
  ask("h2", state);
  EXPECT_TRUE(is_mended());
}

TEST_F(PageExchange, AForgedPageHidesNoRot) {
  store_and_rot();
  ask("h2", forged());
  EXPECT_FALSE(is_mended());
  ask("h2", forged());
  EXPECT_FALSE(is_mended());
  ask("h3", state);
  EXPECT_TRUE(is_mended());
}

TEST_F(PageExchange, EachSeatMayHaveOnlyAPart) {
  store_and_rot();
  ask("h2", part(0, 80));
  EXPECT_FALSE(is_mended());
  ask("h3", part(70, state.pages.size()));
  EXPECT_TRUE(is_mended());
}

TEST_F(PageExchange, ASoundFileOfAnyFormatIsNotDoubtedAfterARestart) {
  for (const Format format : {kOldestFormat, Format{known_formats().newest}}) {
    disk.restore({});
    store(format);
    restart();
    scrub();
    EXPECT_FALSE(snapshots->is_damaged());
  }
}

// Both seats have a later checkpoint, at which the guest has made that page collide.
TEST_F(PageExchange, ALaterVersionWithTheSameChecksumHidesNoRot) {
  for (const bool has_restarted : {false, true}) {
    disk.restore({});
    store_and_rot();
    if (has_restarted) restart();
    scrub();
    ask("h2", forged());
    ask("h3", forged());
    EXPECT_FALSE(is_mended());
    ask("h3", state);
    EXPECT_TRUE(is_mended());
  }
}

TEST_F(PageExchange, RotThatKeepsTheChecksumIsMendedAfterARestore) {
  store();
  restart();
  ASSERT_TRUE(is_mended());
  write_over_the_first_page(forged().data.substr(0, kPageSize));
  scrub();
  EXPECT_FALSE(is_mended());
  ask("h2", state);
  EXPECT_TRUE(is_mended());
}

TEST_F(PageExchange, RotThatKeepsTheChecksumIsMendedThoughTheHostWasOff) {
  store();
  write_over_the_first_page(forged().data.substr(0, kPageSize));
  restart();
  scrub();
  EXPECT_FALSE(is_mended());
  ask("h2", part(0, 80));
  EXPECT_TRUE(is_mended());
  scrub();
  EXPECT_FALSE(snapshots->is_damaged());
}

TEST(StateHasher, AgreesWithTheMemoriesOnEachOfThem) {
  auto memories = replica::Memories::reserve({.seed = "seed", .memory_mib = 1}).value();
  Delta state{.core = "core"};
  for (const PageId span : {0, 1, 2, 3, 8}) {
    for (const PageId page : {0, 300}) {
      state.pages.push_back((span << 20) + page);
      state.data += Bytes(kPageSize, static_cast<char>(state.pages.size()));
    }
  }
  ASSERT_TRUE(memories.apply(state));
  replica::StateHasher hasher;
  ASSERT_TRUE(hasher.add(state));
  EXPECT_EQ(hasher.finish(), memories.hash(state.core));
}

}  // namespace
}  // namespace tercet::host
