// What is counted beyond one for each instruction, and how far apart safe points may lie.
// Changing any of these changes guests' clocks. See docs/instruction-clock.md.
#pragma once

#include <cstdint>

namespace tercet::wasm::costs {

// What the clock allows an instruction: 1.25 ns at 800 mips, on a core of 3.2 GHz. Most take less,
// and what they leave pays for the slow ones near them. See Assembler::count().
constexpr int32_t kCyclesPerInstruction = 4;

constexpr uint32_t kBytesPerInstruction = 8;
constexpr uint32_t kTableEntriesPerInstruction = 2;
constexpr uint32_t kInstructionsPerElement = 1;  // That table.init evaluates.
constexpr uint32_t kLocalsPerInstruction = 8;

constexpr uint32_t kBytesBetweenSafePoints = 64 << 10;
constexpr int32_t kInstructionsBetweenSafePoints = 1'000;

}  // namespace tercet::wasm::costs
