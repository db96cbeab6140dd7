#include "wasm_kit/engines.h"

#include <random>

#include "guest/compiler/compiler.h"
#include "guest/translator/decoder.h"

namespace tercet::wasm::kit {

bool can_run_machine_code() { return compiler::check_processor().has_value(); }

void give_machine_code(const Module& module) {
  const Result<> installed = compiler::compile(module).and_then(
      [&](const Bytes& image) { return compiler::install(module, image); });
  if (!installed) throw std::runtime_error(installed.error().message);
}

Result<> check_engines(ByteView binary, const std::vector<Invocation>& plan, uint64_t budget,
                       uint64_t seed) {
  const Module plain = load_module(binary).value(), with_code = load_module(binary).value();
  give_machine_code(with_code);
  const bool is_of_format3 = seed % 4 == 3;
  Sandbox interpreted = Sandbox::start(plain, plan, is_of_format3).value();
  Sandbox compiled = Sandbox::start(with_code, plan, is_of_format3).value();
  // A surveyed stretch is interpreted, so one run has no survey.
  Sandbox undisturbed = Sandbox::start(with_code, plan, is_of_format3).value();

  std::mt19937_64 random(seed);
  uint64_t limit = 0;
  bool done = false;
  while (!done && interpreted.instructions() <= budget) {
    const uint64_t longest_slice = 1 + (budget >> (2 + random() % 10));
    limit = interpreted.instructions() + 1 + random() % longest_slice;
    done = interpreted.run_to(limit);
    if (compiled.run_to(limit) != done || compiled.events() != interpreted.events())
      return fail("the events differ by {}", limit);
    if (compiled.core() != interpreted.core()) return fail("the cores differ at {}", limit);
    if ((done || random() % 4 == 0) && compiled.fingerprint() != interpreted.fingerprint())
      return fail("the memories' hashes differ at {}", limit);
    if (random() % 100 == 0) compiled.survey();
    if (random() % 16 != 0) continue;
    interpreted.migrate(with_code);
    compiled.migrate(plain);
    std::swap(interpreted, compiled);
  }
  undisturbed.run_to(limit);
  if (undisturbed.events() != interpreted.events() ||
      undisturbed.fingerprint() != interpreted.fingerprint())
    return fail("a run in one slice differs");
  if (compiled.memory() != interpreted.memory()) return fail("the memories differ");
  if (!compiled.memory_is_intact()) return fail("a write was not announced");
  return {};
}

}  // namespace tercet::wasm::kit
