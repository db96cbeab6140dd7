// What a commit and a snapshot cost on a real disk: storage_benchmark FOLDER [HOSTS]
#include <algorithm>
#include <ctime>
#include <random>
#include <thread>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "host/storage/snapshot_file.h"
#include "host/storage/write_ahead_log.h"
#include "platform/disk/folder_disk.h"

namespace tercet {
namespace {

using Path = std::filesystem::path;

constexpr int kCommits = 2000;
constexpr Duration kCommitPeriod = 2ms;
constexpr size_t kStatePages = (128 << 20) / kPageSize;

// Sizes are uneven, with `mean_size` as their mean.
void run_host(const Path& folder, size_t mean_size, std::span<Duration> waits) {
  const auto disk = net::open_disk(folder).value();
  auto log = storage::WriteAheadLog::open(*disk, {}, [](auto, auto) {}).value();
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution size(1.0 / mean_size);
  Bytes noise(16 * mean_size, '\0');
  std::ranges::generate(noise, std::ref(random));

  RealTime due = real_now() + Duration(random() % kCommitPeriod.count());
  for (Duration& wait : waits) {
    due += kCommitPeriod;
    std::this_thread::sleep_for(due - real_now());
    const RealTime start = real_now();
    const storage::Segment segment = log->commit(ByteView(noise).substr(0, size(random))).value();
    TERCET_CHECK(log->discard_before(segment));
    wait = real_now() - start;
  }
}

void measure_log(const Path& folder, int hosts, size_t mean_size) {
  std::vector<Duration> waits(hosts * kCommits);
  const std::clock_t start = std::clock();
  {
    std::vector<std::jthread> threads;
    for (int host = 0; host < hosts; ++host) {
      threads.emplace_back(run_host, folder / std::to_string(host), mean_size,
                           std::span(waits).subspan(host * kCommits, kCommits));
    }
  }
  const double cpu_us = 1e6 * (std::clock() - start) / CLOCKS_PER_SEC / waits.size();
  std::ranges::sort(waits);
  fmt::print(
      "{} hosts, {:>6} bytes: {:.0f} us of CPU a commit; p50 {:.2f}, p99 {:.2f}, max {:.1f} ms\n",
      hosts, mean_size, cpu_us, to_milliseconds(waits[waits.size() / 2]),
      to_milliseconds(waits[waits.size() * 99 / 100]), to_milliseconds(waits.back()));
  std::filesystem::remove_all(folder);
}

void measure_snapshot(const Path& folder) {
  const auto disk = net::open_disk(folder).value();
  auto file = storage::SnapshotFile::open(*disk, {1}).value();
  std::mt19937_64 random(std::random_device{}());
  Bytes marks(kStatePages, '\0');

  for (const unsigned percent : {100, 10, 40, 40, 40}) {
    Delta delta{.core = "core"};
    for (PageId page = 0; page < kStatePages; ++page) {
      if (random() % 100 >= percent) continue;
      delta.pages.push_back(page);
      delta.data.append(kPageSize, marks[page] = static_cast<char>(random()));
    }
    const RealTime start = real_now();
    TERCET_CHECK(file->advance({file->checkpoint().index + 1}, {&delta, 1}));
    const RealTime stored = real_now();

    file = storage::SnapshotFile::open(*disk, {1}).value();
    size_t pages = 0;
    for (const auto reader = file->read(); const auto piece = reader->next().value();) {
      for (size_t at = 0; at < piece->pages.size(); ++at, ++pages) {
        TERCET_CHECK(piece->data[at * kPageSize] == marks[piece->pages[at]]);
      }
    }
    TERCET_CHECK(pages == kStatePages);
    fmt::print("128 MiB, {:>3}% changed: stored in {:.0f} ms, opened and read in {:.0f} ms\n",
               percent, to_milliseconds(stored - start), to_milliseconds(real_now() - stored));
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace tercet

int main(int argc, char** argv) {
  if (argc < 2) return fmt::print(stderr, "usage: {} FOLDER [HOSTS]\n", argv[0]), 2;
  const tercet::Path folder = tercet::Path(argv[1]) / "storage-benchmark";
  for (const size_t size : {200, 6'000, 50'000}) {
    tercet::measure_log(folder, argc > 2 ? std::stoi(argv[2]) : 30, size);
  }
  tercet::measure_snapshot(folder);
}
