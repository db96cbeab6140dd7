// A host's files. They are listed by docs/formats.md, and opened by the host's own code.
#include <gtest/gtest.h>

#include "golden/checker/listing.h"
#include "guest/replica/replica.h"
#include "host/core/group_log.h"
#include "host/storage/snapshot_file.h"
#include "sim/fakes/world.h"
#include "wasm_kit/text.h"

namespace tercet::golden {
namespace {

using namespace storage;

constexpr GuestId kGuest{7};

// Lists a file's blocks one by one, and whatever lies between them.
class BlockLister {
 public:
  BlockLister(ByteView file, Listing& listing) : rest_(file), listing_(listing) {
    const ByteView preamble = next("The preamble").value();
    listing_.add_bytes(preamble.substr(0, 8), Bytes(preamble.substr(0, 8)));
    listing_.add_bytes(preamble.substr(8, 4), "format version");
    listing_.add_bytes(preamble.substr(12, 8), "segment or guest");
    listing_.add_bytes(preamble.substr(20), "last chain of the segment before");
  }

  // Lists the next block's header, and returns its payload. Empty after the last.
  std::optional<ByteView> next(const std::string& title) {
    const std::optional<Block> block = parse_block(rest_, chain_);
    if (!block) return std::nullopt;
    listing_.heading(title);
    add_unframed(4, "size of the payload");
    add_unframed(8, "chain");
    rest_.remove_prefix(block->payload.size());
    chain_ = block->chain;
    return block->payload;
  }

  void add_unframed(size_t size, const std::string& meaning) {
    listing_.add_bytes(rest_.substr(0, size), meaning);
    rest_.remove_prefix(std::min(size, rest_.size()));
  }

