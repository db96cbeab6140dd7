// Programs that binaryen makes from random bytes, run by both our engines and by wabt's
// interpreter. TERCET_PROGRAMS sets how many, and TERCET_FIRST_SEED where to begin.
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <limits>
#include <random>

#include "common/base/files.h"
#include "counter.h"
#include "fuzz/module_mutator.h"
#include "fuzz/second_opinion.h"
#include "go_shapes.h"
#include "guest/translator/decoder.h"
#include "oracle.h"
#include "wasm_kit/engines.h"

namespace tercet::wasm::differential {
namespace {

uint64_t setting(const char* name, uint64_t usual) {
  const char* text = std::getenv(name);
  return text ? std::stoull(text) : usual;
}

struct Program {
  Bytes binary;
  bool uses_bulk_memory;
};

// Half are optimised, which gives them the locals and the shapes of a compiler's output.
Program generate(uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes noise(2'000 + random() % 60'000, '\0');
  for (char& byte : noise) byte = static_cast<char>(random());
  const bool uses_bulk_memory = seed % 3 == 0;

  const std::string path = fmt::format("{}tercet-program-{}", testing::TempDir(), getpid());
  TERCET_CHECK(write_private_file(path, noise));
  const std::string command = fmt::format(
      "BINARYEN_CORES=1 wasm-opt -q -ttf {0} -o {0} --enable-sign-ext --enable-multivalue "
      "--enable-nontrapping-float-to-int {1} {2}",
      path, uses_bulk_memory ? "--enable-bulk-memory" : "", seed % 2 ? "-O1" : "");
  TERCET_CHECK(std::system(command.c_str()) == 0);
  Program program{read_file(path).value(), uses_bulk_memory};
  std::filesystem::remove(path);
  return program;
}

// The programs ration their own loops and calls, and one export renews the ration.
std::vector<kit::Invocation> plan_for(const Module& module, uint64_t seed) {
  std::vector<kit::Invocation> plan;
  for (uint64_t round = 0; round < 3; ++round) {
    for (const kit::Invocation& invocation : kit::invoke_all(module, seed * 3 + round)) {
      plan.push_back({"hangLimitInitializer"});
      plan.push_back(invocation);
    }
  }
  return plan;
}

void compare(const Program& program, const std::vector<kit::Invocation>& plan,
             const kit::Sandbox& ours) {
  Oracle theirs(with_counter(program.binary));
  size_t next = 0;
  for (const kit::Invocation& invocation : plan) {
    SCOPED_TRACE(fmt::format("{}{}", invocation.name, invocation.arguments));
    for (const Observation& expected : theirs.invoke(invocation.name, invocation.arguments)) {
      const kit::Event& event = ours.events().at(next++);
      ASSERT_EQ(Observation(event.what, event.values), expected);
    }
    if (program.uses_bulk_memory) continue;
    const kit::Event& last = ours.events()[next - 1];
    ASSERT_EQ(last.instructions - last.surcharges, theirs.global("count"));
  }
  ASSERT_TRUE(ours.memory() == theirs.memory("memory"));
}

kit::Sandbox check(const Program& program, uint64_t seed) {
  const Result<Module> module = load_module(program.binary);
  EXPECT_TRUE(module) << module.error().message;
  const std::vector<kit::Invocation> plan = plan_for(module.value(), seed);

  kit::Sandbox ours = kit::Sandbox::start(*module, plan).value();
  ours.run_to(std::numeric_limits<uint64_t>::max());
  compare(program, plan, ours);
  const Result<> sliced = kit::check_slicing(*module, plan, ours.instructions(), seed);
  EXPECT_TRUE(sliced) << sliced.error().message;
  if (kit::can_run_machine_code()) {
    const Result<> agreed = kit::check_engines(program.binary, plan, ours.instructions(), seed);
    EXPECT_TRUE(agreed) << agreed.error().message;
  }
  return ours;
}

TEST(GeneratedPrograms, AgreeWithWabtAndWithThemselvesWhenSliced) {
  const uint64_t first = setting("TERCET_FIRST_SEED", 1);
  const uint64_t count = setting("TERCET_PROGRAMS", 200);
  uint64_t events = 0, instructions = 0;
  for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("TERCET_FIRST_SEED={}", seed));
    const kit::Sandbox ours = check(generate(seed), seed);
    events += ours.events().size();
    instructions += ours.instructions();
  }
  fmt::print("{} programs, {} events, {} instructions\n", count, events, instructions);
}

TEST(ProgramsShapedLikeGos, AgreeWithWabtAndWithThemselvesWhenSliced) {
  const uint64_t first = setting("TERCET_FIRST_SEED", 1);
  for (uint64_t seed = first; seed < first + setting("TERCET_PROGRAMS", 200) / 4 && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("TERCET_FIRST_SEED={}", seed));
    check({program_shaped_like_gos(seed), false}, seed);
  }
}

// Most mutants are invalid by one small fault, which is where two validators might differ.
TEST(MutatedPrograms, AreAcceptedJustIfWabtAcceptsThem) {
  const uint64_t first = setting("TERCET_FIRST_SEED", 1);
  uint64_t accepted = 0, refused = 0;
  for (uint64_t seed = first; seed < first + setting("TERCET_PROGRAMS", 200); ++seed) {
    std::mt19937_64 random(seed);
    Bytes parent = seed % 10 == 0 ? generate(seed / 10).binary : Bytes();
    for (int mutation = 0; mutation < 300; ++mutation) {
      const Bytes mutant = fuzz::mutate_module(parent, random);
      const Result<Module> module = load_module(mutant);
      const Result<> agreed = fuzz::compare_with_wabt(mutant, module);
      ASSERT_TRUE(agreed) << agreed.error().message << ": " << to_hex(mutant);
      ++(module ? accepted : refused);
      if (module) parent = mutant;
    }
  }
  fmt::print("{} accepted, {} refused\n", accepted, refused);
  EXPECT_GT(std::min(accepted, refused), (accepted + refused) / 20);
}

// Binaryen's programs change no table and seldom trap.
TEST(MutatedPrograms, RunAlikeOnBothEngines) {
  if (!kit::can_run_machine_code()) GTEST_SKIP();
  const uint64_t first = setting("TERCET_FIRST_SEED", 1);
  uint64_t compared = 0;
  for (uint64_t seed = first; seed < first + setting("TERCET_PROGRAMS", 200) / 4; ++seed) {
    std::mt19937_64 random(seed);
    Bytes parent;
    for (int mutation = 0; mutation < 300; ++mutation) {
      const Bytes mutant = fuzz::mutate_module(parent, random);
      const Result<Module> module = load_module(mutant);
      if (!module) continue;
      parent = mutant;
      const std::vector<kit::Invocation> plan = kit::invoke_all(*module, seed);
      if (plan.empty() || !kit::Sandbox::start(*module, plan)) continue;
      const Result<> agreed = kit::check_engines(mutant, plan, 20'000, random());
      ASSERT_TRUE(agreed) << agreed.error().message << ": " << to_hex(mutant);
      ++compared;
    }
  }
  fmt::print("{} compared\n", compared);
  EXPECT_GT(compared, 0);
}

}  // namespace
}  // namespace tercet::wasm::differential
