// Real time for each virtual second of the slowest guests, at the default speed. Above 1, a replica
// falls behind its clock even with a core to itself. An argument picks the programs by name.
// --machine-code compiles them.
//
//   ninja -C build clock_benchmark && build/benchmarks/clock/clock_benchmark [chase]
//   [--machine-code]
#include <fmt/core.h>

#include <algorithm>
#include <cstdio>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "guest/replica/replica.h"
#include "programs.h"
#include "wasm_kit/engines.h"
#include "wasm_kit/text.h"

namespace tercet::benchmark {
namespace {

constexpr int kRounds = 3;
constexpr Duration kTick = 1ms;
// A round ends after this much of either kind of time.
constexpr Duration kRound = 250ms;

struct Round {
  double real_per_virtual;
  Duration snapshot;  // Of what the round changed.
};

Round run_round(const std::shared_ptr<const replica::Program>& program) {
  const auto replica =
      replica::Replica::start(program, {.format = Format{known_formats().newest}}).value();
  VirtualTime now;
  const auto tick = [&] {
    std::vector<Output> ignored;
    replica->run(now += kTick, UINT64_MAX, ignored);
    TERCET_CHECK(!has_halted(replica->lifecycle()));
  };
  while (replica->lifecycle() == Lifecycle::kStartingUp) tick();
  replica->snapshot();

  const VirtualTime first = now;
  const Duration start = thread_cpu_time();
  while (now - first < kRound && thread_cpu_time() - start < kRound) tick();
  const Duration end = thread_cpu_time();
  replica->snapshot();
  return {to_seconds(end - start) / to_seconds(now - first), thread_cpu_time() - end};
}

void measure(const SlowProgram& slow, bool as_machine_code) {
  const auto program = replica::load_program(wasm::kit::assemble(slow.text())).value();
  if (as_machine_code) wasm::kit::give_machine_code(replica::module_of(*program));
  std::vector<Round> rounds(kRounds);
  std::ranges::generate(rounds, [&] { return run_round(program); });
  const auto [best, worst] = std::ranges::minmax(rounds, {}, &Round::real_per_virtual);
  fmt::print("{:<36} {:>7.2f} {:>7.2f} {:>12.0f}\n", slow.name, best.real_per_virtual,
             worst.real_per_virtual, to_milliseconds(best.snapshot));
  std::fflush(stdout);
}

}  // namespace
}  // namespace tercet::benchmark

int main(int argc, char** argv) {
  const bool as_machine_code = std::string_view(argv[argc - 1]) == "--machine-code";
  if (as_machine_code) --argc;
  fmt::print("{:<36} {:>7} {:>7} {:>12}\n", "CPU s per virtual s", "best", "worst", "snapshot, ms");
  for (const auto& program : tercet::benchmark::slow_programs()) {
    if (argc < 2 || program.name.find(argv[1]) != std::string::npos) {
      tercet::benchmark::measure(program, as_machine_code);
    }
  }
}