 private:
  ByteView rest_;
  Listing& listing_;
  Chain chain_ = 0;
};

void list_segment(const SharedBytes& file, Listing& listing) {
  BlockLister blocks(file.view(), listing);
  while (const auto commit = blocks.next("A commit")) {
    for (Decoder decoder(*commit); !decoder.at_end();) {
      listing.add("guest", decoder.take<GuestId>());
      const auto kind = decoder.take<uint8_t>();
      listing.add_bytes(
          encode(kind),
          std::array{"a seat's record", "a replica config", "an erasure", "a notice", "peers"}.at(
              kind));
      if (kind == 0) listing.add("it", decoder.take<protocol::LogRecord>());
      if (kind == 1) listing.add("", decoder.take<ReplicaConfig>());
      if (kind == 3) listing.add("", decoder.take<SwapNotice>());
      if (kind == 4) listing.add("", decoder.take<std::vector<Member>>());
    }
  }
  listing.heading("The rest");
  blocks.add_unframed(file.size(), "written ahead, so that later commits change no metadata");
}

TEST(Golden, ALogSegment) {
  const std::string name = "log-0000000000000001";
  const auto config = sample<ReplicaConfig>();
  const auto entry = sample<protocol::Entry>();
  sim::World world;
  sim::Process host(world, "host");
  const auto make_log = [&] { return host::GroupLog(host.loop, 1 << 20, {[](auto) {}}); };

  sim::FakeDisk disk;
  host::GroupLog log = make_log();
  ASSERT_TRUE(log.open(disk));
  const auto commit = [&](protocol::Ticket ticket) {
    log.commit(0);
    ASSERT_TRUE(world.scheduler.run_until([&] { return log.is_durable(ticket); }));
  };
  for (const auto& record : sample_of_each<protocol::LogRecord>()) log.write(kGuest, record);
  commit(log.write_erasure(kGuest));
  log.write_config(config);
  log.write_notice(config.spec.id, sample<SwapNotice>());
  log.write_peers(config.spec.id, sample<std::vector<Member>>());
  commit(log.write(config.spec.id, entry));

  sim::FakeDisk golden;
  golden.restore(
      {{name, check_golden("log_segment.hex", "kFormat in src/host/storage/write_ahead_log.cpp",
                           disk.image().at(name), list_segment)}});
  const auto guests = make_log().open(golden).value();
  ASSERT_EQ(guests.size(), 1u);
  const host::GroupLog::Records& found = guests.at(config.spec.id);
  EXPECT_EQ(encode(found.config.value()), encode(config));
  EXPECT_EQ(encode(found.notice.value()), encode(sample<SwapNotice>()));
  EXPECT_EQ(found.peers, sample<std::vector<Member>>());
  EXPECT_EQ(encode(found.log[entry.index]), encode(entry));
}

// Of a file's first snapshot, whose root is in the second slot.
void list_snapshot(const SharedBytes& file, Listing& listing) {
  const auto slot = [&](size_t at) { return file.view().substr(at * kPageSize, kPageSize); };
  listing.add_bytes(slot(0), "the other root");
  BlockLister blocks(slot(1), listing);
  const auto root = decode<SnapshotRoot>(blocks.next("The root").value()).value();
  listing.add("it", root);
  blocks.add_unframed(kPageSize, "the rest of its slot");
  for (size_t at = 2; at < file.view().size() / kPageSize; ++at) {
    listing.add_bytes(slot(at), fmt::format("slot {}", at));
  }
}

// It numbers the requests, and answers each with its number. It is written as text so that no
// compiler can change it.
constexpr std::string_view kCounter = R"((module
  (import "tercet" "wait" (func $wait (param i64) (result i32)))
  (import "tercet" "reply" (func $reply (param i64 i32 i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (global $count (mut i32) (i32.const 0))
  (func (export "_start")
    (loop $serve
      (drop (call $wait (i64.const -1)))
      (global.set $count (i32.add (global.get $count) (i32.const 1)))
      (i32.store (i32.const 0) (i32.add (global.get $count) (i32.const 48)))
      (drop (call $reply (i64.extend_i32_u (global.get $count)) (i32.const 200)
                         (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 1)))
      (br $serve)))))";

void deliver(replica::Replica& replica, Index batch, Duration time, ByteView key) {
  const Input input = ClientInput{key, {.method = "POST", .target = "/"}};
  replica.deliver(batch, VirtualTime(time), SharedBytes(encode(input)));
}

// The bodies of its replies.
Bytes run_to(replica::Replica& replica, Duration horizon) {
  std::vector<Output> outputs;
  EXPECT_TRUE(replica.run(VirtualTime(horizon), UINT64_MAX, outputs));
  Bytes bodies;
  for (const Output& output : outputs)
    bodies += decode<Reply>(output.payload).value().response.body;
  return bodies;
}

TEST(Golden, TheSnapshotOfATinyReplica) {
  const std::string name = "snapshot-0000000000000007";
  const GuestSpec spec{.id = kGuest, .seed = "5eed", .born = WallTime(1'800'000'000s)};
  const auto program = replica::load_program(wasm::kit::assemble(kCounter)).value();

  // It has answered one request with a key, and another is waiting for its time.
  const auto original = replica::Replica::start(program, spec).value();
  deliver(*original, 2, 5ms, "first");
  deliver(*original, 3, 15ms, "second");
  ASSERT_EQ(run_to(*original, 10ms), "1");
  const auto [hash, delta] = original->snapshot();
  sim::FakeDisk disk;
  ASSERT_TRUE(SnapshotFile::open(disk, kGuest).value()->advance({4, {1}, hash}, {&delta, 1}));

  sim::FakeDisk golden;
  golden.restore(
      {{name, check_golden("snapshot.hex",
                           "kSnapshotFormat in src/host/storage/snapshot_layout.h, or for "
                           "an instruction's cost kVersion in src/guest/wasm/core.cpp",
                           disk.image().at(name), list_snapshot)}});
  const auto reader = SnapshotFile::open(golden, kGuest).value()->read();
  replica::Restorer restorer(spec);
  while (const auto piece = reader->next().value()) ASSERT_TRUE(restorer.apply(*piece));
  const auto restored = restorer.finish(program, reader->checkpoint().hash).value();
  deliver(*restored, 5, 20ms, "first");
  EXPECT_EQ(run_to(*restored, 25ms), "21") << "the waiting request, then the remembered reply";
}

}  // namespace
}  // namespace tercet::golden
