// Translates blocks, branches and calls, and sees that no stretch of code lacks a safe point.
#pragma once

#include <optional>

#include "guest/binary/declarations.h"
#include "guest/translator/block_stack.h"
#include "guest/translator/data_translator.h"
#include "guest/translator/operand_stack.h"

namespace tercet::wasm {

class ControlTranslator {
 public:
  ControlTranslator(const Definition& definition, Assembler& assembler, OperandStack& stack,
                    BlockStack& blocks, DataTranslator& data)
      : definition_(definition),
        assembler_(assembler),
        stack_(stack),
        blocks_(blocks),
        data_(data) {}

  void open_function(const Body& body, size_t results);
  BlockStack::Block& open_block(const Instruction& opening, BlockType type);
  void open_loop(const Instruction& opening, BlockType type);
  void open_if(const Instruction& opening, BlockType type);
  // Once the innermost block has no more instructions. An if may go on with its else.
  void close_block();

  void branch(uint32_t depth);
  void branch_if(uint32_t depth);
  void branch_table(std::span<const uint32_t> depths);  // The last is the default.
  void call(uint32_t function);
  // `signature` is an index of the definition's.
  void call_indirect(uint32_t table, uint32_t signature);
  void return_from_function();
  void unreachable();

  // Comes before each instruction.
  void ensure_safe_point();

 private:
  using Block = BlockStack::Block;
  using Operation = DataTranslator::Operation;

  void finish_call(const Signature& signature, Step step, std::optional<uint32_t> callee);
  void jump(Label& label);
  void jump_if(const Operation& condition, Label& label);
  void jump_unless(Operation condition, Label& label);
  void jump_with_values(Block& block);
  void move_down(Slot target, size_t count);
  void bind(Label& label);
  void skip_rest_of_block();

  const Definition& definition_;
  Assembler& assembler_;
  OperandStack& stack_;
  BlockStack& blocks_;
  DataTranslator& data_;
  bool reachable_ = true;
  int32_t last_safe_position_ = 0;
};

}  // namespace tercet::wasm
