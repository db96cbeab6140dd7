// Translates the instructions that compute, load and store. It looks a little ahead, to put a
// result straight into a local, or to make a comparison part of the branch that follows it.
#pragma once

#include <optional>

#include "guest/translator/block_stack.h"
#include "guest/translator/catalog.h"
#include "guest/translator/operand_stack.h"

namespace tercet::wasm {

class DataTranslator {
 public:
  // An instruction of two operands that have been popped.
  struct Operation {
    wabt::Opcode opcode;
    Operand left;
    Operand right;
  };

  DataTranslator(Assembler& assembler, OperandStack& stack, const BlockStack& blocks)
      : assembler_(assembler), stack_(stack), blocks_(blocks) {}

  void unary(wabt::Opcode opcode);
  void binary(wabt::Opcode opcode);
  void compare_with_zero(wabt::Opcode equality);
  void select();
  void set_local(Slot local);
  void get_global(uint32_t global);
  void set_global(uint32_t global);
  void load(wabt::Opcode opcode, uint32_t offset);
  void store(wabt::Opcode opcode, uint32_t offset);
  void bulk(Handler handler, size_t operands, size_t results, uint32_t item = 0, Slot table = 0);

  // Whether a comparison is held back for a branch. Its operands are then off the stack.
  bool holds_condition() const { return condition_.has_value(); }
  // That comparison, or else a test of the top operand.
  Operation pop_condition();
  // A step that branches if `condition` holds. Its edge must follow.
  void add_branch(const Operation& condition) { add_operation(condition, catalog::branch); }

 private:
  void wrap_lazily();
  Slot choose_target();
  void produce(const Step& step);
  void push_result(Slot target);
  void add_operation(Operation operation, catalog::TwoOperands (*forms)(wabt::Opcode),
                     Slot target = 0);
  void normalize(Operation& operation);

  Assembler& assembler_;
  OperandStack& stack_;
  const BlockStack& blocks_;
  std::optional<Operation> condition_;
};

}  // namespace tercet::wasm
