#include "host/main/speed_check.h"

#include <algorithm>
#include <string_view>

#include "common/base/clock.h"
#include "common/spec/spec.h"
#include "guest/translator/decoder.h"
#include "guest/wasm/instance.h"

namespace tercet::host {
namespace {

using namespace std::string_view_literals;

// Its one function repeats for ever: memory[x & 60] = x; x = (x * 5 + 1) ^ memory[0].
constexpr std::string_view kModule =
    "\0asm\1\0\0\0"
    "\x01\x04\x01\x60\x00\x00"                          // Its type.
    "\x03\x02\x01\x00"                                  // The function.
    "\x05\x03\x01\x00\x01"                              // One page of memory.
    "\x0a\x25\x01\x23\x01\x01\x7f\x03\x40"              // Its code: the local x, and a loop.
    "\x20\x00\x41\x3c\x71\x20\x00\x36\x02\x00"          // memory[x & 60] = x
    "\x20\x00\x41\x05\x6c\x41\x01\x6a"                  // x * 5 + 1
    "\x41\x00\x28\x02\x00\x73\x21\x00\x0c\x00\x0b\x0b"  // ^ memory[0], to x, and again.
    ""sv;
constexpr size_t kMemorySize = 64 << 10;

// The best of these counts, since whatever else the machine is doing passes.
constexpr int kRounds = 8;
constexpr uint64_t kInstructionsInARound = 1'000'000;

// Large programs take at least twice as long for each instruction as this one.
constexpr double kLeastMips = 2 * kMipsPerCore;

}  // namespace

Result<> check_speed() {
  const Result<wasm::Module> module = wasm::load_module(kModule);
  TERCET_TRY(module);
  const memory::PageHasher hasher("speed");
  const auto memory = memory::PagedMemory::reserve(kMemorySize, 0, hasher);
  TERCET_TRY(memory);
  Result<wasm::Instance> instance = wasm::Instance::create(*module, **memory);
  TERCET_TRY(instance);

  instance->begin_call(0);
  Duration quickest = Duration::max();
  for (int round = 0; round < kRounds; ++round) {
    const Duration began = thread_cpu_time();
    instance->run(instance->instructions() + kInstructionsInARound);
    quickest = std::min(quickest, thread_cpu_time() - began);
  }
  const double mips = 1e-6 * kInstructionsInARound / to_seconds(std::max(quickest, 1ns));
  if (mips >= kLeastMips) return {};
  return fail(
      "this machine is too slow for the default clock: it runs simple code at {:.0f} mips, and {} "
      "are needed. Busy guests will be late here, and be moved or slowed: use a faster machine, or "
      "deploy with fewer --mips",
      mips, kLeastMips);
}

}  // namespace tercet::host
