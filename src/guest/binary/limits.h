// What a module may ask for. These are constants, never the host's own limits, so that a guest
// meets them at the same instruction on every machine.
#pragma once

#include <fmt/core.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/spec/spec.h"

namespace tercet::wasm::limits {

// Checked at load.
constexpr size_t kModuleBytes = kMaxModuleSize;
constexpr size_t kFunctionBytes = 8 << 20;  // Browsers allow 7,654,321.
constexpr size_t kFunctions = 500'000;
constexpr size_t kDeclarations = 100'000;  // Each of types, globals, segments and so on.
constexpr size_t kElements = 1'000'000;    // Of all segments, with the initial values of globals.
constexpr size_t kTables = 32;
constexpr size_t kParameters = 256;
constexpr size_t kResults = 64;
constexpr size_t kSignatureValues = 10'000'000;  // The parameters and results of all functions.
constexpr size_t kLocals = 50'000;
constexpr size_t kFrameSlots = 65'000;  // One function's parameters, locals and operands.
constexpr size_t kNesting = 100'000;
// Two bytes can stand for a call with 256 values. These bound the time and memory that loading
// takes, far above what a compiler's output needs at the largest size.
constexpr size_t kListedValues = 200'000'000;
constexpr size_t kCells = 32 << 20;

// Met while running.
constexpr size_t kTableEntries = 1 << 17;  // Of all tables together.
// Go's encoding/json takes data of 10,000 levels, and needs about 8 calls and 40 slots for each.
constexpr size_t kStackSlots = 1 << 20;
constexpr size_t kCallDepth = 1 << 18;  // As machine code, they take half of a thread's stack.
constexpr size_t kFormat5StackSlots = 1 << 18;
constexpr size_t kFormat5CallDepth = 1 << 14;
constexpr size_t kTracedCalls = 24;

inline std::string exceeded(size_t limit, std::string_view what) {
  return fmt::format("the module has more than the limit of {} {}", limit, what);
}

}  // namespace tercet::wasm::limits
