// Turns one validated function into steps, in a single pass that looks a little ahead.
// Instructions on data are in translate_data.cpp, and those of control in translate_control.cpp.
#pragma once

#include <wabt/ir.h>

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "wasm/catalog.h"
#include "wasm/definition.h"
#include "wasm/operand_stack.h"

namespace tercet::wasm {

Value value_of(const wabt::Const& constant);

class Translator {
 public:
  // `definition` is complete but for its code. `signature_of_type` maps the file's type indices.
  Translator(const Definition& definition, std::span<const uint32_t> signature_of_type,
             Assembler& assembler, uint32_t function, const wabt::Func& source);

  Result<> translate();

 private:
  using Cursor = wabt::ExprList::const_iterator;

  // A block, a loop, an if, or the function's body.
  struct Block {
    Cursor next;
    Cursor end;
    Slot height;  // Below its parameters.
    size_t parameters;
    size_t results;
    bool is_loop = false;
    const wabt::ExprList* alternative = nullptr;  // An if's else, until it is begun.
    Label label;
    Label else_label;

    size_t branch_arity() const { return is_loop ? parameters : results; }
  };

  // An instruction of two operands that have been popped.
  struct Operation {
    wabt::Opcode opcode;
    Operand left;
    Operand right;
  };

  void translate(const wabt::Expr& instruction);
  void translate_bulk(const wabt::Expr& instruction);
  // The instruction that many after the current one, if it is in the same block.
  const wabt::Expr* peek(size_t ahead = 0) const;

  void unary(wabt::Opcode opcode);
  void binary(wabt::Opcode opcode);
  void compare_with_zero(wabt::Opcode equality);
  void select();
  void set_local(Slot local);
  void set_global(uint32_t global);
  void load(wabt::Opcode opcode, uint32_t offset);
  void store(wabt::Opcode opcode, uint32_t offset);
  void bulk(Handler handler, size_t operands, size_t results, uint32_t item = 0, Slot table = 0);
  Slot choose_target();
  void produce(const Step& step);
  void push_result(Slot target);
  void add_operation(Operation operation, catalog::TwoOperands (*forms)(wabt::Opcode),
                     Slot target = 0);
  void normalize(Operation& operation);
  Handler choose(const Operand& operand, Handler from_slot, Handler from_last) const;

  Block& open_block(const wabt::ExprList& body, size_t parameters, size_t results);
  void open_loop(const wabt::Block& loop);
  void open_if(const wabt::IfExpr& instruction);
  void close_block();
  void branch(uint32_t depth);
  void branch_if(uint32_t depth);
  void branch_table(const wabt::BrTableExpr& instruction);
  void call(uint32_t function);
  void call_indirect(const wabt::CallIndirectExpr& instruction);
  void finish_call(const Signature& signature, Step step, std::optional<uint32_t> callee);
  void return_from_function();
  void ensure_safe_point();

  Operation pop_condition();
  void jump(Label& label);
  void jump_if(const Operation& condition, Label& label);
  void jump_unless(Operation condition, Label& label);
  void jump_with_values(Block& block);
  void move_down(Slot target, size_t count);
  void bind(Label& label);
  void skip_rest_of_block();
  Block& enclosing(uint32_t depth) { return blocks_[blocks_.size() - 1 - depth]; }

  const Definition& definition_;
  std::span<const uint32_t> signature_of_type_;
  Assembler& assembler_;
  uint32_t function_;
  const wabt::Func& source_;
  OperandStack stack_;
  std::vector<Block> blocks_;
  bool reachable_ = true;
  int32_t last_safe_position_ = 0;
  // A comparison that is held back to become part of the branch that follows it.
  std::optional<Operation> condition_;
};

}  // namespace tercet::wasm
