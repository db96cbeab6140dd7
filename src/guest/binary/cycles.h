// How long each instruction can take in this interpreter, in the cycles of costs.h, when its data
// is in the processor's cache. The figures come from benchmarks/clock.
#pragma once

#include <cstdint>

#include "guest/binary/body.h"
#include "guest/binary/opcodes.h"

namespace tercet::wasm {

uint16_t cycles_of(wabt::Opcode opcode, OpcodeTraits::Family family);

inline int32_t cycles_of(const Instruction& instruction) {
  // A br_table with more targets than this may have to read its choice from main memory.
  constexpr size_t kLongestCachedTable = 1024;
  constexpr int32_t kUncachedBranch = 640;
  if (instruction.opcode == wabt::Opcode::BrTable && instruction.value - 1 > kLongestCachedTable) {
    return kUncachedBranch;
  }
  return traits_of(instruction.opcode).cycles;
}

}  // namespace tercet::wasm
