// Turns one validated function into steps, in a single pass: it counts each instruction, and hands
// it to the translator of its kind.
#pragma once

#include "common/base/result.h"
#include "guest/binary/declarations.h"
#include "guest/translator/block_stack.h"
#include "guest/translator/control_translator.h"
#include "guest/translator/data_translator.h"
#include "guest/translator/operand_stack.h"

namespace tercet::wasm {

class Translator {
 public:
  Translator(const Declarations& declarations, Assembler& assembler, uint32_t function,
             const Body& body);

  Result<> translate();

 private:
  void translate(const Instruction& instruction);
  void translate_numeric(const Instruction& instruction);
  void translate_bulk(const Instruction& instruction);

  const Declarations& declarations_;
  Assembler& assembler_;
  uint32_t function_;
  const Body& body_;
  OperandStack stack_;
  BlockStack blocks_;
  DataTranslator data_;
  ControlTranslator control_;
};

}  // namespace tercet::wasm
