#include "guest/translator/data_translator.h"

#include <limits>
#include <utility>

#include "guest/binary/opcodes.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {
namespace {

using enum Source;
using steps::handler;
using wabt::Opcode;

bool is(const Instruction* instruction, Opcode::Enum opcode) {
  return instruction && instruction->opcode == opcode;
}

bool tests_condition(const Instruction* next) {
  return is(next, Opcode::BrIf) || is(next, Opcode::If);
}
bool negates_condition(const Instruction* next) { return is(next, Opcode::I32Eqz); }

std::optional<Slot> local_set_by(const Instruction* next) {
  if (is(next, Opcode::LocalSet) || is(next, Opcode::LocalTee)) return next->index;
  return std::nullopt;
}

bool is_wide(ValueType type) { return type == ValueType::kI64 || type == ValueType::kF64; }

// Folds a constant address into the offset. False if the sum is too large for that.
bool fold_address(Operand& address, uint32_t& offset) {
  if (!address.constant || *address.constant + offset > std::numeric_limits<uint32_t>::max()) {
    return false;
  }
  offset += *address.constant;
  address = Operand::of(0);
  return true;
}

}  // namespace

void DataTranslator::unary(Opcode opcode) {
  if (opcode == Opcode::I32Eqz) return compare_with_zero(Opcode::I32Eq);
  if (opcode == Opcode::I64Eqz) return compare_with_zero(Opcode::I64Eq);
  const std::optional<catalog::OneOperand> forms = catalog::unary(opcode);
  if (!forms) return stack_.push(stack_.pop());
  if (opcode == Opcode::I32WrapI64 && !local_set_by(blocks_.peek())) return wrap_lazily();

  Operand operand = stack_.pop_loosely();
  const Slot target = choose_target();
  stack_.materialize(operand);
  produce({(*forms)[stack_.source_of(operand)], target, operand.slot});
}

// Go's pointers have 64 bits, and it wraps one for nearly every access.
void DataTranslator::wrap_lazily() {
  Operand operand = stack_.pop();
  if (operand.constant) return stack_.push(Operand::of(static_cast<uint32_t>(*operand.constant)));
  operand.needs_wrap = true;
  stack_.push(operand);
}

void DataTranslator::binary(Opcode opcode) {
  Operand right = stack_.pop_loosely();
  if (opcode == Opcode::I64Add && right.constant && is(blocks_.peek(), Opcode::I32WrapI64)) {
    opcode = Opcode::I32Add;  // An address, in Go. Its constant then needs no cell of its own.
    right.constant = static_cast<uint32_t>(*right.constant);
  }
  const Operation operation{opcode, stack_.pop_loosely(), right};
  const bool feeds_branch = tests_condition(blocks_.peek()) ||
                            (negates_condition(blocks_.peek()) && tests_condition(blocks_.peek(1)));
  if (feeds_branch && catalog::negated(opcode)) {
    condition_ = operation;
    return;
  }
  const Slot target = choose_target();
  add_operation(operation, catalog::binary, target);
  push_result(target);
}

void DataTranslator::compare_with_zero(Opcode equality) {
  if (condition_) {
    condition_->opcode = *catalog::negated(condition_->opcode);
    return;
  }
  stack_.push(Operand::of(0));
  binary(equality);
}

void DataTranslator::select() {
  Operand condition = stack_.pop_loosely();
  Operand otherwise = stack_.pop();
  Operand chosen = stack_.pop();
  const Slot target = choose_target();
  for (Operand* operand : {&chosen, &otherwise, &condition}) stack_.materialize(*operand);
  produce({stack_.choose(condition, handler<steps::Select<kSlot>>, handler<steps::Select<kLast>>),
           target, condition.slot, uint32_t{otherwise.slot} << 16 | chosen.slot});
}

void DataTranslator::set_local(Slot local) {
  const Operand value = stack_.pop_loosely();
  if (value.is_in(local) && !value.needs_wrap) return;
  stack_.detach_from(local);
  stack_.copy(value, local);
}

