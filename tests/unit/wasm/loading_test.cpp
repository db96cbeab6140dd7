#include <gmock/gmock.h>

#include "base/codec.h"
#include "fixture.h"
#include "wasm/limits.h"

namespace tercet::wasm {
namespace {

using testing::HasSubstr;

std::string refusal_of_binary(ByteView binary) {
  const Result<Module> module = Module::load(binary);
  if (!module) return module.error().message;
  const auto memory = kit::fresh_memory();
  const Result<Instance> instance = Instance::create(*module, *memory);
  return instance ? "accepted" : instance.error().message;
}

std::string refusal(const std::string& text) { return refusal_of_binary(kit::assemble(text)); }

TEST(Loading, SaysWhatIsWrongWithABadModule) {
  EXPECT_THAT(refusal_of_binary("#!/bin/sh\n"), HasSubstr("bad magic value"));
  EXPECT_THAT(refusal("(func (result i32) i64.const 1)"), HasSubstr("type mismatch"));
  EXPECT_THAT(refusal("(func (result v128) v128.const i64x2 0 0)"), HasSubstr("malformed"));
  EXPECT_THAT(refusal(R"((import "env" "heap" (memory 1)))"), HasSubstr("env.heap"));
  EXPECT_THAT(refusal(R"((memory 1) (data (i32.const 65535) "ab"))"), HasSubstr("do not fit"));
}

TEST(Loading, NamesTheLimitThatIsExceeded) {
  EXPECT_THAT(refusal("(memory 65)"), HasSubstr("its limit is 4096 KiB"));
  EXPECT_THAT(refusal("(table 131073 funcref)"), HasSubstr("131072 table entries"));
  EXPECT_THAT(refusal(repeat("(table 0 funcref)", 33)), HasSubstr("32 tables"));
  EXPECT_THAT(refusal("(func (param" + repeat(" i32", 257) + "))"), HasSubstr("256 parameters"));
  EXPECT_THAT(refusal("(type (func (result" + repeat(" i32", 65) + ")))"), HasSubstr("64 results"));
  EXPECT_THAT(refusal("(func (local" + repeat(" i32", 50'001) + "))"), HasSubstr("50000 locals"));
  EXPECT_THAT(refusal("(func" + repeat(" i32.const 0", 65'001) + " return)"),
              HasSubstr("65000 locals and operands"));
  EXPECT_THAT(refusal_of_binary(Bytes(limits::kModuleBytes + 1, 0)), HasSubstr("32 MiB"));
}

// As bytes, since the parser of the text format recurses.
Bytes module_with_body(const Bytes& instructions) {
  using namespace std::string_literals;
  const auto sized = [](const Bytes& bytes) { return encode(ByteView(bytes)); };
  return "\0asm\1\0\0\0\1\4\1\x60\0\0\3\2\1\0\x0a"s +
         sized("\1" + sized('\0' + instructions + "\x0b"));
}

TEST(Loading, BoundsNestingAndSizeBeforeBuildingATree) {
  const auto nested = [](size_t depth) {
    return module_with_body(repeat("\x02\x40", depth) + repeat("\x0b", depth));
  };
  EXPECT_EQ(refusal_of_binary(nested(limits::kNesting)), "accepted");
  EXPECT_THAT(refusal_of_binary(nested(500'000)), HasSubstr("5000 nested blocks"));
  EXPECT_THAT(refusal_of_binary(module_with_body(Bytes(limits::kCodeSize, '\1'))),
              HasSubstr("4000000 instructions"));
}

TEST(Loading, WeighsInstructionsThatTakeManyValues) {
  const std::string wide = "(func $wide (param" + repeat(" i32", limits::kParameters) + "))";
  EXPECT_THAT(refusal(wide + "(func" + repeat(" call $wide", 70'000) + ")"),
              HasSubstr("4000000 instructions"));
}

TEST(Loading, IgnoresWhatCustomSectionsHold) {
  EXPECT_EQ(refusal_of_binary(kit::assemble("(func)") + '\0' + "\x0b\x07linking\xff\xff\xff"),
            "accepted");
}

}  // namespace
}  // namespace tercet::wasm
