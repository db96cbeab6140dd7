#include "guest/compiler/compiler.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "../wasm/fixture.h"
#include "common/base/files.h"
#include "guest/binary/limits.h"
#include "guest/binary/opcodes.h"
#include "wasm_kit/engines.h"

namespace tercet::wasm {
namespace {

using Family = OpcodeTraits::Family;

class MachineCode : public testing::Test {
 protected:
  void SetUp() override {
    if (!kit::can_run_machine_code()) GTEST_SKIP() << "this processor cannot run it";
  }
};

void expect_engines_agree(const std::string& text, const std::vector<kit::Invocation>& plan,
                          uint64_t seeds = 4) {
  const Bytes binary = kit::assemble(text);
  kit::Sandbox whole = kit::Sandbox::start(load_module(binary).value(), plan).value();
  whole.run_to(kForEver);
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    const Result<> agreed = kit::check_engines(binary, plan, whole.instructions(), seed);
    ASSERT_TRUE(agreed) << agreed.error().message << ", with seed " << seed;
  }
}

std::vector<wabt::Opcode> opcodes_of(Family family) {
  std::vector<wabt::Opcode> all;
  for (uint32_t number = 0; number < wabt::Opcode::Invalid; ++number) {
    const auto opcode = static_cast<wabt::Opcode::Enum>(number);
    if (traits_of(opcode).family == family) all.emplace_back(opcode);
  }
  return all;
}

template <class Float, class Bits>
std::vector<Value> edges_of_floats() {
  using Limits = std::numeric_limits<Float>;
  std::vector<Value> all;
  for (const Float number : std::initializer_list<Float>{
           0, 0.5, 1, 2.5, 0x1p31, 0x1p32, 0x1p63, 0x1p64, Limits::denorm_min(), Limits::min(),
           Limits::min() - Limits::denorm_min(), Limits::min() * Float{1.5}, Float(1e-40),
           Limits::max(), Limits::infinity(), Limits::signaling_NaN()}) {
    all.insert(all.end(), {std::bit_cast<Bits>(number), std::bit_cast<Bits>(-number)});
  }
  return all;
}

std::vector<Value> edges_of(wabt::Type type) {
  if (type == wabt::Type::F32) return edges_of_floats<float, uint32_t>();
  if (type == wabt::Type::F64) return edges_of_floats<double, uint64_t>();
  std::vector<Value> all{0,      1,      7,         32,       64,    127,       128,
                         0x8000, 0xffff, INT32_MAX, 1U << 31, -128U, UINT32_MAX};
  if (type == wabt::Type::I64)
    all.insert(all.end(), {1UL << 32, INT64_MAX, 1UL << 63, -(1UL << 31), -129UL, UINT64_MAX});
  return all;
}

// Each leaves a value on the stack, and has the next step find it in another way.
std::string constant(wabt::Type type, Value bits) {
  const std::string name = type.GetName(), width = name.substr(1);
  return fmt::format("i{}.const {} ", width, bits) +
         (name[0] == 'f' ? fmt::format("f{0}.reinterpret_i{0} ", width) : "");
}
std::string from_slot(int local) { return fmt::format("local.get {} ", local); }
std::string from_last(int local) {
  return fmt::format("local.get {0} local.get {0} i32.const 1 select ", local);
}
// An i32 then has rubbish in its upper half.
std::string wrapped(wabt::Type type, int local) {
  if (type != wabt::Type::I32) return from_last(local);
  return from_slot(local) + "i64.extend_i32_u i64.const 0xdead00000000 i64.or i32.wrap_i64 ";
}

// Functions that are each called with the same lists of arguments.
struct Cases {
  void add(const std::string& signature, const std::string& body,
           const std::vector<std::vector<Value>>& argument_lists) {
    const std::string name = std::to_string(plan.size());
    text += fmt::format("(func (export \"{}\") {} {})", name, signature, body);
    for (const auto& arguments : argument_lists) plan.push_back({name, arguments});
  }

