// One function's code, as a flat list. Functions are read, validated and translated one at a time,
// so loading a module takes little more memory than its translation does.
#pragma once

#include <wabt/opcode.h>

#include <cstdint>
#include <span>
#include <vector>

#include "guest/binary/types.h"

namespace tercet::wasm {

// What follows the opcode in the file. Most instructions have only an `index`, or nothing.
//
//   a constant               value: its bits
//   a load, a store          index: the offset            value: the logarithm of the alignment
//   block, loop, if, else    index: how many instructions later its else or end is
//                            value: its type, as Declarations::block_type() takes it
//   br_table                 index, value: the first and the number of its Body::targets
//   select with a type       value: the ValueType, as for ref.null
//   two indices              index: the first             value: the second
struct Instruction {
  wabt::Opcode::Enum opcode;
  uint32_t index = 0;
  uint64_t value = 0;
};

// The types of blocks that name no type of the module's. A ValueType is added to the second.
constexpr uint64_t kBlockWithoutResult = uint64_t{1} << 32;
constexpr uint64_t kBlockWithResult = kBlockWithoutResult + 1;

struct Body {
  // The last is the default.
  std::span<const uint32_t> targets_of(const Instruction& table) const {
    return std::span(targets).subspan(table.index, table.value);
  }

  std::vector<ValueType> locals;  // Parameters first.
  std::vector<Instruction>
      instructions;  // Blocks are balanced, and the last is the function's end.
  std::vector<uint32_t> targets;
};

}  // namespace tercet::wasm
