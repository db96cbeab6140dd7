#include "guest/translator/operand_stack.h"

#include <algorithm>
#include <span>

#include "guest/translator/catalog.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {
namespace {

// Keeps detach_from() short, so that no module makes translation quadratic.
constexpr size_t kMaxUnsettled = 32;

}  // namespace

void OperandStack::push(Operand operand) {
  operand.home = height();
  operands_.push_back(operand);
  frame_size_ = std::max(frame_size_, locals_ + operands_.size());
  if (operands_.size() - settled_ > kMaxUnsettled) send_home(operands_[settled_++]);
}

Operand OperandStack::pop() {
  Operand operand = pop_loosely();
  if (operand.needs_wrap) send_home(operand);
  return operand;
}

Operand OperandStack::pop_loosely() {
  const Operand operand = operands_.back();
  operands_.pop_back();
  settled_ = std::min(settled_, operands_.size());
  return operand;
}

void OperandStack::reset(Slot height, size_t count) {
  while (this->height() > height) pop_loosely();
  for (size_t i = 0; i < count; ++i) push(Operand::in(this->height()));
}

void OperandStack::settle() {
  for (; settled_ < operands_.size(); ++settled_) send_home(operands_[settled_]);
}

void OperandStack::detach_from(Slot local) {
  for (Operand& operand : std::span(operands_).subspan(settled_)) {
    if (operand.is_in(local)) send_home(operand);
  }
}

void OperandStack::materialize(Operand& operand) {
  if (operand.constant) send_home(operand);
}

void OperandStack::copy(const Operand& operand, Slot target) {
  using namespace steps;
  using enum Source;
  if (operand.needs_wrap) {
    const catalog::OneOperand wrap = *catalog::unary(wabt::Opcode::I32WrapI64);
    assembler_.add_step({wrap[source_of(operand)], target, operand.slot});
  } else if (source_of(operand) == kSlot) {
    assembler_.add_step({handler<Copy<kSlot>>, target, 0, operand.slot});
  } else if (source_of(operand) == kLast) {
    assembler_.add_step({handler<Copy<kLast>>, target});
  } else if (const uint32_t narrow = *operand.constant; narrow == *operand.constant) {
    assembler_.add_step({handler<Copy<kImmediate>>, target, 0, narrow});
  } else {
    assembler_.add_step({handler<WideConstant>, target});
    assembler_.add_constant(*operand.constant);
  }
  last_ = target;
}

void OperandStack::bind(Label& label) {
  assembler_.bind(label, height());
  last_ = std::nullopt;
}

Source OperandStack::source_of(const Operand& operand) const {
  if (operand.constant) return Source::kImmediate;
  return last_ == operand.slot ? Source::kLast : Source::kSlot;
}

void OperandStack::send_home(Operand& operand) {
  if (operand.is_at_home()) return;
  copy(operand, operand.home);
  operand = {.slot = operand.home, .home = operand.home};
}

}  // namespace tercet::wasm