  std::string text;
  std::vector<kit::Invocation> plan;
};

std::vector<std::vector<Value>> pairs_of(const std::vector<Value>& lefts,
                                         const std::vector<Value>& rights) {
  std::vector<std::vector<Value>> pairs;
  for (const Value left : lefts) {
    for (const Value right : rights) pairs.push_back({left, right});
  }
  return pairs;
}

std::string signature_of(wabt::Opcode opcode) {
  return fmt::format("(param {0} {0}) (result {1})", opcode.GetParamType1().GetName(),
                     opcode.GetResultType().GetName());
}

TEST_F(MachineCode, AgreesOnEveryUnaryInstruction) {
  for (const wabt::Opcode opcode : opcodes_of(Family::kUnary)) {
    SCOPED_TRACE(opcode.GetName());
    const wabt::Type type = opcode.GetParamType1();
    Cases cases;
    for (const std::string& operand : {from_slot(0), wrapped(type, 0)})
      cases.add(signature_of(opcode), operand + opcode.GetName(), pairs_of(edges_of(type), {0}));
    expect_engines_agree(cases.text, cases.plan, 2);
  }
}

TEST_F(MachineCode, AgreesOnEveryBinaryInstructionWhereverItsOperandsAre) {
  for (const wabt::Opcode opcode : opcodes_of(Family::kBinary)) {
    SCOPED_TRACE(opcode.GetName());
    const wabt::Type type = opcode.GetParamType1();
    const std::vector<Value> edges = edges_of(type);
    std::vector<std::string> uses{opcode.GetName()};
    if (opcode.GetResultType() == wabt::Type::I32)
      uses.push_back(uses[0] + " if (result i32) i32.const 5 else i32.const 6 end");
    Cases cases;
    for (const std::string& use : uses) {
      for (const std::string& left : {from_slot(0), wrapped(type, 0)}) {
        const auto add = [&](const std::string& right, const std::vector<Value>& rights) {
          cases.add(signature_of(opcode), fmt::format("{}{}{}", left, right, use),
                    pairs_of(edges, rights));
        };
        add(from_slot(1), edges);
        add(wrapped(type, 1), edges);
        for (const Value right : edges) add(constant(type, right), {0});
      }
    }
    expect_engines_agree(cases.text, cases.plan, 1);
  }
}

TEST_F(MachineCode, AgreesOnEveryAccessAtTheEdgesOfLinesPagesAndTheMemory) {
  const std::vector<Value> addresses{0,     63,    4096,  4095,      8191,
                                     65528, 65535, 65536, INT32_MAX, UINT32_MAX};
  for (const Family family : {Family::kLoad, Family::kStore}) {
    for (const wabt::Opcode opcode : opcodes_of(family)) {
      SCOPED_TRACE(opcode.GetName());
      const bool loads = family == Family::kLoad;
      const wabt::Type type = loads ? opcode.GetResultType() : opcode.GetParamType2();
      const std::string signature =
          fmt::format("(param i32 {}) (result {})", type.GetName(), loads ? type.GetName() : "");
      const auto values = loads
                              ? std::vector<std::string>{""}
                              : std::vector{from_slot(1), wrapped(type, 1), constant(type, 0xff80)};
      Cases cases{"(memory 1) (data (i32.const 0) \"" + repeat("\\81\\f2\\03", 3000) + "\")"};
      for (const uint32_t offset :
           {0U, 1U, 4088U, 4095U, 65535U, 0x7ffffff0U, 1U << 31, UINT32_MAX}) {
        for (const std::string& value : values) {
          const std::string use = fmt::format("{}{} offset={}", value, opcode.GetName(), offset);
          for (const std::string& address : {from_slot(0), wrapped(wabt::Type::I32, 0)})
            cases.add(signature, address + use,
                      pairs_of(addresses, {0x8899aabbccddeeff + cases.plan.size()}));
          for (const Value address : addresses)
            cases.add(signature, constant(wabt::Type::I32, address) + use,
                      {{0, ~cases.plan.size()}});
        }
      }
      expect_engines_agree(cases.text, cases.plan);
    }
  }
}

TEST_F(MachineCode, AgreesWhileLinesAndPagesLeaveTheCacheAndTheMemoryGrows) {
  expect_engines_agree(
      R"((memory 1) (global $x (mut i32) (i32.const 1))
      (func $place (param $mask i32) (result i32)
        (global.set $x (i32.add (i32.mul (global.get $x) (i32.const 1664525)) (i32.const 1013904223)))
        (i32.and (local.get $mask) (i32.rem_u (i32.shr_u (global.get $x) (i32.const 7))
                   (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 30000)))))
      (func (export "main") (param $mask i32) (local $turns i32)
        (drop (memory.grow (i32.const 16)))
        (loop (i64.store offset=4090 (call $place (local.get $mask))
                (i64.add (i64.load (call $place (local.get $mask))) (i64.const -7)))
              (if (i32.eqz (call $place (i32.const 63))) (then
                (memory.copy (call $place (i32.const -1)) (call $place (i32.const -1))
                             (call $place (i32.const 0x5fff)))))
              (br_if 0 (i32.lt_u (local.tee $turns (i32.add (local.get $turns) (i32.const 1)))
                                 (i32.const 15000))))))",
      {{"main", {0xf00f}}, {"main", {UINT32_MAX}}, {"main", {0x1fffff}}, {"main", {UINT32_MAX}}});
}

