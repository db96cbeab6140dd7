#include "host/core/transfer.h"

#include <gtest/gtest.h>

#include "common/base/files.h"
#include "sim/fakes/world.h"

namespace tercet::host {
namespace {

// A host that has one snapshot, and gives it to the first who asks.
class Supplier {
 public:
  Supplier(sim::World& world, const std::string& name, GuestId guest, const Checkpoint& checkpoint,
           const Delta& state)
      : member{{name}, name + ":1"},
        process_(world, name),
        file_(storage::SnapshotFile::open(disk_, guest).value()) {
    EXPECT_TRUE(file_->advance(checkpoint, {&state, 1}));
    listener_ =
        process_.network.listen(member.address, std::bind_front(&Supplier::accept, this)).value();
  }

  const Member member;
  uint64_t bytes_sent = 0;

 private:
  void accept(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->start({[this](SharedBytes) { on_message(); }, [] {}});
  }

  void on_message() {
    if (upload_) return upload_->on_part_taken();
    upload_.emplace(process_.loop, *link_, *file_->read(), bytes_sent,
                    [](const Error& error) { ADD_FAILURE() << error.message; });
  }

  sim::FakeDisk disk_;
  sim::Process process_;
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

  bool done = false;
  const Download download(process.loop, process.network, *snapshots,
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

}  // namespace
}  // namespace tercet::host
