// Entering a block settles the stack, so whatever lies below a label is at home on every way to it.
#include "guest/translator/control_translator.h"

#include <map>
#include <utility>

#include "guest/binary/costs.h"
#include "guest/wasm/call_steps.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {

using steps::handler;
using steps::Reach;

namespace {

bool is_else(const Instruction* instruction) { return instruction->opcode == wabt::Opcode::Else; }

// Whether an arm that ends here is followed by another, with something in it.
bool has_alternative(const Instruction* end) { return is_else(end) && end->index > 1; }

}  // namespace

void ControlTranslator::open_function(const Body& body, size_t results) {
  blocks_.push(
      {&body.instructions.front(), &body.instructions.back(), stack_.height(), 0, results});
}

BlockStack::Block& ControlTranslator::open_block(const Instruction& opening, BlockType type) {
  stack_.settle();
  const Instruction* end = &opening + opening.index;
  blocks_.innermost().next = (is_else(end) ? end + end->index : end) + 1;
  const Slot height = stack_.height() - type.parameters.size();
  return blocks_.push({&opening + 1, end, height, type.parameters.size(), type.results.size()});
}

void ControlTranslator::open_loop(const Instruction& opening, BlockType type) {
  Block& block = open_block(opening, type);
  block.is_loop = true;
  assembler_.begin_stretch();
  bind(block.label);
}

void ControlTranslator::open_if(const Instruction& opening, BlockType type) {
  const Operation condition = data_.pop_condition();
  Block& block = open_block(opening, type);
  jump_unless(condition, has_alternative(block.end) ? block.else_label : block.label);
}

void ControlTranslator::close_block() {
  Block& block = blocks_.innermost();
  const bool is_body = blocks_.size() == 1;
  if (reachable_ && is_body) return_from_function();
  if (reachable_) stack_.settle();
  assembler_.begin_stretch();

  if (has_alternative(block.end)) {
    if (reachable_) jump(block.label);
    block.next = block.end + 1;
    block.end += block.end->index;
    stack_.reset(block.height, block.parameters);
    return bind(block.else_label);
  }

  stack_.reset(block.height, block.results);
  if (!block.label.waiting.empty()) bind(block.label);
  if (reachable_ && is_body) return_from_function();
  blocks_.pop();
  if (!reachable_ && !is_body) skip_rest_of_block();
}

void ControlTranslator::branch(uint32_t depth) {
  if (depth + 1 == blocks_.size()) return return_from_function();
  Block& block = blocks_.enclosing(depth);
  if (block.branch_arity() > 0) stack_.settle();
  jump_with_values(block);
  skip_rest_of_block();
}

void ControlTranslator::branch_if(uint32_t depth) {
  const Operation condition = data_.pop_condition();
  Block& block = blocks_.enclosing(depth);
  const size_t arity = block.branch_arity();
  if (arity > 0) stack_.settle();
  if (arity == 0 || block.height + arity == stack_.height()) return jump_if(condition, block.label);

  Label stay;
  jump_unless(condition, stay);
  jump_with_values(block);
  bind(stay);
}

void ControlTranslator::branch_table(std::span<const uint32_t> depths) {
  Operand choice = stack_.pop_loosely();
  const bool has_values = blocks_.enclosing(depths.back()).branch_arity() > 0;
  if (has_values) stack_.settle();
  stack_.materialize(choice);
  assembler_.add_step(
      {stack_.choose(choice, handler<steps::BranchTable<Source::kSlot, Reach::kNear>>,
                     handler<steps::BranchTable<Source::kLast, Reach::kNear>>),
       0, choice.slot, static_cast<uint32_t>(depths.size() - 1)});

  // Values are moved on a detour, one for each destination.
  std::map<uint32_t, Label> detours;
  for (const uint32_t depth : depths) {
    assembler_.add_edge(has_values ? detours[depth] : blocks_.enclosing(depth).label);
  }
  for (auto& [depth, detour] : detours) {
    bind(detour);
    jump_with_values(blocks_.enclosing(depth));
  }
  skip_rest_of_block();
}

void ControlTranslator::call(uint32_t function) {
  const Signature& signature = definition_.signature_of(function);
  if (function < definition_.imported_functions) {
    finish_call(signature, {handler<steps::CallHost>, 0, 0, function}, std::nullopt);
  } else {
    finish_call(signature, {handler<steps::CallDirect>}, function);
  }
}

void ControlTranslator::call_indirect(uint32_t table, uint32_t signature) {
  Operand index = stack_.pop();
  stack_.materialize(index);
  finish_call(
      definition_.signatures[signature],
      {handler<steps::CallIndirect>, index.slot, 0, steps::CallIndirect::pack(table, signature)},
      std::nullopt);
}

void ControlTranslator::finish_call(const Signature& signature, Step step,
                                    std::optional<uint32_t> callee) {
  stack_.settle();
  step.left = stack_.height() - signature.parameters.size();
  assembler_.add_step(step);
  stack_.reset(step.left, signature.results.size());
  assembler_.add_call_edge(stack_.height(), callee);
  stack_.set_last(signature.results.size() == 1 ? std::optional(step.left) : std::nullopt);
}

void ControlTranslator::return_from_function() {
  const size_t results = blocks_.body().results;
  if (results == 1) {
    stack_.copy(stack_.pop(), 0);
  } else if (results > 1) {
    stack_.settle();
    move_down(0, results);
  }
  assembler_.add_step({handler<steps::Return>, 0, 0, static_cast<uint32_t>(assembler_.position())});
  skip_rest_of_block();
}

void ControlTranslator::unreachable() {
  assembler_.add_step({handler<steps::Unreachable>});
  skip_rest_of_block();
}

// Every taken branch is a safe point, so only straight code can lack one.
void ControlTranslator::ensure_safe_point() {
  const int32_t unsafe = assembler_.position() - last_safe_position_;
  if (unsafe < costs::kInstructionsBetweenSafePoints || data_.holds_condition()) return;
  last_safe_position_ = assembler_.position();
  stack_.settle();
  Label next;
  jump(next);
  bind(next);
}

void ControlTranslator::jump(Label& label) {
  assembler_.add_step({handler<steps::Jump<Reach::kNear>>});
  assembler_.add_edge(label);
}

void ControlTranslator::jump_if(const Operation& condition, Label& label) {
  data_.add_branch(condition);
  assembler_.add_edge(label);
}

void ControlTranslator::jump_unless(Operation condition, Label& label) {
  condition.opcode = *catalog::negated(condition.opcode);
  jump_if(condition, label);
}

// The values must be settled.
void ControlTranslator::jump_with_values(Block& block) {
  move_down(block.height, block.branch_arity());
  jump(block.label);
}

void ControlTranslator::move_down(Slot target, size_t count) {
  const Slot first = stack_.height() - count;
  if (count == 0 || first == target) return;
  if (count == 1) return stack_.copy(Operand::in(first), target);
  assembler_.add_step({handler<steps::MoveSlots>, target, first, static_cast<uint32_t>(count)});
  stack_.set_last(std::nullopt);
}

void ControlTranslator::bind(Label& label) {
  stack_.bind(label);
  reachable_ = true;
}

void ControlTranslator::skip_rest_of_block() {
  blocks_.innermost().next = blocks_.innermost().end;
  reachable_ = false;
}

}  // namespace tercet::wasm
