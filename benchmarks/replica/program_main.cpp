// What a ledger in any language costs one replica, with warm caches: to load, and for a payment.
//
//   ninja -C build program_benchmark && build/benchmarks/replica/program_benchmark FILE [OPTION...]
//
// --listen is for a server, and --machine-code
// compiles it.
#include <algorithm>
#include <set>

#include "common/base/check.h"
#include "common/base/files.h"
#include "guest/compiler/compiler.h"
#include "shop.h"

namespace tercet::benchmark {
namespace {

constexpr int kRounds = 7;
constexpr int kRequests = 1000;
constexpr int kPerBatch = 40;
// So that the slowest of them answers each batch before the shop sends the next.
constexpr uint32_t kMips = 10'000;

void measure(const std::string& path, const std::set<std::string_view>& options) {
  const Bytes file = read_file(path).value();
  std::shared_ptr<const replica::Program> program;
  const Duration loading = cpu_time_of([&] { program = replica::load_program(file).value(); });
  if (options.contains("--machine-code")) {
    const wasm::Module& module = replica::module_of(*program);
    Bytes image;
    const Duration took = cpu_time_of([&] { image = wasm::compiler::compile(module).value(); });
    TERCET_CHECK(wasm::compiler::install(module, image).has_value());
    fmt::print("compiles in {} ms, to {} KiB\n", took / 1ms, image.size() >> 10);
  }

  const bench::Bodies bodies(bench::BodyProfile::kFixed, 1);
  GuestSpec spec{.mips = kMips, .listen = options.contains("--listen")};
  spec.format = Format{known_formats().newest};
  Shop shop(program, bodies, 1, spec);
  shop.start();
  shop.serve(2 * kRequests, kPerBatch, true);
  const uint64_t counted = shop.replica->instructions();
  std::vector<Duration> rounds(kRounds);
  for (Duration& round : rounds) round = shop.serve(kRequests, kPerBatch, true).cpu / kRequests;
  std::ranges::sort(rounds);
  fmt::print(
      "{}: loads in {} ms, as {} MiB; a payment counts {} and takes {:.1f} us ({:.1f} to {:.1f})\n",
      std::filesystem::path(path).stem().string(), loading / 1ms,
      replica::size_in_memory(*program) >> 20,
      (shop.replica->instructions() - counted) / kRounds / kRequests, rounds[kRounds / 2] / 1.0us,
      rounds.front() / 1.0us, rounds.back() / 1.0us);
}

}  // namespace
}  // namespace tercet::benchmark

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: program_benchmark FILE.wasm [--listen] [--machine-code]\n");
    return 2;
  }
  tercet::benchmark::measure(argv[1], {argv + 2, argv + argc});
}