TEST_F(MachineCode, RunsOutOfStackAtTheSameCall) {
  constexpr Value kLastFit = limits::kCallDepth / 2 - 1;
  for (const int locals : {0, 15, 16, 100}) {
    expect_engines_agree(
        fmt::format(R"((table funcref (elem $down))
        (func $down (export "main") (param i32) (result i32) (local {})
          (if (result i32) (local.get 0)
            (then (i32.add (call $across (i32.sub (local.get 0) (i32.const 1))) (local.get {})))
            (else (i32.const 0))))
        (func $across (param i32) (result i32)
          (call_indirect (param i32) (result i32) (local.get 0) (i32.const 0))))",
                    repeat("i32 ", locals), locals),
        {{"main", {100}}, {"main", {kLastFit}}, {"main", {kLastFit + 1}}, {"main", {3}}});
  }
}

TEST_F(MachineCode, ChargesForColdCodeAsTheInterpreterDoes) {
  constexpr int kWays = 64;
  const std::string filler =
      "(if (local.get 1) (then " + repeat("(drop (i32.clz (local.get 0)))", 3000) + "))";
  std::string text = "(func (export \"main\") (param i32) (local i32) loop $again " +
                     repeat("block ", kWays) +
                     "(i32.rem_u (i32.mul (local.get 0) (i32.const 37)) (i32.const 67)) br_table ";
  for (int way = 0; way < kWays; ++way) text += fmt::format("{} ", way);
  const std::string turn =
      "(br_if $again (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))) return ";
  for (int way = 0; way < kWays; ++way)
    text += fmt::format("end {}{}", filler, way % 2 == 1 ? turn : "");
  expect_engines_agree(text + "end)", {{"main", {500}}});
}

TEST_F(MachineCode, TakesOverAnInstanceThatIsAlreadyRunning) {
  const char* text = R"((memory 1) (func (export "main") (local i32)
      (loop (i32.store (i32.and (local.get 0) (i32.const 0xfff0)) (local.get 0))
            (local.set 0 (i32.add (local.get 0) (i32.const 977))) (br 0))))";
  Started interpreted(text), compiled(text);
  const std::jthread compiling([&] { kit::give_machine_code(compiled.module); });
  uint64_t limit = 0;
  while (!compiled.module.native_code()) compiled.instance.run(limit += 1000);
  compiled.instance.run(limit += 100'000);
  interpreted.instance.run(limit);
  EXPECT_EQ(compiled.instance.save(), interpreted.instance.save());
}

// The permissions of each.
std::vector<std::string> mappings_of_code() {
  std::vector<std::string> found;
  const std::vector<std::string> lines = absl::StrSplit(read_file("/proc/self/maps").value(), '\n');
  for (const std::string& line : lines) {
    if (line.find("tercet-machine-code") != std::string::npos)
      found.push_back(line.substr(line.find(' ') + 1, 3));
  }
  return found;
}

TEST_F(MachineCode, IsNeverWritableAndGoesWithItsModule) {
  {
    Started guest(R"((func (export "main") (result i32) (i32.const 7)))");
    kit::give_machine_code(guest.module);
    EXPECT_THAT(guest.results(), testing::ElementsAre(7));
    EXPECT_THAT(mappings_of_code(), testing::ElementsAre("r-x"));
  }
  EXPECT_THAT(mappings_of_code(), testing::IsEmpty());
}

TEST_F(MachineCode, ThatIsCutShortOrOfAnotherModuleIsRefused) {
  const Bytes image = compiler::compile(compile("(func) (func)")).value();
  EXPECT_FALSE(compiler::install(compile("(func)"), image));
  EXPECT_FALSE(compiler::install(compile("(func) (func)"), image.substr(0, image.size() - 1)));
}

}  // namespace
}  // namespace tercet::wasm
