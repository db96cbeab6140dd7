// Which handlers carry out each numeric and memory instruction.
#pragma once

#include <wabt/opcode.h>

#include <array>
#include <optional>

#include "guest/binary/code.h"

namespace tercet::wasm::catalog {

// A step's handlers, by the Source of each of its operands. Null where there is no such form.
template <class T>
struct BySource {
  const T& operator[](Source source) const { return forms[static_cast<size_t>(source)]; }

  std::array<T, 3> forms;
};
using OneOperand = BySource<Handler>;
using TwoOperands = BySource<OneOperand>;

// Empty if the instruction leaves its operand's bits as they are. No immediate.
std::optional<OneOperand> unary(wabt::Opcode opcode);
// The left operand is never an immediate, and both are never kLast.
TwoOperands binary(wabt::Opcode opcode);
// Likewise, for the comparisons that have a negated().
TwoOperands branch(wabt::Opcode comparison);
// By the address.
OneOperand load(wabt::Opcode opcode);
// By the address, then the value.
TwoOperands store(wabt::Opcode opcode);

// The instruction that gives the same result with its operands exchanged.
std::optional<wabt::Opcode> mirrored(wabt::Opcode opcode);
// The comparison of integers that gives the opposite result.
std::optional<wabt::Opcode> negated(wabt::Opcode opcode);

}  // namespace tercet::wasm::catalog
