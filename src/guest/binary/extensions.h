// The extensions of WebAssembly that Tercet does not run. A module that uses one is not malformed,
// so its owner is told which it is, and how to build without it.
#pragma once

#include <wabt/opcode.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/base/bytes.h"

namespace tercet::wasm {

enum class Extension {
  kSimd,
  kThreads,
  kExceptions,
  kTailCalls,
  kGarbageCollection,
  kFunctionReferences,
  kMemory64,
  kMultipleMemories,
  kExtendedConstants,
  kWideArithmetic,
  kStackSwitching,
  kCustomPageSizes,
  kComponentModel,
};

std::string refusal_of(Extension extension);

// Empty for an instruction of WebAssembly 2.0 without SIMD, and for one that nobody has defined.
std::optional<Extension> extension_of(uint8_t prefix, uint32_t code);
std::optional<Extension> extension_of(wabt::Opcode opcode);
// The same, where only constants are allowed.
std::optional<Extension> extension_of_constant(wabt::Opcode opcode);

// By the byte that begins a value type, a heap type or a type's definition.
std::optional<Extension> extension_of_type(uint8_t code);

// What made wabt's reader give up with this message, once it had read these bytes.
std::optional<Extension> extension_behind(std::string_view message, ByteView read);

}  // namespace tercet::wasm
