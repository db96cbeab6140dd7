// What a module may ask for. These are constants, never the host's own limits, so that a guest
// meets them at the same instruction on every machine.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet::wasm::limits {

// Checked at load.
constexpr size_t kModuleBytes = 32 << 20;
constexpr size_t kCodeSize = 4'000'000;    // About one for each instruction: see screening.cpp.
constexpr size_t kDeclarations = 100'000;  // Each of types, functions, globals, segments and so on.
constexpr size_t kTables = 32;
constexpr size_t kParameters = 256;
constexpr size_t kResults = 64;
constexpr size_t kLocals = 50'000;
constexpr size_t kFrameSlots = 65'000;  // One function's parameters, locals and operands.
constexpr size_t kNesting = 5'000;

// Met while running.
constexpr size_t kTableEntries = 1 << 17;  // Of all tables together.
constexpr size_t kStackSlots = 1 << 18;
constexpr size_t kCallDepth = 1 << 14;
constexpr size_t kTracedCalls = 24;

}  // namespace tercet::wasm::limits
