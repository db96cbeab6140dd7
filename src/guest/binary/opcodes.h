// What wabt knows of each opcode, in tables that are quick enough to ask for every instruction.
#pragma once

#include <wabt/opcode.h>

#include <array>
#include <cstdint>
#include <optional>

#include "guest/binary/types.h"

namespace tercet::wasm {

struct OpcodeTraits {
  // The instructions of one family differ only in their types.
  enum class Family : uint8_t { kNone, kConstant, kUnary, kBinary, kLoad, kStore };

  Family family = Family::kNone;
  ValueType left{}, right{}, result{};  // Those that its family has.
  uint8_t accessed_bytes = 0;
  uint16_t cycles = 0;  // See cycles.h.
};

constexpr uint8_t kMiscellaneousPrefix = 0xfc;

struct OpcodeTables {
  OpcodeTables();

  std::array<OpcodeTraits, wabt::Opcode::Invalid> traits;
  // By their codes, alone and after the prefix. Invalid for what is not in WebAssembly 2.0.
  std::array<wabt::Opcode::Enum, 256> plain;
  std::array<wabt::Opcode::Enum, 18> miscellaneous;
};

// Made at first use, since wabt's own table is not ready before main().
inline const OpcodeTables& opcode_tables() {
  static const OpcodeTables tables;
  return tables;
}

inline const OpcodeTraits& traits_of(wabt::Opcode::Enum opcode) {
  return opcode_tables().traits[opcode];
}

// Empty for a type of an extension.
std::optional<ValueType> value_type_of(wabt::Type type);

}  // namespace tercet::wasm
