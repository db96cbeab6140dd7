#include <gmock/gmock.h>

#include "common/base/codec.h"
#include "fixture.h"
#include "guest/binary/limits.h"
#include "guest/translator/decoder.h"

namespace tercet::wasm {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

std::string refusal_of_binary(ByteView binary) {
  const Result<Module> module = load_module(binary);
  if (!module) return module.error().message;
  const auto memory = kit::fresh_memory();
  const Result<Instance> instance = Instance::create(*module, *memory);
  return instance ? "accepted" : instance.error().message;
}

std::string refusal(const std::string& text) { return refusal_of_binary(kit::assemble(text)); }

TEST(Loading, SaysWhatIsWrongWithABadModule) {
  EXPECT_THAT(refusal_of_binary("#!/bin/sh\n"), HasSubstr("bad magic value"));
  EXPECT_THAT(refusal("(func (result i32) i64.const 1)"), HasSubstr("type mismatch"));
  EXPECT_THAT(refusal_of_binary(kit::assemble("(func)") + "\x0b\x7f"), HasSubstr("malformed"));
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
  EXPECT_THAT(refusal_of_binary(Bytes(limits::kModuleBytes + 1, 0)), HasSubstr("64 MiB"));
}

Bytes sized(const Bytes& bytes) { return encode(ByteView(bytes)); }

// As bytes, since the parser of the text format recurses.
Bytes module_with_body(const Bytes& instructions) {
  return "\0asm\1\0\0\0\1\4\1\x60\0\0\3\2\1\0\x0a"s +
         sized("\1" + sized('\0' + instructions + "\x0b"));
}

Bytes module_with_section(char id, const Bytes& contents) {
  return "\0asm\1\0\0\0"s + id + sized(contents);
}

Bytes module_with_global(const Bytes& expression) {
  return module_with_section(6, "\1\x7f\0"s + expression);
}

TEST(Loading, RefusesEverySimdInstruction) {
  EXPECT_THAT(refusal("(memory 1) (func (drop (v128.load32_zero (i32.const 0))))"),
              HasSubstr("uses SIMD"));
  for (uint32_t code = 0; code < 0x200; ++code) {
    const Bytes instruction = "\xfd" + encode(code) + Bytes(16, 0);
    EXPECT_THAT(refusal_of_binary(module_with_body(instruction)), HasSubstr("uses SIMD")) << code;
    EXPECT_THAT(refusal_of_binary(module_with_global(instruction + "\x0b")),
                HasSubstr("uses SIMD"));
  }
}

TEST(Loading, RefusesBlocksInConstantExpressions) {
  for (const Bytes& expression : {"\x03\x40"s, "\x02\x40\x0b"s, "\x04\x40\x05\x0b"s}) {
    EXPECT_THAT(refusal_of_binary(module_with_global(expression)), HasSubstr("not constant"));
    for (const char segments : {9, 11}) {
      const Bytes binary =
          kit::assemble("(table 1 funcref) (memory 1)") + segments + sized("\1\0"s + expression);
      EXPECT_THAT(refusal_of_binary(binary), HasSubstr("not constant"));
    }
  }
}

TEST(Loading, RefusesExpressionsThatEndTooEarlyOrNotAtAll) {
  EXPECT_THAT(refusal_of_binary(module_with_global("\x41\1")), HasSubstr("malformed"));
  EXPECT_THAT(refusal_of_binary(module_with_body("\x02\x40")), HasSubstr("lacks its end"));
  EXPECT_THAT(refusal_of_binary(module_with_body("\x0b\x01")), HasSubstr("follows the function's"));
}

TEST(Loading, NamesTheExtensionThatAModuleUsesAndSaysWhatToDo) {
  const std::pair<Bytes, std::string> cases[] = {
      {kit::assemble("(func (result v128) v128.const i64x2 0 0)"), "SIMD"},
      {kit::assemble("(func (local v128))"), "SIMD"},
      {kit::assemble("(global v128 (v128.const i64x2 0 0))"), "SIMD"},
      {module_with_body("\x02\x7b\0\x0b"s), "SIMD"},
      {module_with_section(5, "\1\3\1\1"), "threads"},
      {module_with_section(2, "\1\1a\1b\2\3\1\1"), "threads"},
      {module_with_body("\xfe\3\0"s), "threads"},
      {module_with_section(13, "\1\0\0"s), "exceptions"},
      {module_with_section(2, "\1\1a\1b\4\0\0"s), "exceptions"},
      {module_with_section(1, "\1\x60\1\x69\0"s), "exceptions"},
      {module_with_body("\x06\x40\x0b"), "exceptions"},
      {module_with_body("\x1f\x40\0\x0b"s), "exceptions"},
      {module_with_body("\x12\0"s), "tail calls"},
      {module_with_section(1, "\1\x5f\0"s), "garbage collection"},
      {module_with_section(1, "\1\x4e\0"s), "garbage collection"},
      {module_with_body("\xd0\x6e\x1a"), "garbage collection"},
      {module_with_global("\x41\0\xfb\x1c\x0b"s), "garbage collection"},
      {module_with_section(1, "\1\x60\1\x64\0\0"s), "typed function references"},
      {module_with_body("\x14\0"s), "typed function references"},
      {module_with_section(5, "\1\4\1"), "64-bit memory"},
      {module_with_section(4, "\1\x70\4\1"), "64-bit memory"},
      {module_with_section(5, "\2\0\1\0\1"s), "multiple memories"},
      {module_with_global("\x41\1\x41\2\x6a\x0b"), "extended constant"},
      {module_with_body("\xfc\x13"), "wide arithmetic"},
      {module_with_body("\xe0\0"s), "stack switching"},
      {module_with_section(5, "\1\x08\1\0"s), "custom page sizes"},
      {"\0asm\x0d\0\1\0"s, "the component model"},
  };
  for (const auto& [binary, name] : cases) {
    EXPECT_THAT(refusal_of_binary(binary),
                testing::AllOf(HasSubstr("uses " + name), HasSubstr("build it")))
        << to_hex(binary);
  }
}

TEST(Loading, BoundsNestingAndTheSizeOfAFunction) {
  const auto nested = [](size_t depth) {
    return module_with_body(repeat("\x02\x40", depth) + repeat("\x0b", depth));
  };
  EXPECT_EQ(refusal_of_binary(nested(limits::kNesting)), "accepted");
  EXPECT_THAT(refusal_of_binary(nested(500'000)), HasSubstr("100000 nested blocks"));
  EXPECT_THAT(refusal_of_binary(module_with_body(Bytes(limits::kFunctionBytes, '\1'))),
              HasSubstr("bytes in one function"));
}

// Eight functions, each of which has these instructions, and may call function 0.
Bytes module_of_eight(const Signature& first, const Bytes& instructions) {
  const Bytes types = "\2\x60" + sized(Bytes(first.parameters.size(), '\x7f')) + "\0\x60\0\0"s;
  const Bytes code = "\x09" + sized("\0\x0b"s) + repeat(sized('\0' + instructions + "\x0b"), 8);
  return module_with_section(1, types) + "\3" + sized("\x09\0"s + Bytes(8, 1)) + "\x0a" +
         sized(code);
}

TEST(Loading, TakesAModuleOfTheLargestSizeThatIsAllCode) {
  const Bytes sum = "\x41\1\x41\2\x6a\x41\3\x6c\x1a";
  const Bytes binary = module_of_eight({}, repeat(sum, (limits::kFunctionBytes - 20) / sum.size()));
  ASSERT_GT(binary.size(), limits::kModuleBytes - 1000);
  EXPECT_EQ(refusal_of_binary(binary), "accepted");
}

TEST(Loading, BoundsWhatFewBytesCanStandFor) {
  const Signature wide{std::vector(limits::kParameters, ValueType::kI32)};
  EXPECT_THAT(refusal_of_binary(module_of_eight(wide, '\0' + repeat("\x10\0"s, 100'000))),
              HasSubstr("values that its calls, blocks and branches carry"));
  EXPECT_THAT(refusal("(type (func (param" + repeat(" i32", limits::kParameters) + ")))" +
                      repeat("(func (type 0))", 40'000)),
              HasSubstr("parameters and results in all"));
  const Bytes table = "\x02\x40\x41\0\x0e"s + sized(Bytes(5'000'000, 0)) + "\0\x0b"s;
  EXPECT_THAT(refusal_of_binary(module_of_eight({}, table)), HasSubstr("once it is translated"));
}

TEST(Loading, IgnoresWhatCustomSectionsHold) {
  EXPECT_EQ(refusal_of_binary(kit::assemble("(func)") + '\0' + "\x0b\x07linking\xff\xff\xff"),
            "accepted");
}

}  // namespace
}  // namespace tercet::wasm
