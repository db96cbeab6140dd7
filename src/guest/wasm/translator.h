// Turns one validated function into steps, in a single pass: it counts each instruction, and hands
// it to the translator of its kind.
#pragma once

#include <wabt/ir.h>

#include <span>

#include "common/base/result.h"
#include "guest/wasm/block_stack.h"
#include "guest/wasm/control_translator.h"
#include "guest/wasm/data_translator.h"
#include "guest/wasm/definition.h"
#include "guest/wasm/operand_stack.h"

namespace tercet::wasm {

Value value_of(const wabt::Const& constant);

class Translator {
 public:
  // `definition` is complete but for its code. `signature_of_type` maps the file's type indices.
  Translator(const Definition& definition, std::span<const uint32_t> signature_of_type,
             Assembler& assembler, uint32_t function, const wabt::Func& source);

  Result<> translate();

 private:
  void translate(const wabt::Expr& instruction);
  void translate_bulk(const wabt::Expr& instruction);

  const Definition& definition_;
  std::span<const uint32_t> signature_of_type_;
  Assembler& assembler_;
  uint32_t function_;
  const wabt::Func& source_;
  OperandStack stack_;
  BlockStack blocks_;
  DataTranslator data_;
  ControlTranslator control_;
};

}  // namespace tercet::wasm
