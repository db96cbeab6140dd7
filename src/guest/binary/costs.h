// What is counted beyond one for each instruction, and how far apart safe points may lie.
// Changing any of these changes guests' clocks. See docs/instruction-clock.md.
#pragma once

#include <cstdint>

namespace tercet::wasm::costs {

// What the clock allows an instruction: 1.2 ns at the default speed, on a core of 3.2 GHz. Most
// take less, and what they leave pays for the slow ones near them. See Assembler::count().
constexpr int32_t kCyclesPerInstruction = 4;

constexpr uint32_t kBytesPerInstruction = 8;
constexpr uint32_t kTableEntriesPerInstruction = 2;
constexpr uint32_t kInstructionsPerElement = 1;  // That table.init evaluates.
constexpr uint32_t kLocalsPerInstruction = 8;
constexpr uint32_t kMovedValuesPerInstruction = 4;  // That a branch or a return has to move.

// More, for arithmetic on or to a subnormal float, which some processors do in microcode.
constexpr uint32_t kSubnormal = 48;

// An access that misses the first level of the CacheModel, in instructions.
constexpr uint32_t kSecondLevelHit = 8;
constexpr uint32_t kMiss = 192;
constexpr uint32_t kNeighbouringMiss = 48;  // Next to a recent miss,
constexpr uint32_t kPrefetchedMiss = 8;     // and after this many such in a row.
constexpr uint32_t kLinesToLearnAStream = 16;
constexpr uint32_t kPageWalk = 24;      // More, if the model does not hold its page.
constexpr uint32_t kFirstTouch = 2000;  // More, for the kernel's work on a page's first use.

// So much of a module's translated code is taken to stay in the cache, and goes unchecked.
constexpr uint32_t kCachedCodeBytes = 512 << 10;
// Code is read in order, so this much of it counts as one line.
constexpr uint32_t kCodeLineSize = 256;

constexpr uint32_t kBytesBetweenSafePoints = 8 << 10;
constexpr int32_t kInstructionsBetweenSafePoints = 1'000;

}  // namespace tercet::wasm::costs
