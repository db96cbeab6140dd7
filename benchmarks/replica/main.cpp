// What a replica costs: per payment, to start, to restore, and when idle.
//
//   ninja -C build replica_benchmark && build/benchmarks/replica/replica_benchmark
//
// With the argument `warm` or `cold` it measures only payments, in that state of the caches.
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "cold_host.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/codec.h"
#include "host/storage/snapshot_file.h"
#include "platform/disk/folder_disk.h"
#include "shop.h"

namespace tercet::benchmark {
namespace {

constexpr int kRepeats = 7;

size_t resident_bytes() {
  size_t size, resident;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * getpagesize();
}

std::string spread(std::vector<double> figures) {
  std::ranges::sort(figures);
  return fmt::format("{:.1f} ({:.1f} to {:.1f})", figures[figures.size() / 2], figures.front(),
                     figures.back());
}

void measure_idle_probes() {
  constexpr size_t kProbes = 500;
  std::vector<std::unique_ptr<replica::Replica>> probes;
  const size_t before = resident_bytes();
  while (probes.size() < kProbes) {
    // Each has its own copy of the code, as it would if no two guests were alike.
    auto& probe = probes.emplace_back(replica::Replica::start(load_guest("probe"), {}).value());
    std::vector<Output> outputs;
    probe->deliver(1, {}, SharedBytes(encode(Input(ClientInput{"key", {"GET", "/"}}))));
    probe->run(VirtualTime(1s), UINT64_MAX, outputs);
    probe->snapshot();
    TERCET_CHECK(outputs.size() == 1 && probe->scrub(1));
  }
  fmt::print("idle probe: {} KiB resident\n", (resident_bytes() - before) / kProbes >> 10);
}

void measure_payments(const bench::Bodies& bodies, int per_batch, bool with_keys) {
  constexpr int kRequests = 50'000;
  Shop shop(load_guest("payments"), bodies);
  shop.start();
  const Shop::Usage filling = shop.serve(shop.spec.key_limit, per_batch, with_keys);
  std::vector<double> nanoseconds;
  Shop::Usage usage;
  for (int i = 0; i < kRepeats; ++i) {
    usage = shop.serve(kRequests, per_batch, with_keys);
    nanoseconds.push_back(static_cast<double>(usage.cpu.count()) / kRequests);
  }
  fmt::print(
      "payment of {} bytes, {} to a batch, {}: {} ns of CPU, {} ns virtual; longest batch of the "
      "first {}: {} us\n",
      usage.body_bytes / kRequests, per_batch, with_keys ? "full key table" : "no key",
      spread(nanoseconds), usage.virtual_time.count() / kRequests, shop.spec.key_limit,
      filling.longest_batch / 1us);
}

void measure_cold_payments(const bench::Bodies& bodies, std::string_view label,
                           const std::vector<int>& batches) {
  constexpr int kTurns = 60;
  ColdHost host(bodies);
  const int requests = std::accumulate(batches.begin(), batches.end(), 0);
  std::vector<double> microseconds;
  for (int i = 0; i < kRepeats; ++i) {
    Duration cpu{};
    for (int turn = 0; turn < kTurns; ++turn) cpu += host.take_turn(batches);
    microseconds.push_back(to_milliseconds(cpu) * 1000 / (kTurns * requests));
  }
  fmt::print("cold, {} bodies, batches of {}: {} us of CPU a payment\n", label,
             fmt::join(batches, "+"), spread(microseconds));
}

void measure_restore(Shop& shop, storage::SnapshotFile& file, std::string_view label) {
  const auto [hash, delta] = shop.replica->snapshot();
  TERCET_CHECK(file.advance({file.checkpoint().index + 1, {}, hash}, {&delta, 1}));
  std::vector<double> milliseconds;
  size_t bytes = 0;
  for (int i = 0; i < kRepeats; ++i) {
    shop.replica.reset();
    bytes = 0;
    const RealTime start = real_now();
    replica::Restorer restorer(shop.spec);
    for (const auto reader = file.read(); const auto piece = reader->next().value();) {
      TERCET_CHECK(restorer.apply(*piece));
      bytes += piece->data.size();
    }
    shop.replica = restorer.finish(shop.program, hash).value();
    milliseconds.push_back(to_milliseconds(real_now() - start));
  }
  fmt::print("restore of {} MiB, {}: {} ms\n", bytes >> 20, label, spread(milliseconds));
}

void measure_large_guest(const bench::Bodies& bodies, Disk& disk) {
  Shop shop(load_guest("payments"), bodies, 64);
  Duration start = thread_cpu_time();
  const VirtualTime ready = shop.start();
  fmt::print("start with 64 MiB: {:.0f} ms virtual, {:.0f} ms of CPU\n",
             to_milliseconds(ready.time_since_epoch()), to_milliseconds(thread_cpu_time() - start));

  const auto file = storage::SnapshotFile::open(disk, shop.spec.id).value();
  measure_restore(shop, *file, "no keys");
  shop.serve(shop.spec.key_limit + 50'000, 10, true);
  measure_restore(shop, *file, "full key table");

  shop.serve(10'000, 10, true);
  start = thread_cpu_time();
  const Delta delta = shop.replica->snapshot().delta;
  fmt::print("snapshot after 10,000 more payments: {} KiB, {:.1f} ms of CPU\n",
             (delta.core.size() + delta.data.size()) >> 10,
             to_milliseconds(thread_cpu_time() - start));
}

}  // namespace
}  // namespace tercet::benchmark

int main(int argc, char** argv) {
  using namespace tercet;
  using namespace tercet::benchmark;
  const std::string_view only = argc > 1 ? argv[1] : "";
  if (only.empty()) measure_idle_probes();

  const bench::Bodies fixed(bench::BodyProfile::kFixed, 1), wide(bench::BodyProfile::kWide, 1);
  if (only.empty() || only == "warm") {
    measure_payments(fixed, 10, false);
    measure_payments(fixed, 10, true);
    measure_payments(fixed, 1, true);
    measure_payments(wide, 10, true);
  }
  if (only.empty() || only == "cold") {
    measure_cold_payments(fixed, "fixed", {1});
    measure_cold_payments(wide, "wide", {4, 2, 1, 1});
    measure_cold_payments(fixed, "fixed", {40});
  }
  if (!only.empty()) return 0;

  const auto folder =
      std::filesystem::temp_directory_path() / fmt::format("tercet-benchmark-{}", getpid());
  const auto disk = net::open_disk(folder).value();
  measure_large_guest(fixed, *disk);
  std::filesystem::remove_all(folder);
}
