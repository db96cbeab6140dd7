#include "host/snapshots/transfer.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"
#include "common/base/files.h"
#include "sim/fakes/world.h"
#include "support/collision.h"
#include "wasm_kit/text.h"

namespace tercet::host {
namespace {

// A host that has one snapshot, and gives it to the first who asks.
class Supplier {
 public:
  Supplier(sim::World& world, const std::string& name, GuestId guest, const Checkpoint& checkpoint,
           const Delta& state, uint64_t bytes_per_second = 0)
      : member{{name}, name + ":1"},
        process_(world, name),
        budget_(process_.loop, bytes_per_second, [](uint32_t) {}),
        file_(storage::SnapshotFile::open(disk_, guest).value()) {
    EXPECT_TRUE(file_->advance(checkpoint, {&state, 1}));
    listener_ =
        process_.network.listen(member.address, std::bind_front(&Supplier::accept, this)).value();
  }

  const Member member;
  uint64_t bytes_sent = 0;

  // As if they were behind one link.
  void share_budget_of(Supplier& other) {
    process_.loop.leap(other.process_.loop.now() - process_.loop.now());
    budget_in_use_ = &other.budget_;
  }
  void crawl() { budget_.set_others_weight(1000); }

 private:
  void accept(std::unique_ptr<Link> link) {
    upload_.reset();
    link_ = std::move(link);
    link_->start(
        {[this](SharedBytes message) { on_message(message); }, [this] { upload_.reset(); }});
  }

  void on_message(const SharedBytes& message) {
    if (upload_) return upload_->on_acknowledgement(message);
    upload_.emplace(process_.loop, *link_, *budget_in_use_, *file_->read(), bytes_sent,
                    [](const Error& error) { ADD_FAILURE() << error.message; });
  }

  sim::FakeDisk disk_;
  sim::Process process_;
  TransferBudget budget_;
  TransferBudget* budget_in_use_ = &budget_;
  std::unique_ptr<storage::SnapshotFile> file_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Link> link_;
  std::optional<Upload> upload_;
};

// The bit flips between the hashing and the writing, so the supplier's own checksums hold.
TEST(Download, TakesTheNextSupplierWhenASnapshotLacksTheAgreedHash) {
  const GuestSpec spec{.id = {1}, .name = "probe", .seed = "seed", .memory_mib = 1};
  const SharedProgram program =
      read_file(BUILD_FOLDER "/guests/probe.wasm").and_then(replica::load_program).value();
  const auto [hash, state] = replica::Replica::start(program, spec).value()->snapshot();
  const Checkpoint agreed{.index = 2, .hash = hash};
  Delta flipped = state;
  flipped.data.at(0) ^= 1;

  sim::World world;
  Supplier wrong(world, "h1", spec.id, agreed, flipped);
  Supplier right(world, "h2", spec.id, agreed, state);
  sim::FakeDisk disk;
  sim::Process process(world, "h3");
  const auto snapshots = std::make_shared<SnapshotStore>(process.loop, disk, spec.id, nullptr);

  TransferBudget budget(process.loop, 0, [](uint32_t) {});
  bool done = false;
  const Download download(process.loop, process.network, budget, *snapshots,
                          [&](const auto& take) { take(program); }, spec,
                          {agreed.index, {wrong.member, right.member}},
                          {.on_done = [&](const Checkpoint&, auto) { done = true; },
                           .on_received = [](size_t) {},
                           .on_no_supplier = [] { ADD_FAILURE(); },
                           .on_disk_failure = [](const Error&) { ADD_FAILURE(); }});
  ASSERT_TRUE(world.scheduler.run_until([&] { return done; }));
  EXPECT_GT(wrong.bytes_sent, state.data.size());
  EXPECT_GT(right.bytes_sent, state.data.size());
  EXPECT_EQ(snapshots->checkpoint(), agreed);
}

// Which suppliers send anything, when the first keeps to `first_mib` a second.
class Race : public testing::Test {
 protected:
  bool is_second_asked(uint64_t first_mib, bool is_urgent, Download::Hints hints) {
    const Bytes module = wasm::kit::assemble(R"((memory (export "memory") 256)
        (func (export "_start") (memory.fill (i32.const 0) (i32.const 7) (i32.const 0x800000))
                                (loop (br 0))))");
    const SharedProgram program = replica::load_program(module).value();
    const auto original = replica::Replica::start(program, spec).value();
    std::vector<Output> outputs;
    original->run(VirtualTime(100ms), UINT64_MAX, outputs);
    const auto [hash, state] = original->snapshot();
    const Checkpoint agreed{.index = 2, .hash = hash};

    sim::World world;
    Supplier first(world, "h1", spec.id, agreed, state, first_mib << 20);
    Supplier second(world, "h2", spec.id, agreed, state);
    sim::FakeDisk disk;
    sim::Process process(world, "h3");
    const auto snapshots = std::make_shared<SnapshotStore>(process.loop, disk, spec.id, nullptr);
    TransferBudget budget(process.loop, 0, [](uint32_t) {});
    int done = 0;
    const Download download(
        process.loop, process.network, budget, *snapshots, [&](const auto& take) { take(program); },
        spec, {agreed.index, {first.member, second.member}, is_urgent},
        {.on_done = [&](const Checkpoint&, auto) { ++done; },
         .on_received = [](size_t) {},
         .on_no_supplier = [] { ADD_FAILURE(); }},
        {0, 0}, hints);
    world.scheduler.run_for(5s);
    EXPECT_EQ(done, 1);
    EXPECT_EQ(snapshots->checkpoint(), agreed);
    EXPECT_EQ(disk.image().size(), 1) << "the loser's file is to go";
    return second.bytes_sent > 0;
  }

