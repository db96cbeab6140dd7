#include "guest/wasm/translator.h"

#include <wabt/cast.h>

#include "common/base/check.h"
#include "guest/wasm/call_steps.h"
#include "guest/wasm/cycles.h"
#include "guest/wasm/limits.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {
namespace {

using steps::Bulk;
using steps::handler;

template <class T>
const T& as(const wabt::Expr& instruction) {
  return *wabt::cast<T>(&instruction);
}

// The index that an instruction of this type names.
template <class T>
uint32_t index(const wabt::Expr& instruction) {
  return as<T>(instruction).var.index();
}

}  // namespace

Value value_of(const wabt::Const& constant) {
  const bool is_wide = constant.type() == wabt::Type::I64 || constant.type() == wabt::Type::F64;
  return is_wide ? constant.u64() : constant.u32();
}

Translator::Translator(const Definition& definition, std::span<const uint32_t> signature_of_type,
                       Assembler& assembler, uint32_t function, const wabt::Func& source)
    : definition_(definition),
      signature_of_type_(signature_of_type),
      assembler_(assembler),
      function_(function),
      source_(source),
      stack_(assembler, source.GetNumParamsAndLocals()),
      data_(assembler, stack_, blocks_),
      control_(definition, assembler, stack_, blocks_, data_) {}

Result<> Translator::translate() {
  const Slot parameters = source_.GetNumParams();
  assembler_.begin_function(parameters, stack_.height(),
                            definition_.function_signatures[function_]);
  control_.open_block(source_.exprs, 0, source_.GetNumResults());

  // An import gets a body that calls it, so that it can be exported and put in tables.
  if (function_ < definition_.imported_functions) {
    for (Slot slot = 0; slot < parameters; ++slot) stack_.push(Operand::in(slot));
    assembler_.count(parameters + 1, 0);
    control_.call(function_);
  }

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
  }
  assembler_.end_function(stack_.frame_size());
  return {};
}

void Translator::translate(const wabt::Expr& it) {
  using Kind = wabt::ExprType;
  if (it.type() != Kind::Block && it.type() != Kind::Loop) assembler_.count(1, cycles_of(it));

  switch (it.type()) {
    case Kind::Nop:
      return;
    case Kind::Drop:
      return void(stack_.pop());
    case Kind::Const:
      return stack_.push(Operand::of(value_of(as<wabt::ConstExpr>(it).const_)));
    case Kind::RefNull:
      return stack_.push(Operand::of(0));
    case Kind::RefIsNull:
      return data_.compare_with_zero(wabt::Opcode::I32Eq);
    case Kind::Unary:
      return data_.unary(as<wabt::UnaryExpr>(it).opcode);
    case Kind::Convert:
      return data_.unary(as<wabt::ConvertExpr>(it).opcode);
    case Kind::Binary:
      return data_.binary(as<wabt::BinaryExpr>(it).opcode);
    case Kind::Compare:
      return data_.binary(as<wabt::CompareExpr>(it).opcode);
    case Kind::Select:
      return data_.select();
    case Kind::Load:
      return data_.load(as<wabt::LoadExpr>(it).opcode, as<wabt::LoadExpr>(it).offset);
    case Kind::Store:
      return data_.store(as<wabt::StoreExpr>(it).opcode, as<wabt::StoreExpr>(it).offset);

    case Kind::LocalGet:
      return stack_.push(Operand::in(index<wabt::LocalGetExpr>(it)));
    case Kind::LocalSet:
      return data_.set_local(index<wabt::LocalSetExpr>(it));
    case Kind::LocalTee:
      data_.set_local(index<wabt::LocalTeeExpr>(it));
      return stack_.push(Operand::in(index<wabt::LocalTeeExpr>(it)));
    case Kind::GlobalGet:
      return data_.get_global(index<wabt::GlobalGetExpr>(it));
    case Kind::GlobalSet:
      return data_.set_global(index<wabt::GlobalSetExpr>(it));

    case Kind::Block: {
      const wabt::Block& block = as<wabt::BlockExpr>(it).block;
      return void(
          control_.open_block(block.exprs, block.decl.GetNumParams(), block.decl.GetNumResults()));
    }
    case Kind::Loop:
      return control_.open_loop(as<wabt::LoopExpr>(it).block);
    case Kind::If:
      return control_.open_if(as<wabt::IfExpr>(it));
    case Kind::Br:
      return control_.branch(index<wabt::BrExpr>(it));
    case Kind::BrIf:
      return control_.branch_if(index<wabt::BrIfExpr>(it));
    case Kind::BrTable:
      return control_.branch_table(as<wabt::BrTableExpr>(it));
    case Kind::Return:
      return control_.return_from_function();
    case Kind::Call:
      return control_.call(index<wabt::CallExpr>(it));
    case Kind::CallIndirect: {
      const auto& indirect = as<wabt::CallIndirectExpr>(it);
      return control_.call_indirect(indirect.table.index(),
                                    signature_of_type_[indirect.decl.type_var.index()]);
    }
    case Kind::Unreachable:
      return control_.unreachable();

    default:
      return translate_bulk(it);
  }
}

