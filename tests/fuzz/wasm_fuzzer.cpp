// Any bytes as a module. One that loads is run, sliced and migrated, and then restored from damaged
// copies of its saved state and run again. One that is fit to be a guest is also tried as one.
#include <random>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "fuzz/module_mutator.h"
#include "fuzz/second_opinion.h"
#include "guest/replica/replica.h"
#include "guest/translator/decoder.h"
#include "wasm_kit/sandbox.h"

namespace tercet::wasm {
namespace {

constexpr uint64_t kBudget = 20'000;

void run_damaged(const Module& module, const kit::Invocation& invocation, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto memory = kit::fresh_memory();
  Instance instance = Instance::create(module, *memory).value();
  instance.begin_call(module.find_export(invocation.name, ExternalKind::kFunction).value(),
                      invocation.arguments);
  instance.run(random() % 100);

  for (int attempt = 0; attempt < 8; ++attempt) {
    Bytes core = instance.save();
    core[random() % core.size()] ^= static_cast<char>(1 << random() % 8);
    Result<Instance> damaged = Instance::restore(module, *memory, core);
    if (!damaged) continue;
    const uint64_t limit = damaged->instructions() + kBudget / 10;
    while (damaged->run(limit) == Stop::kHostCall) {
      const size_t results = module.signature(damaged->host_call().function).results.size();
      damaged->finish_host_call(std::vector<Value>(results, random()));
    }
    damaged->save();
  }
}

void fuzz(ByteView bytes) {
  const Result<Module> module = load_module(bytes);
  TERCET_CHECK(tercet::fuzz::compare_with_wabt(bytes, module));
  if (!module) return;
  if (const auto program = replica::load_program(bytes)) {
    (void)replica::check_fits(**program, {.memory_mib = 4, .key_limit = 10});
  }
  const uint64_t seed = checksum(bytes);
  const std::vector<kit::Invocation> plan = kit::invoke_all(*module, seed);
  if (plan.empty() || !kit::Sandbox::start(*module, plan)) return;
  TERCET_CHECK(kit::check_slicing(*module, plan, kBudget, seed));
  run_damaged(*module, plan[seed % plan.size()], seed);
}

}  // namespace
}  // namespace tercet::wasm

extern "C" size_t LLVMFuzzerMutate(char* data, size_t size, size_t max_size);

// libFuzzer's own mutations nearly always break the size of a section, so they get only a share.
extern "C" size_t LLVMFuzzerCustomMutator(char* data, size_t size, size_t max_size, unsigned seed) {
  if (seed % 4 == 0) return LLVMFuzzerMutate(data, size, max_size);
  std::mt19937_64 random(seed);
  return tercet::fuzz::mutate_module({data, size}, random).copy(data, max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  tercet::wasm::fuzz({data, size});
  return 0;
}
