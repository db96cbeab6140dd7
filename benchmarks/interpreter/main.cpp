// Times our interpreter, metering and sliced as on a host, against wabt's wasm-interp.
// The two take turns, are judged by CPU time, and must give the same checksum.
#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <vector>

#include "common/base/check.h"
#include "common/base/files.h"
#include "guest/translator/decoder.h"
#include "guest/wasm/instance.h"

namespace tercet::wasm {
namespace {

constexpr int kRounds = 5;
constexpr uint64_t kSlice = 100'000;
constexpr double kRequiredRatio = 8;

struct Run {
  double seconds = 0;
  uint64_t checksum = 0;
  uint64_t instructions = 0;
};

double cpu_seconds(int whose) {
  rusage usage;
  getrusage(whose, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// Loading is timed too, as it is for wabt. Every import does nothing and returns zero.
Run run_ours(const std::string& path) {
  const double start = cpu_seconds(RUSAGE_SELF);
  const Module module = load_module(read_file(path).value()).value();
  const auto memory = memory::PagedMemory::reserve(128 << 20, 0, memory::PageHasher("")).value();
  Instance instance = Instance::create(module, *memory).value();
  instance.begin_call(module.find_export("run", ExternalKind::kFunction).value());
  for (Stop stop; (stop = instance.run(instance.instructions() + kSlice)) != Stop::kReturned;) {
    if (stop != Stop::kLimit) instance.finish_host_call();
  }
  return {cpu_seconds(RUSAGE_SELF) - start, instance.results()[0], instance.instructions()};
}

Run run_wabt(const std::string& path) {
  const double start = cpu_seconds(RUSAGE_CHILDREN);
  const auto command = fmt::format("wasm-interp --dummy-import-func --run-all-exports '{}'", path);
  std::FILE* output = popen(command.c_str(), "r");
  TERCET_CHECK(output != nullptr);
  Run run;
  for (char line[256]; std::fgets(line, sizeof line, output);) {
    std::sscanf(line, "run() => i64:%lu", &run.checksum);
  }
  TERCET_CHECK(pclose(output) == 0);
  run.seconds = cpu_seconds(RUSAGE_CHILDREN) - start;
  return run;
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

bool compare(std::string_view kernel) {
  const std::string path = fmt::format("{}/{}_kernel.wasm", KERNELS, kernel);
  std::vector<double> ours, theirs, ratios;
  uint64_t instructions = 0;
  for (int round = 0; round < kRounds; ++round) {
    const Run our_run = run_ours(path);
    const Run their_run = run_wabt(path);
    TERCET_CHECK(our_run.checksum == their_run.checksum);
    instructions = our_run.instructions;
    ours.push_back(our_run.seconds);
    theirs.push_back(their_run.seconds);
    ratios.push_back(their_run.seconds / our_run.seconds);
  }
  const auto [worst, best] = std::ranges::minmax(ratios);
  fmt::print("{:<8} {:>14.0f} {:>9.0f} {:>9.0f} {:>8.1f} {:>6.1f} to {:.1f}\n", kernel,
             instructions / 1e6, instructions / median(ours) / 1e6,
             instructions / median(theirs) / 1e6, median(ratios), worst, best);
  return median(ratios) >= kRequiredRatio;
}

}  // namespace
}  // namespace tercet::wasm

int main() {
  fmt::print("kernel   M instructions  ours M/s  wabt M/s    ratio   range\n");
  bool fast_enough = true;
  for (const char* kernel : {"ledger", "hash", "sort", "library"}) {
    fast_enough &= tercet::wasm::compare(kernel);
  }
  return fast_enough ? 0 : 1;
}