void Translator::translate_bulk(const wabt::Expr& it) {
  using Kind = wabt::ExprType;
  using namespace bulk;

  switch (it.type()) {
    case Kind::MemorySize:
      return data_.bulk(handler<Bulk<memory_size>>, 0, 1);
    case Kind::MemoryGrow:
      return data_.bulk(handler<Bulk<memory_grow>>, 1, 1);
    case Kind::MemoryFill:
      return data_.bulk(handler<Bulk<memory_fill>>, 3, 0);
    case Kind::MemoryCopy:
      return data_.bulk(handler<Bulk<memory_copy>>, 3, 0);
    case Kind::MemoryInit:
      return data_.bulk(handler<Bulk<memory_init>>, 3, 0, index<wabt::MemoryInitExpr>(it));
    case Kind::DataDrop:
      return data_.bulk(handler<Bulk<data_drop>>, 0, 0, index<wabt::DataDropExpr>(it));
    case Kind::ElemDrop:
      return data_.bulk(handler<Bulk<element_drop>>, 0, 0, index<wabt::ElemDropExpr>(it));
    case Kind::RefFunc:
      return data_.bulk(handler<Bulk<function_reference>>, 0, 1, index<wabt::RefFuncExpr>(it));
    case Kind::TableGet:
      return data_.bulk(handler<Bulk<table_get>>, 1, 1, 0, index<wabt::TableGetExpr>(it));
    case Kind::TableSet:
      return data_.bulk(handler<Bulk<table_set>>, 2, 0, 0, index<wabt::TableSetExpr>(it));
    case Kind::TableSize:
      return data_.bulk(handler<Bulk<table_size>>, 0, 1, 0, index<wabt::TableSizeExpr>(it));
    case Kind::TableGrow:
      return data_.bulk(handler<Bulk<table_grow>>, 2, 1, 0, index<wabt::TableGrowExpr>(it));
    case Kind::TableFill:
      return data_.bulk(handler<Bulk<table_fill>>, 3, 0, 0, index<wabt::TableFillExpr>(it));
    case Kind::TableCopy: {
      const auto& copy = as<wabt::TableCopyExpr>(it);
      return data_.bulk(handler<Bulk<table_copy>>, 3, 0, copy.src_table.index(),
                        copy.dst_table.index());
    }
    case Kind::TableInit: {
      const auto& init = as<wabt::TableInitExpr>(it);
      return data_.bulk(handler<Bulk<table_init>>, 3, 0, init.segment_index.index(),
                        init.table_index.index());
    }
    default:
      check_failed("validation admits only known instructions", __FILE__, __LINE__);
  }
}

}  // namespace tercet::wasm
