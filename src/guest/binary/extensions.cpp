#include "guest/binary/extensions.h"

#include <fmt/core.h>

#include <utility>

#include "guest/binary/opcodes.h"

namespace tercet::wasm {
namespace {

using enum Extension;
using namespace std::string_view_literals;

constexpr uint8_t kGarbageCollectionPrefix = 0xfb;
constexpr uint8_t kSimdPrefix = 0xfd;
constexpr uint8_t kThreadsPrefix = 0xfe;

struct Advice {
  std::string_view name;
  std::string_view remedy;
};

Advice advice_on(Extension extension) {
  switch (extension) {
    case kSimd:
      return {"SIMD", "without -msimd128 (clang) or +simd128 (Rust)"};
    case kThreads:
      return {"threads", "for wasm32-wasi, without -pthread or -matomics"};
    case kExceptions:
      return {"exceptions", "with -fno-exceptions (clang) or panic=abort (Rust)"};
    case kTailCalls:
      return {"tail calls", "without -mtail-call"};
    case kGarbageCollection:
      return {"garbage collection (WasmGC)", "with a compiler that keeps objects in linear memory"};
    case kFunctionReferences:
      return {"typed function references", "for WebAssembly 2.0"};
    case kMemory64:
      return {"64-bit memory (memory64)", "for wasm32-wasi"};
    case kMultipleMemories:
      return {"multiple memories", "with one memory, without -mmultimemory"};
    case kExtendedConstants:
      return {"extended constant expressions", "with -mno-extended-const"};
    case kWideArithmetic:
      return {"wide arithmetic", "without -mwide-arithmetic"};
    case kStackSwitching:
      return {"stack switching", "for WebAssembly 2.0"};
    case kCustomPageSizes:
      return {"custom page sizes", "without --page-size"};
    case kComponentModel:
      return {"the component model", "as a core module, for wasm32-wasip1 and not wasm32-wasip2"};
  }
  return {};
}

bool between(uint32_t code, uint32_t first, uint32_t last) { return code >= first && code <= last; }

}  // namespace

std::optional<Extension> extension_of_type(uint8_t code) {
  if (code == 0x7b) return kSimd;
  if (code == 0x69 || code == 0x74) return kExceptions;
  if (code == 0x63 || code == 0x64) return kFunctionReferences;
  if (code == 0x5d || code == 0x68 || code == 0x75) return kStackSwitching;
  if (between(code, 0x4e, 0x50) || between(code, 0x5e, 0x5f) || between(code, 0x6a, 0x6e) ||
      between(code, 0x71, 0x73)) {
    return kGarbageCollection;
  }
  return std::nullopt;
}

std::string refusal_of(Extension extension) {
  const auto [name, remedy] = advice_on(extension);
  return fmt::format("the module uses {}, which Tercet does not run: build it {}", name, remedy);
}

// By number, because wabt knows only some of these, and lets a few through though they are off.
std::optional<Extension> extension_of(uint8_t prefix, uint32_t code) {
  switch (prefix) {
    case kSimdPrefix:
      return kSimd;
    case kThreadsPrefix:
      return kThreads;
    case kMiscellaneousPrefix:
      return between(code, 0x13, 0x16) ? std::optional(kWideArithmetic) : std::nullopt;
    default:
      break;
  }
  if (between(code, 0x06, 0x0a) || between(code, 0x18, 0x19) || code == 0x1f) return kExceptions;
  if (between(code, 0x12, 0x13)) return kTailCalls;
  if (between(code, 0x14, 0x15) || between(code, 0xd4, 0xd6)) return kFunctionReferences;
  if (code == 0xd3 || code == kGarbageCollectionPrefix) return kGarbageCollection;
  if (between(code, 0xe0, 0xe6)) return kStackSwitching;
  return std::nullopt;
}

std::optional<Extension> extension_of(wabt::Opcode opcode) {
  return extension_of(opcode.GetPrefix(), opcode.GetCode());
}

std::optional<Extension> extension_of_constant(wabt::Opcode opcode) {
  const bool is_arithmetic = between(opcode, wabt::Opcode::I32Add, wabt::Opcode::I32Mul) ||
                             between(opcode, wabt::Opcode::I64Add, wabt::Opcode::I64Mul);
  return is_arithmetic ? kExtendedConstants : extension_of(opcode);
}

// The reader has no callback for what it refuses, so its words are all there is to go by.
std::optional<Extension> extension_behind(std::string_view message, ByteView read) {
  constexpr std::pair<std::string_view, Extension> kPhrases[] = {
      {"be shared", kThreads},
      {"exceptions not allowed", kExceptions},
      {"invalid section code: 13", kExceptions},
      {"memory64 not allowed", kMemory64},
      {"may not be 64-bit", kMemory64},
      {"malformed memory limits flag: 8", kCustomPageSizes},
      {"malformed memory limits flag: 9", kCustomPageSizes},
  };
  for (const auto& [phrase, extension] : kPhrases) {
    if (message.find(phrase) != message.npos) return extension;
  }
  // A component's version is followed by its layer, which is 1.
  if (message.starts_with("bad wasm file version") && read.ends_with("\1\0"sv)) {
    return kComponentModel;
  }
  for (const std::string_view phrase :
       {"expected valid", "type form", "global type", "reference type"}) {
    if (message.find(phrase) != message.npos && !read.empty())
      return extension_of_type(read.back());
  }
  return std::nullopt;
}

}  // namespace tercet::wasm
