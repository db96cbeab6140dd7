// What is counted beyond one for each instruction, and how far apart safe points may lie.
// Changing any of these changes guests' clocks. See docs/instruction-clock.md.
#pragma once

#include <cstdint>

namespace tercet::wasm::costs {

constexpr uint32_t kBytesPerInstruction = 8;
constexpr uint32_t kTableEntriesPerInstruction = 2;
constexpr uint32_t kLocalsPerInstruction = 8;

constexpr uint32_t kBytesBetweenSafePoints = 64 << 10;
constexpr int32_t kInstructionsBetweenSafePoints = 1'000;

}  // namespace tercet::wasm::costs
