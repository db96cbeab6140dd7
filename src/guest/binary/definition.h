// All that a Module holds. In every index space, imports come first.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "guest/binary/code.h"
#include "guest/binary/function_names.h"
#include "guest/binary/types.h"

namespace tercet::wasm {

class NativeCode;

struct ConstantExpression {
  enum class Kind : uint8_t { kValue, kGlobal, kFunction };

  Kind kind = Kind::kValue;
  Value operand = 0;
};

struct Global {
  GlobalType type;
  std::optional<ConstantExpression> initial;  // Empty if imported.
};

struct ElementSegment {
  bool is_passive = false;
  uint32_t table = 0;
  std::optional<ConstantExpression> offset;  // Only if active.
  std::vector<ConstantExpression> elements;
};

struct DataSegment {
  std::optional<ConstantExpression> offset;  // Only if active.
  Bytes bytes;
};

struct Definition {
  std::vector<Signature> signatures;  // All different, so that they compare by index.
  std::vector<uint32_t> function_signatures;
  uint32_t imported_functions = 0;
  std::vector<TableType> tables;
  std::optional<Extent> memory;
  std::vector<Global> globals;
  std::vector<Import> imports;
  std::vector<Export> exports;
  std::vector<ElementSegment> element_segments;
  std::vector<DataSegment> data_segments;
  std::optional<uint32_t> start_function;
  Code code;
  FunctionNames names;
  // See Module::set_native_code(). Other threads read only the second, and atomically.
  mutable std::shared_ptr<const NativeCode> owned_native_code;
  mutable const NativeCode* native_code = nullptr;

  const Signature& signature_of(uint32_t function) const {
    return signatures[function_signatures.at(function)];
  }
};

}  // namespace tercet::wasm
