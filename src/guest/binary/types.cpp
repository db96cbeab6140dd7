#include "guest/binary/types.h"

#include <fmt/format.h>

#include <array>

namespace tercet::wasm {
namespace {

std::string to_string(const std::vector<ValueType>& types) {
  constexpr std::array kNames = {"i32", "i64", "f32", "f64", "funcref", "externref"};
  std::vector<std::string_view> names;
  for (const ValueType type : types) names.push_back(kNames.at(static_cast<size_t>(type)));
  return fmt::format("({})", fmt::join(names, ", "));
}

}  // namespace

std::string to_string(const Signature& signature) {
  return to_string(signature.parameters) + " -> " + to_string(signature.results);
}

std::string_view to_string(Trap trap) {
  switch (trap) {
    case Trap::kUnreachable:
      return "unreachable";
    case Trap::kMemoryOutOfBounds:
      return "out of bounds memory access";
    case Trap::kTableOutOfBounds:
      return "out of bounds table access";
    case Trap::kDivideByZero:
      return "integer divide by zero";
    case Trap::kIntegerOverflow:
      return "integer overflow";
    case Trap::kInvalidConversion:
      return "invalid conversion to integer";
    case Trap::kUndefinedElement:
      return "undefined element";
    case Trap::kUninitializedElement:
      return "uninitialized element";
    case Trap::kSignatureMismatch:
      return "indirect call type mismatch";
    case Trap::kStackExhausted:
      return "call stack exhausted";
  }
  return "unknown trap";
}

}  // namespace tercet::wasm
