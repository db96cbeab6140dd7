// What a ledger in any language costs one replica, with warm caches: to load, and for a payment.
//
//   ninja -C build program_benchmark && build/benchmarks/replica/program_benchmark FILE [--listen]
#include <algorithm>

#include "common/base/files.h"
#include "shop.h"

namespace tercet::benchmark {
namespace {

constexpr int kRounds = 7;
constexpr int kRequests = 400;
constexpr int kPerBatch = 40;
// So that the slowest of them answers each batch before the shop sends the next.
constexpr uint32_t kMips = 10'000;

void measure(const std::string& path, bool listens) {
  const Bytes file = read_file(path).value();
  std::shared_ptr<const replica::Program> program;
  const Duration loading = cpu_time_of([&] { program = replica::load_program(file).value(); });

  const bench::Bodies bodies(bench::BodyProfile::kFixed, 1);
  Shop shop(program, bodies, 1, {.mips = kMips, .listen = listens});
  shop.start();
  shop.serve(2 * kRequests, kPerBatch, true);
  std::vector<Duration> rounds(kRounds);
  for (Duration& round : rounds) round = shop.serve(kRequests, kPerBatch, true).cpu / kRequests;
  std::ranges::sort(rounds);
  fmt::print("{}: loads in {} ms, as {} MiB; a payment takes {} us ({} to {})\n",
             std::filesystem::path(path).stem().string(), loading / 1ms,
             replica::size_in_memory(*program) >> 20, rounds[kRounds / 2] / 1us,
             rounds.front() / 1us, rounds.back() / 1us);
}

}  // namespace
}  // namespace tercet::benchmark

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: program_benchmark FILE.wasm [--listen]\n");
    return 2;
  }
  tercet::benchmark::measure(argv[1], argc > 2 && std::string_view(argv[2]) == "--listen");
}
