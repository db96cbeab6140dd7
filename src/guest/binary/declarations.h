// What a function's code may refer to, beyond what a Definition keeps. Needed only while loading.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "guest/binary/body.h"
#include "guest/binary/definition.h"

namespace tercet::wasm {

struct BlockType {
  std::span<const ValueType> parameters;
  std::span<const ValueType> results;
};

inline BlockType block_type_of(const Signature& signature) {
  return {signature.parameters, signature.results};
}

struct Declarations {
  // Empty if the module has no such type.
  std::optional<BlockType> block_type(uint64_t code) const {
    using enum ValueType;
    static constexpr ValueType kTypes[] = {kI32, kI64, kF32, kF64, kFuncRef, kExternRef};
    if (code == kBlockWithoutResult) return BlockType{};
    if (code >= kBlockWithResult) return BlockType{{}, {&kTypes[code - kBlockWithResult], 1}};
    if (code >= signature_of_type.size()) return std::nullopt;
    return block_type_of(definition.signatures[signature_of_type[code]]);
  }

  const Definition& definition;             // Complete but for its code.
  std::vector<uint32_t> signature_of_type;  // By the file's type indices.
  std::vector<ValueType> element_types;     // Of each element segment.
  std::vector<bool> is_referenced;    // Of each function: outside all code, as ref.func needs.
  bool counts_data_segments = false;  // Else no code may name one.
};

}  // namespace tercet::wasm
