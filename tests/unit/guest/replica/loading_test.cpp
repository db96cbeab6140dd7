#include <random>

#include "guest/process/host_functions.h"
#include "unit/guest/replica/driver.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;

constexpr std::string_view kEmptyMain = R"((func (export "_start")))";

Result<std::shared_ptr<const Program>> load(std::string_view fields,
                                            std::string_view main = kEmptyMain) {
  return load_program(wasm::kit::assemble(fmt::format("(module {} {})", fields, main)));
}

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "none" : result.error().message;
}

std::vector<Output> run_for_a_second(std::shared_ptr<const Program> program) {
  std::vector<Output> outputs;
  Replica::start(program, usual_spec()).value()->run(VirtualTime(1s), UINT64_MAX, outputs);
  return outputs;
}

TEST(Loading, NamesAnImportThatIsMissingOrMistyped) {
  EXPECT_THAT(error_of(load(R"((import "env" "rdtsc" (func)))")), HasSubstr("env.rdtsc"));
  EXPECT_THAT(error_of(load(R"((import "tercet" "now" (memory 1)))")), HasSubstr("tercet.now"));
  EXPECT_THAT(error_of(load(R"((import "tercet" "now" (func (result i32))))")),
              HasSubstr("tercet.now as () -> (i32), but it is () -> (i64)"));
}

TEST(Loading, NeedsAMain) {
  EXPECT_THAT(error_of(load("", "")), HasSubstr("_start"));
  EXPECT_THAT(error_of(load("", R"((func (export "_start") (param i32)))")), HasSubstr("_start"));
}

TEST(Loading, NamesTheLimitThatDoesNotFit) {
  const auto program = load("(memory 32)").value();
  EXPECT_EQ(error_of(check_fits(*program, {.memory_mib = 2})), "none");
  EXPECT_THAT(error_of(check_fits(*program, {.memory_mib = 1})), HasSubstr("--memory-mib"));
  EXPECT_THAT(error_of(check_fits(*program, {.memory_mib = 5000})), HasSubstr("memory-mib"));
  EXPECT_THAT(error_of(check_fits(*program, {.mips = 0})), HasSubstr("mips"));
  EXPECT_THAT(error_of(check_fits(*program, {.key_limit = 0})), HasSubstr("key-limit"));
  EXPECT_FALSE(check_fits(*load(R"((memory 1) (data (i32.const 65536) "x"))").value(), {}));
}

TEST(Loading, RunsTheStartSectionBeforeMain) {
  const auto program = load(
      R"((import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
         (global $status (mut i32) (i32.const 1))
         (func $prepare (global.set $status (i32.const 7))) (start $prepare))",
      R"((func (export "_start") (call $exit (global.get $status))))");
  EXPECT_EQ(run_for_a_second(program.value()).back().payload.view(), "exited with status 7");
}

TEST(Loading, TakesArgumentsFromVariablesThatAreNumberedWithoutAGap) {
  const auto program = load(
      R"((import "wasi_snapshot_preview1" "args_sizes_get" (func $sizes (param i32 i32) (result i32)))
         (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32))) (memory 1))",
      R"((func (export "_start") (drop (call $sizes (i32.const 0) (i32.const 4)))
           (call $exit (i32.load (i32.const 4)))))");
  const GuestSpec spec{.name = "n", .env = {"TERCET_ARG2=a b", "TERCET_ARG4=x", "TERCET_ARG1=-c"}};
  std::vector<Output> outputs;
  Replica::start(program.value(), spec).value()->run(VirtualTime(1s), UINT64_MAX, outputs);
  // The bytes of "n", "-c" and "a b", each with its zero.
  EXPECT_EQ(outputs.back().payload.view(), "exited with status 9");
}

// Every host function, called with the arguments most likely to overflow something.
TEST(HostileGuest, CannotHarmTheHostWithAnyArguments) {
  const int64_t awkward[] = {0,     1,  2,  8,         1024,      65528,     65535,
                             65536, -1, -8, INT32_MAX, INT32_MIN, INT64_MAX, INT64_MIN};
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  const auto attack = [&](std::string_view module, const guest::HostFunction& function) {
    const auto type = [](char letter) { return letter == 'I' ? "i64" : "i32"; };
    std::string signature, arguments, data;
    for (const char letter : function.parameters) {
      const int64_t value = awkward[random() % (random() % 2 ? 5 : std::size(awkward))];
      signature += fmt::format("(param {})", type(letter));
      arguments +=
          fmt::format("({}.const {})", type(letter), letter == 'I' ? value : int32_t(value));
    }
    for (const char letter : function.results)
      signature += fmt::format("(result {})", type(letter));
    for (int i = 0; i < 64; ++i) data += random() % 2 ? "\\ff" : "\\00";
    const auto program =
        load(fmt::format(R"((import "{}" "{}" (func $f {})) (memory 1) (data (i32.const 0) "{}"))",
                         module, function.name, signature, data),
             fmt::format(R"((func (export "_start") (call $f {}) (return)))", arguments));
    EXPECT_TRUE(run_for_a_second(program.value()) == run_for_a_second(program.value()));
  };
  for (int round = 0; round < 100; ++round) {
    for (const auto& function : guest::tercet_functions()) attack("tercet", function);
    for (const auto& function : guest::wasi_functions()) attack("wasi_snapshot_preview1", function);
  }
}

}  // namespace
}  // namespace tercet::replica
