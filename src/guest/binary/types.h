// The vocabulary of WebAssembly 2.0 without SIMD.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tercet::wasm {

constexpr uint64_t kWasmPageSize = 65536;

// Any value, as its bits with zeros above them. A null reference is zero.
using Value = uint64_t;

enum class ValueType : uint8_t { kI32, kI64, kF32, kF64, kFuncRef, kExternRef };

struct Signature {
  std::vector<ValueType> parameters;
  std::vector<ValueType> results;

  auto operator<=>(const Signature&) const = default;
};

// As "(i32, i64) -> (i32)".
std::string to_string(const Signature& signature);

// In WebAssembly pages for a memory, in entries for a table.
struct Extent {
  uint32_t initial = 0;
  std::optional<uint32_t> maximum;
};

struct TableType {
  ValueType element;
  Extent extent;
};

struct GlobalType {
  ValueType type;
  bool is_mutable;

  bool operator==(const GlobalType&) const = default;
};

enum class ExternalKind : uint8_t { kFunction, kTable, kMemory, kGlobal };

// An `index` counts among the module's things of that kind, where imports come first.
struct Import {
  std::string module;
  std::string name;
  ExternalKind kind;
  uint32_t index;
};

struct Export {
  std::string name;
  ExternalKind kind;
  uint32_t index;
};

enum class Trap : uint8_t {
  kUnreachable,
  kMemoryOutOfBounds,
  kTableOutOfBounds,
  kDivideByZero,
  kIntegerOverflow,
  kInvalidConversion,
  kUndefinedElement,
  kUninitializedElement,
  kSignatureMismatch,
  kStackExhausted,
};

// In the specification's words, such as "integer divide by zero".
std::string_view to_string(Trap trap);

}  // namespace tercet::wasm