void DataTranslator::get_global(uint32_t global) {
  produce({handler<steps::GetGlobal>, choose_target(), 0, global});
}

void DataTranslator::set_global(uint32_t global) {
  Operand value = stack_.pop();
  stack_.materialize(value);
  assembler_.add_step(
      {stack_.choose(value, handler<steps::SetGlobal<kSlot>>, handler<steps::SetGlobal<kLast>>), 0,
       value.slot, global});
}

void DataTranslator::load(Opcode opcode, uint32_t offset) {
  Operand address = stack_.pop_loosely();
  const Slot target = choose_target();
  if (!fold_address(address, offset)) stack_.materialize(address);
  produce({catalog::load(opcode)[stack_.source_of(address)], target, address.slot, offset});
}

void DataTranslator::store(Opcode opcode, uint32_t offset) {
  Operand value = stack_.pop_loosely();
  Operand address = stack_.pop_loosely();
  if (!fold_address(address, offset)) stack_.materialize(address);
  if (value.constant > std::numeric_limits<Slot>::max()) stack_.materialize(value);
  assembler_.add_step({catalog::store(opcode)[stack_.source_of(address)][stack_.source_of(value)],
                       static_cast<Slot>(value.constant.value_or(value.slot)), address.slot,
                       offset});
}

void DataTranslator::bulk(Handler handler, size_t operands, size_t results, uint32_t item,
                          Slot table) {
  stack_.settle();
  const Slot first = stack_.height() - operands;
  Label again;
  stack_.bind(again);
  assembler_.add_step({handler, table, first, item});
  assembler_.add_edge(again);
  stack_.reset(first, results);
}

DataTranslator::Operation DataTranslator::pop_condition() {
  if (condition_) return *std::exchange(condition_, std::nullopt);
  return {Opcode::I32Ne, stack_.pop_loosely(), Operand::of(0)};
}

// A result goes straight to the local that the next instruction would put it in. This may add
// steps, so it comes after the operands are popped and before their sources are read.
Slot DataTranslator::choose_target() {
  const bool is_widened = is(blocks_.peek(), Opcode::I64ExtendI32U);  // Which changes no bit.
  const std::optional<Slot> local = local_set_by(blocks_.peek(is_widened ? 1 : 0));
  if (!local) return stack_.height();
  stack_.detach_from(*local);
  return *local;
}

void DataTranslator::produce(const Step& step) {
  assembler_.add_step(step);
  push_result(step.target);
}

void DataTranslator::push_result(Slot target) {
  stack_.set_last(target);
  stack_.push(Operand::in(target));
}

void DataTranslator::add_operation(Operation operation, catalog::TwoOperands (*forms)(Opcode),
                                   Slot target) {
  normalize(operation);
  const auto& [opcode, left, right] = operation;
  const Source left_source = stack_.source_of(left);
  Source right_source = stack_.source_of(right);
  if (left_source == kLast && right_source == kLast) right_source = kSlot;
  assembler_.add_step({forms(opcode)[left_source][right_source], target, left.slot,
                       static_cast<uint32_t>(right.constant.value_or(right.slot))});
  if (right.constant && is_wide(traits_of(opcode).right)) assembler_.add_constant(*right.constant);
}

// The fewer forms are in use, the fewer fused handlers it takes to cover them.
void DataTranslator::normalize(Operation& operation) {
  auto& [opcode, left, right] = operation;
  const std::optional<Opcode> mirror = catalog::mirrored(opcode);
  if (mirror && !right.constant && (left.constant || stack_.source_of(right) == kLast)) {
    operation = {*mirror, right, left};
  }
  stack_.materialize(left);
  if (right.constant && (opcode == Opcode::I32Sub || opcode == Opcode::I64Sub)) {
    opcode = opcode == Opcode::I32Sub ? Opcode::I32Add : Opcode::I64Add;
    right.constant = -*right.constant;
  }
}

}  // namespace tercet::wasm