  const GuestSpec spec{.id = {1}, .seed = "seed"};
};

TEST_F(Race, ABriskSupplierIsLeftAlone) { EXPECT_FALSE(is_second_asked(0, true, {8 << 20})); }

TEST_F(Race, ASlowSupplierIsRacedOnlyIfTheGuestWaits) {
  EXPECT_TRUE(is_second_asked(10, true, {8 << 20}));
  EXPECT_FALSE(is_second_asked(10, false, {8 << 20}));
}

TEST_F(Race, ASupplierThatSendsMoreThanWasSaidIsRacedButMayStillWin) {
  EXPECT_TRUE(is_second_asked(0, false, {0}));
}

TEST_F(Race, AfterASnapshotThatCameToNothingTheFirstSupplierHasLonger) {
  EXPECT_FALSE(is_second_asked(10, true, {0, /*fruitless=*/1}));
}

TEST(Restorer, RefusesAForgedPageThatHasTheRightDigest) {
  const GuestSpec spec{.id = {1}, .name = "probe", .seed = "seed", .memory_mib = 1};
  const SharedProgram program =
      read_file(BUILD_FOLDER "/guests/probe.wasm").and_then(replica::load_program).value();
  const auto restore = [&](const Delta& state, const Digest& hash) {
    replica::Restorer restorer(spec);
    EXPECT_TRUE(restorer.apply(state));
    return restorer.finish(program, hash);
  };
  auto [hash, state] = replica::Replica::start(program, spec).value()->snapshot();
  EXPECT_TRUE(restore(state, hash));
  plant_in_page(state.data.data(), 999'999'999'999, spec.seed);
  EXPECT_FALSE(restore(state, hash));
}

// A supplier that sends `part(0)`, `part(1)` and so on, for as long as it is listened to.
class EndlessSupplier : public testing::Test {
 protected:
  // Of what it was allowed to send. The download must end by itself.
  uint64_t count_bytes(const std::function<Bytes(PageId)>& part, PageId at_once = 1) {
    uint64_t sent = 0;
    PageId parts = 0;
    std::unique_ptr<Link> link;
    const auto answer = [&](const SharedBytes&) {
      if (parts == 0) link->send(encode(Checkpoint{.index = 2}, uint32_t{4}));
      for (PageId more = 0; more < at_once && sent < kFarTooMuch; ++more) {
        Bytes message = part(parts++);
        sent += message.size();
        link->send(std::move(message));
      }
    };
    const auto listener = liar.network.listen("h1:1", [&](std::unique_ptr<Link> accepted) {
      link = std::move(accepted);
      link->start({answer, [] {}});
    });
    bool has_ended = false;
    const Download download(
        process.loop, process.network, budget, *snapshots, [](const auto&) {}, spec, {2, suppliers},
        {.on_received = [](size_t) {}, .on_no_supplier = [&] { has_ended = true; }});
    EXPECT_TRUE(world.scheduler.run_until([&] { return has_ended; }));
    next = download.next_leniency();
    return sent;
  }

  static Bytes pages_from(PageId first, ByteView core) {
    Delta piece{.core = Bytes(core), .data = Bytes(32 * kPageSize, 'x')};
    for (PageId page = first; page < first + 32; ++page) piece.pages.push_back(page);
    return encode(piece) + '\0';
  }

  // Its limits come to 16 MiB of keys, and 128 MiB for the core.
  const GuestSpec spec{.id = {1}, .memory_mib = 1, .data_mib = 1, .key_limit = 1, .key_history = 1};
  static constexpr uint64_t kRoom = 152 << 20;
  static constexpr uint64_t kFarTooMuch = 200 << 20;
  sim::World world;
  sim::FakeDisk disk;
  sim::Process liar{world, "h1"};
  sim::Process process{world, "h2"};
  TransferBudget budget{process.loop, 0, [](uint32_t) {}};
  std::shared_ptr<SnapshotStore> snapshots =
      std::make_shared<SnapshotStore>(process.loop, disk, spec.id, nullptr);
  Download::Leniency next;
  std::vector<Member> suppliers = {{{"h1"}, "h1:1"}};
};

TEST_F(EndlessSupplier, IsGivenUpWhenItRepeatsAPage) {
  EXPECT_LT(count_bytes([](PageId part) { return pages_from(0, part ? "" : "core"); }), 1 << 20);
}

TEST_F(EndlessSupplier, IsGivenUpWhenItRepeatsTheCore) {
  EXPECT_LT(count_bytes([](PageId part) { return pages_from(32 * part, "core"); }), 1 << 20);
}

TEST_F(EndlessSupplier, IsGivenUpWhenItHasSentMorePagesThanTheGuestCanHave) {
  EXPECT_LT(count_bytes([](PageId part) { return pages_from(32 * part, part ? "" : "core"); }),
            kRoom);
  EXPECT_EQ(next.of_size, 1);
}

TEST_F(EndlessSupplier, IsGivenUpWhenItsPieceNeverEnds) {
  EXPECT_LT(count_bytes([](PageId) { return Bytes(1 << 20, 1); }), kRoom);
}

TEST_F(EndlessSupplier, IsGivenUpWhenItWaitsForNoAcknowledgement) {
  EXPECT_LT(count_bytes([](PageId) { return Bytes(1000, 1); }, 1000), 20 << 20);
}

TEST_F(EndlessSupplier, IsGivenUpWhenItDolesItsPagesOutAndThereIsAnother) {
  suppliers.push_back({{"h3"}, "h3:1"});
  world.fabric.slow_down("h1", {100ms, 100ms});
  EXPECT_LT(count_bytes([](PageId part) { return pages_from(32 * part, part ? "" : "core"); }),
            2 << 20);
  EXPECT_EQ(next.of_time, 1);
}

struct Rates {
  uint64_t supplier_mib = 0;
  uint64_t receiver_mib = 0;
  bool is_urgent = true;
  uint32_t others_weight = 0;  // On the receiver's machine.
};

// The MiB a second at which the middle of a snapshot of 24 MiB arrives.
double measure(const Rates& rates) {
  const GuestSpec spec{.id = {1}, .name = "shop", .seed = "seed"};
  Delta state{.core = "core"};
  for (PageId page = 0; page < (24 << 20) / kPageSize; ++page) state.pages.push_back(page);
  state.data.assign(24 << 20, 'x');

  sim::World world;
  Supplier supplier(world, "h1", spec.id, {.index = 2}, state, rates.supplier_mib << 20);
  sim::FakeDisk disk;
  sim::Process process(world, "h2");
  const auto snapshots = std::make_shared<SnapshotStore>(process.loop, disk, spec.id, nullptr);
  TransferBudget budget(process.loop, rates.receiver_mib << 20, [](uint32_t) {});
  budget.set_others_weight(rates.others_weight);
  size_t received = 0;
  const Download download(process.loop, process.network, budget, *snapshots, [](const auto&) {},
                          spec, {2, {supplier.member}, rates.is_urgent},
                          {.on_received = [&](size_t bytes) { received += bytes; },
                           .on_no_supplier = [] { ADD_FAILURE(); }});
  EXPECT_TRUE(world.scheduler.run_until([&] { return received >= 12 << 20; }));
  const RealTime began = process.loop.now();
  EXPECT_TRUE(world.scheduler.run_until([&] { return received >= 22 << 20; }));
  return 10 / to_seconds(process.loop.now() - began);
}

TEST(Download, KeepsToTheBudgetOfEitherEnd) {
  EXPECT_GT(measure({}), 50);
  EXPECT_NEAR(measure({.supplier_mib = 40}), 40, 2);
  EXPECT_NEAR(measure({.receiver_mib = 40}), 40, 2);
}

TEST(Download, SharesTheBudgetWithTheOtherHostsOfItsMachine) {
  EXPECT_NEAR(measure({.receiver_mib = 40, .others_weight = 8}), 20, 1);
}

// Two suppliers of 36 MiB, behind one link of 24 MiB/s.
class NarrowLink : public testing::Test {
 protected:
  NarrowLink() { second.share_budget_of(first); }

  static Delta make_state() {
    Delta state{.core = "core", .data = Bytes(36 << 20, 'x')};
    for (PageId page = 0; page < (36 << 20) / kPageSize; ++page) state.pages.push_back(page);
    return state;
  }
  double seconds_to_copy() {
    EXPECT_TRUE(world.scheduler.run_until([&] { return is_whole; }, 10s));
    return to_seconds(process.loop.now() - began);
  }

  const GuestSpec spec{.id = {1}, .name = "shop", .seed = "seed"};
  sim::World world;
  Supplier first{world, "h1", spec.id, {.index = 2}, make_state(), 24 << 20};
  Supplier second{world, "h2", spec.id, {.index = 2}, make_state()};
  sim::FakeDisk disk;
  sim::Process process{world, "h3"};
  const std::shared_ptr<SnapshotStore> snapshots =
      std::make_shared<SnapshotStore>(process.loop, disk, spec.id, nullptr);
  TransferBudget budget{process.loop, 0, [](uint32_t) {}};
  const RealTime began = process.loop.now();
  bool is_whole = false;
  const Download download{process.loop,
                          process.network,
                          budget,
                          *snapshots,
                          [this](const auto&) { is_whole = true; },
                          spec,
                          {2, {first.member, second.member}, true},
                          {.on_received = [](size_t) {}, .on_no_supplier = [] { ADD_FAILURE(); }}};
};

TEST_F(NarrowLink, ARaceThatGainsNothingIsEnded) {
  EXPECT_LT(seconds_to_copy(), 1.8);
  EXPECT_GT(second.bytes_sent, 0);
}

TEST_F(NarrowLink, ASupplierThatSlowsDownOnceItIsAloneIsRacedAgain) {
  world.scheduler.run_for(700ms);
  const uint64_t in_the_trial = second.bytes_sent;
  second.share_budget_of(second);
  first.crawl();
  EXPECT_LT(seconds_to_copy(), 2);
  EXPECT_GT(second.bytes_sent, in_the_trial + (36 << 20));
}

TEST(TransferBudget, GivesTheRestOfALargeSnapshotItsWholeShareButNoMoreWeight) {
  sim::World world;
  sim::Process process(world, "h1");
  TransferBudget budget(process.loop, 200 << 20, [](uint32_t) {});
  TransferBudget::Share standby(budget);
  EXPECT_NEAR(to_seconds(standby.cost_of(100 << 20)), 2, 0.01);
  standby.spend(32 << 20);
  EXPECT_NEAR(to_seconds(standby.cost_of(100 << 20)), 0.5, 0.01);
  TransferBudget::Share learner(budget);
  learner.set_urgent(true);
  EXPECT_NEAR(to_seconds(learner.cost_of(100 << 20)), 0.5 * 9 / 8, 0.01);
}

TEST(Download, TakesAQuarterIfNobodyWaitsButNeverSoLittleThatItSeemsStalled) {
  EXPECT_NEAR(measure({.supplier_mib = 40, .is_urgent = false}), 10, 1);
  EXPECT_NEAR(measure({.receiver_mib = 40, .is_urgent = false, .others_weight = 80}), 8, 1);
}

}  // namespace
}  // namespace tercet::host
