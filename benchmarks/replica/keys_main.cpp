// What idempotency keys cost a replica that already remembers a given number of random ones.
//
//   ninja -C build keys_benchmark && build/benchmarks/replica/keys_benchmark --keys 86400000
//
// It fills the guest's real table directly, with keys that are spread over the last day and are
// named "old-0", "old-1" and so on. Payments then go through the whole replica. Cold pages lie in
// an encrypted file in the temporary folder, as on a host, but that file is never synced.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "cluster/api/backup_file.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/codec.h"
#include "common/base/files.h"
#include "guest/replica/engine_state.h"
#include "host/storage/replica_key.h"
#include "platform/disk/folder_disk.h"
#include "shop.h"

namespace tercet::benchmark {
namespace {

// 2 s of load at 5,000 a second, after which a host would take a checkpoint.
constexpr int kPerTurn = 10'000, kPerBatch = 40, kTurns = 101;

void collect_if_due(cold::PageFile& pages) {
  if (pages.begin_collection_if_due()) pages.collect();
}

// Replaces the shop's replica by one with that many keys, as if restored from a snapshot.
void fill(Shop& shop, int64_t count, cold::PageFile& pages) {
  const Delta started = shop.replica->snapshot().delta;
  auto core = decode<replica::EngineState>(started.core).value();
  auto memories = replica::Memories::reserve(shop.spec).value();
  memories.files->own_cold_pages(pages.pin());
  cold::ColdPages& cold = memories.files->cold();
  TERCET_CHECK(memories.apply(started).has_value());

  replica::KeyTable table(shop.spec, core.format, memories, core.keys);
  const replica::KeyHasher hasher(shop.spec);
  const Bytes reply = encode(Response{200, "", R"({"seq":1,"from_balance":1,"to_balance":1})"});
  const Duration gap = Duration(23h) / std::max<int64_t>(count, 1);
  for (int64_t number = 0; number < count; ++number) {
    const VirtualTime at(gap * (number - count));
    TERCET_CHECK(table.make_room_for_ordinary_key(at));
    table.remember({.name = hasher.name(fmt::format("old-{}", number))}, at, reply);
    if (number % (10 * kPerTurn) != 0) continue;
    cold.commit();
    collect_if_due(pages);
  }
  core.keys = table.state();

  Delta filled{.core = encode(core)};
  const cold::SharedVersion version = cold.commit();
  if (!version->root.hash.is_zero()) encode_to(filled.core, version->root.hash);
  for (memory::PagedMemory* memory : memories.all()) memory->commit(filled);
  const Digest hash = memories.hash(filled.core);
  const RealTime start = real_now();
  replica::Restorer restorer(shop.spec);
  TERCET_CHECK(restorer.apply(started) && restorer.apply(filled));
  shop.replica = restorer.finish(shop.program, hash, version).value();
  fmt::print("{} keys: {} MiB in the snapshot, {} MiB of cold pages, restored in {:.0f} ms\n",
             count, filled.data.size() >> 20, pages.size() >> 20,
             to_milliseconds(real_now() - start));
}

void measure(Shop& shop, cold::PageFile& pages, std::string_view label) {
  std::vector<int64_t> nanoseconds;
  Duration longest{}, virtual_time{};
  const uint64_t written = pages.usage().written;
  for (int turn = 0; turn < kTurns; ++turn) {
    const Shop::Usage usage = shop.serve(kPerTurn, kPerBatch, true);
    const Duration upkeep = cpu_time_of([&] {
      shop.replica->snapshot();
      TERCET_CHECK(shop.replica->scrub(0.5));
      collect_if_due(pages);
    });
    nanoseconds.push_back((usage.cpu + upkeep) / kPerTurn / 1ns);
    longest = std::max(longest, usage.longest_batch);
    virtual_time += usage.virtual_time;
  }
  std::ranges::sort(nanoseconds);
  fmt::print(
      "{}: {} ns of CPU a payment ({} in the median turn), {} ns virtual, {} bytes of cold pages "
      "written; "
      "longest batch {} us\n",
      label, std::reduce(nanoseconds.begin(), nanoseconds.end()) / kTurns, nanoseconds[kTurns / 2],
      virtual_time / (kTurns * kPerTurn) / 1ns,
      (pages.usage().written - written) / (kTurns * kPerTurn), longest / 1us);
}

void write_backup(Shop& shop, const std::string& path) {
  auto file = api::BackupFile::of(shop.spec, read_file(GUESTS "/payments.wasm").value(),
                                  shop.replica->export_state(/*consuming=*/true).value());
  file.format = shop.spec.format;
  std::ofstream(path, std::ios::binary) << std::move(file).print();
}

}  // namespace
}  // namespace tercet::benchmark

int main(int argc, char** argv) {
  using namespace tercet;
  using namespace tercet::benchmark;
  GuestSpec spec{.format = Format{known_formats().newest}};
  int64_t keys = 0;
  std::string backup;
  CLI::App app("What idempotency keys cost a replica");
  app.option_defaults()->always_capture_default();
  app.add_option("--keys", keys, "How many random keys it remembers at the start");
  app.add_option("--key-history", spec.key_history, "As for `tercet deploy`");
  app.add_option("--backup", backup, "Write the guest there at the end, for `tercet restore`");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  const auto folder =
      std::filesystem::temp_directory_path() / fmt::format("tercet-benchmark-{}", getpid());
  const auto disk = net::open_disk(folder).value();
  const storage::ReplicaKey key(*disk, 1, spec.id, Bytes(storage::ReplicaKey::kSecretSize, 'k'));
  const auto pages = std::make_shared<cold::PageFile>([&] {
    return disk->open("pages").map(
        [&](auto file) { return key.encrypt_pages_of(std::move(file)); });
  });
  const bench::Bodies bodies(bench::BodyProfile::kFixed, 1);
  Shop shop(load_guest("payments"), bodies, 1, spec);
  shop.start();
  fill(shop, keys, *pages);

  shop.uuid_version = '4';
  measure(shop, *pages, "random keys, just after the restore");
  if (shop.replica->cold_version()) shop.serve(1'000'000, kPerBatch, true);
  measure(shop, *pages, "random keys");
  shop.uuid_version = '7';
  shop.serve(shop.spec.key_limit, kPerBatch, true);
  measure(shop, *pages, "UUIDv7s");
  if (!backup.empty()) write_backup(shop, backup);
  std::filesystem::remove_all(folder);
}
