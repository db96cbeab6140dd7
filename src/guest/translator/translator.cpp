#include "guest/translator/translator.h"

#include "common/base/check.h"
#include "guest/binary/cycles.h"
#include "guest/binary/limits.h"
#include "guest/wasm/call_steps.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {

using steps::handler;
using wabt::Opcode;

Translator::Translator(const Declarations& declarations, Assembler& assembler, uint32_t function,
                       const Body& body)
    : declarations_(declarations),
      assembler_(assembler),
      function_(function),
      body_(body),
      stack_(assembler, body.locals.size()),
      data_(assembler, stack_, blocks_),
      control_(declarations.definition, assembler, stack_, blocks_, data_) {}

Result<> Translator::translate() {
  const Definition& definition = declarations_.definition;
  const Signature& signature = definition.signature_of(function_);
  assembler_.begin_function(signature.parameters.size(), stack_.height(),
                            definition.function_signatures[function_]);
  control_.open_function(body_, signature.results.size());

  while (blocks_.size() > 0) {
    if (blocks_.peek()) {
      control_.ensure_safe_point();
      translate(blocks_.take());
    } else {
      control_.close_block();
    }
    if (stack_.frame_size() > limits::kFrameSlots) {
      return fail("function {} needs more than the limit of {} locals and operands", function_,
                  limits::kFrameSlots);
    }
    if (assembler_.cells() > limits::kCells) {
      return fail("{}", limits::exceeded(limits::kCells * sizeof(Cell) >> 20,
                                         "MiB of code once it is translated"));
    }
  }
  assembler_.end_function(stack_.frame_size());
  return {};
}

void Translator::translate(const Instruction& instruction) {
  const auto& [opcode, index, value] = instruction;
  if (opcode != Opcode::Block && opcode != Opcode::Loop)
    assembler_.count(1, cycles_of(instruction));

  switch (opcode) {
    case Opcode::Nop:
      return;
    case Opcode::Drop:
      return void(stack_.pop_loosely());
    case Opcode::RefNull:
      return stack_.push(Operand::of(0));
    case Opcode::RefIsNull:
      return data_.compare_with_zero(Opcode::I32Eq);
    case Opcode::Select:
    case Opcode::SelectT:
      return data_.select();

    case Opcode::LocalGet:
      return stack_.push(Operand::in(index));
    case Opcode::LocalSet:
      return data_.set_local(index);
    case Opcode::LocalTee:
      data_.set_local(index);
      return stack_.push(Operand::in(index));
    case Opcode::GlobalGet:
      return data_.get_global(index);
    case Opcode::GlobalSet:
      return data_.set_global(index);

    case Opcode::Block:
      return void(control_.open_block(instruction, *declarations_.block_type(value)));
    case Opcode::Loop:
      return control_.open_loop(instruction, *declarations_.block_type(value));
    case Opcode::If:
      return control_.open_if(instruction, *declarations_.block_type(value));
    case Opcode::Br:
      return control_.branch(index);
    case Opcode::BrIf:
      return control_.branch_if(index);
    case Opcode::BrTable:
      return control_.branch_table(body_.targets_of(instruction));
    case Opcode::Return:
      return control_.return_from_function();
    case Opcode::Call:
      return control_.call(index);
    case Opcode::CallIndirect:
      return control_.call_indirect(value, declarations_.signature_of_type[index]);
    case Opcode::Unreachable:
      return control_.unreachable();

    default:
      return translate_numeric(instruction);
  }
}

void Translator::translate_numeric(const Instruction& instruction) {
  using Family = OpcodeTraits::Family;
  switch (traits_of(instruction.opcode).family) {
    case Family::kConstant:
      return stack_.push(Operand::of(instruction.value));
    case Family::kUnary:
      return data_.unary(instruction.opcode);
    case Family::kBinary:
      return data_.binary(instruction.opcode);
    case Family::kLoad:
      return data_.load(instruction.opcode, instruction.index);
    case Family::kStore:
      return data_.store(instruction.opcode, instruction.index);
    case Family::kNone:
      return translate_bulk(instruction);
  }
}

void Translator::translate_bulk(const Instruction& instruction) {
  using namespace bulk;
  using steps::Bulk;
  const auto& [opcode, index, value] = instruction;

  switch (opcode) {
    case Opcode::MemorySize:
      return data_.bulk(handler<Bulk<memory_size>>, 0, 1);
    case Opcode::MemoryGrow:
      return data_.bulk(handler<Bulk<memory_grow>>, 1, 1);
    case Opcode::MemoryFill:
      return data_.bulk(handler<Bulk<memory_fill>>, 3, 0);
    case Opcode::MemoryCopy:
      return data_.bulk(handler<Bulk<memory_copy>>, 3, 0);
    case Opcode::MemoryInit:
      return data_.bulk(handler<Bulk<memory_init>>, 3, 0, index);
    case Opcode::DataDrop:
      return data_.bulk(handler<Bulk<data_drop>>, 0, 0, index);
    case Opcode::ElemDrop:
      return data_.bulk(handler<Bulk<element_drop>>, 0, 0, index);
    case Opcode::RefFunc:
      return data_.bulk(handler<Bulk<function_reference>>, 0, 1, index);
    case Opcode::TableGet:
      return data_.bulk(handler<Bulk<table_get>>, 1, 1, 0, index);
    case Opcode::TableSet:
      return data_.bulk(handler<Bulk<table_set>>, 2, 0, 0, index);
    case Opcode::TableSize:
      return data_.bulk(handler<Bulk<table_size>>, 0, 1, 0, index);
    case Opcode::TableGrow:
      return data_.bulk(handler<Bulk<table_grow>>, 2, 1, 0, index);
    case Opcode::TableFill:
      return data_.bulk(handler<Bulk<table_fill>>, 3, 0, 0, index);
    case Opcode::TableCopy:
      return data_.bulk(handler<Bulk<table_copy>>, 3, 0, value, index);
    case Opcode::TableInit:
      return data_.bulk(handler<Bulk<table_init>>, 3, 0, index, value);
    default:
      check_failed("validation admits only known instructions", __FILE__, __LINE__);
  }
}

}  // namespace tercet::wasm
