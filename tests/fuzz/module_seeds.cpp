#include "fuzz/module_seeds.h"

#include <fmt/core.h>

#include "guest/process/host_functions.h"
#include "wasm_kit/text.h"

namespace tercet::fuzz {
namespace {

using namespace std::string_literals;
using wasm::kit::assemble;

constexpr std::string_view kSmallest = R"((memory 1) (func (export "_start") nop))";

constexpr std::string_view kEverySection = R"(
  (type $unary (func (param i32) (result i32)))
  (table $functions 4 8 funcref) (table 2 externref) (memory 2 4)
  (global $count (mut i32) (i32.const 1)) (global (mut i64) (i64.const 2))
  (global $chosen funcref (ref.func $twice)) (global externref (ref.null extern))
  (elem (i32.const 0) $twice $nothing) (elem $spare funcref (ref.func $twice) (ref.null func))
  (data (i32.const 8) "active") (data $text "passive")
  (start $nothing)
  (func $nothing)
  (func $twice (type $unary) (i32.add (local.get 0) (local.get 0)))
  (func $swap (param i32 i64) (result i64 i32) (local.get 1) (local.get 0))
  (func (export "_start") (local i32 i64 f32 f64)
    (table.init $functions $spare (i32.const 2) (i32.const 0) (i32.const 2))
    (memory.init $text (i32.const 16) (i32.const 0) (i32.const 7))
    (drop (table.grow $functions (global.get $chosen) (i32.const 1)))
    (loop $again
      (call $swap (local.get 0) (local.get 1))
      (block (param i64 i32) (result i64) (br_table 0 0))
      (local.set 1)
      (if (i32.and (local.get 0) (i32.const 1))
        (then (i64.store (local.get 0) (local.get 1)))
        (else (global.set $count (call_indirect (type $unary) (local.get 0) (i32.const 0)))))
      (local.set 3 (select (f64.const 1) (f64.promote_f32 (local.get 2)) (global.get $count)))
      (br_if $again (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 50)))))
)";

Bytes caller_of(std::string_view module, const guest::HostFunction& function) {
  const auto type = [](char letter) { return letter == 'I' ? "i64" : "i32"; };
  std::string signature, arguments;
  for (const char letter : function.parameters) {
    signature += fmt::format("(param {})", type(letter));
    arguments += fmt::format("({}.const 16)", type(letter));
  }
  for (const char letter : function.results) signature += fmt::format("(result {})", type(letter));
  return assemble(fmt::format(R"(
    (import "{}" "{}" (func $host {}))
    (memory 2) (data (i32.const 16) "\20\00\00\00\08\00\00\00")
    (func (export "_start") (local i32)
      (call $host {}) return))",
                              module, function.name, signature, arguments));
}

}  // namespace

const std::vector<Bytes>& seed_modules() {
  static const std::vector<Bytes> seeds = [] {
    std::vector<Bytes> made;
    for (const auto& function : guest::tercet_functions())
      made.push_back(caller_of("tercet", function));
    for (const auto& function : guest::wasi_functions()) {
      made.push_back(caller_of("wasi_snapshot_preview1", function));
    }
    // The callers are many and much alike, so the others are repeated.
    const size_t callers = made.size();
    made.insert(made.end(), callers, assemble(kEverySection));
    made.insert(made.end(), callers / 4, assemble(kSmallest));
    return made;
  }();
  return seeds;
}

const std::vector<Section>& seed_sections() {
  static const std::vector<Section> sections = {
      {0, "\4name\1\4\1\0\1f"s},
      {0, "\7linking\2\x08\1\0"s},
      {1, "\1\x60\1\x7b\1\x7b"s},                  // SIMD
      {1, "\2\x5f\1\x7f\1\x5e\x78\0"s},            // A struct and an array
      {1, "\1\x4e\1\x50\0\x60\1\x63\0\0"s},        // A recursive group, with a typed reference
      {2, "\1\1a\1b\2\3\1\1"s},                    // A shared memory
      {2, "\2\1a\1b\3\x7f\0\1a\1c\1\x70\0\1"s},    // A global and a table
      {2, "\1\1a\1b\4\0\0"s},                      // A tag
      {4, "\1\x40\0\x64\x70\0\1\xd2\0\x0b"s},      // A table with an initial value
      {4, "\1\x70\4\1"s},                          // A 64-bit table
      {5, "\1\5\1\2"s},                            // A 64-bit memory
      {5, "\2\0\1\0\1"s},                          // Two memories
      {5, "\1\x08\1\0"s},                          // Pages of one byte
      {6, "\1\x7f\0\x41\1\x41\2\x6a\x0b"s},        // An extended constant
      {6, "\1\x6e\0\x41\1\xfb\x1c\x0b"s},          // An i31 reference
      {9, "\1\6\1\x41\0\x0b\x6f\1\xd0\x6f\x0b"s},  // Elements of a second table
      {11, "\1\2\1\x42\0\x0b\1a"s},                // Data of a second, 64-bit memory
      {13, "\1\0\0"s},                             // A tag
  };
  return sections;
}

}  // namespace tercet::fuzz
