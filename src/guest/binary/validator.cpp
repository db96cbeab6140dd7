#include "guest/binary/validator.h"

#include <algorithm>
#include <bit>

#include "guest/binary/limits.h"
#include "guest/binary/opcodes.h"

namespace tercet::wasm {
namespace {

using enum ValueType;
using wabt::Opcode;

// Of what unreachable code takes from an empty stack. It matches every type.
constexpr auto kAny = static_cast<ValueType>(UINT8_MAX);
constexpr const char* kMismatch = "type mismatch";

bool is_reference(ValueType type) { return type == kFuncRef || type == kExternRef; }
bool match(ValueType one, ValueType other) { return one == other || one == kAny || other == kAny; }

}  // namespace

Result<> Validator::validate(uint32_t function, const Body& body) {
  operands_.clear();
  blocks_ = {{Opcode::Block, {{}, definition_.signature_of(function).results}, 0}};
  for (const Instruction& instruction : body.instructions) {
    check(instruction, body);
    if (fault_) {
      return fail("the module is invalid: {} at {}, instruction {} of function {}", fault_,
                  Opcode(instruction.opcode).GetName(), &instruction - body.instructions.data(),
                  function);
    }
    if (listed_values_ > limits::kListedValues) {
      return fail("{}", limits::exceeded(limits::kListedValues,
                                         "values that its calls, blocks and branches carry"));
    }
  }
  return {};
}

void Validator::check(const Instruction& instruction, const Body& body) {
  const auto& [opcode, index, value] = instruction;
  switch (opcode) {
    case Opcode::Nop:
      return;
    case Opcode::Drop:
      return void(pop());
    case Opcode::Select:
      return check_select();
    case Opcode::SelectT:
      pop({static_cast<ValueType>(value), static_cast<ValueType>(value), kI32});
      return push(static_cast<ValueType>(value));

    case Opcode::LocalGet:
    case Opcode::LocalSet:
    case Opcode::LocalTee: {
      const ValueType type = element(body.locals, index, "unknown local");
      if (opcode != Opcode::LocalGet) pop(type);
      if (opcode != Opcode::LocalSet) push(type);
      return;
    }
    case Opcode::GlobalGet:
    case Opcode::GlobalSet: {
      const GlobalType global = element(definition_.globals, index, "unknown global").type;
      if (opcode == Opcode::GlobalGet) return push(global.type);
      require(global.is_mutable, "immutable global");
      return pop(global.type);
    }

    case Opcode::If:
      pop(kI32);
      [[fallthrough]];
    case Opcode::Block:
    case Opcode::Loop: {
      const std::optional<BlockType> type = declarations_.block_type(value);
      if (!type) return require(false, "unknown type");
      pop(type->parameters);
      return open(opcode, *type);
    }
    case Opcode::Else:
      return open(opcode, close().type);
    case Opcode::End: {
      const Block block = close();
      // An if without an else passes its parameters on.
      if (block.opcode == Opcode::If)
        require(std::ranges::equal(block.type.parameters, block.type.results), kMismatch);
      return push(block.type.results);
    }

    case Opcode::Unreachable:
      return abandon_block();
    case Opcode::Return:
      pop(blocks_.front().label());
      return abandon_block();
    case Opcode::Br:
      pop(label(index));
      return abandon_block();
    case Opcode::BrIf:
      pop(kI32);
      pop(label(index));
      return push(label(index));
    case Opcode::BrTable:
      return check_branch_table(body.targets_of(instruction));
    case Opcode::Call: {
      const uint32_t type = element(definition_.function_signatures, index, "unknown function");
      return check_call(definition_.signatures[type]);
    }
    case Opcode::CallIndirect:
      require(table(value) == kFuncRef, "not a table of functions");
      pop(kI32);
      return check_call(
          definition_.signatures[element(declarations_.signature_of_type, index, "unknown type")]);

    default:
      return check_numeric(instruction);
  }
}

void Validator::check_numeric(const Instruction& instruction) {
  using Family = OpcodeTraits::Family;
  const OpcodeTraits& traits = traits_of(instruction.opcode);
  if (traits.family == Family::kNone) return check_bulk(instruction);

  if (traits.accessed_bytes > 0) {
    require_memory();
    require(instruction.value < std::bit_width(uint64_t{traits.accessed_bytes}),
            "alignment larger than natural");
  }
  if (traits.family == Family::kBinary || traits.family == Family::kStore) pop(traits.right);
  if (traits.family != Family::kConstant) pop(traits.left);
  if (traits.family != Family::kStore) push(traits.result);
}

void Validator::check_bulk(const Instruction& instruction) {
  const auto& [opcode, index, value] = instruction;
  const auto segment = [&] {
    return element(declarations_.element_types, instruction.index, "unknown element segment");
  };
  switch (opcode) {
    case Opcode::RefNull:
      require(is_reference(static_cast<ValueType>(value)), kMismatch);
      return push(static_cast<ValueType>(value));
    case Opcode::RefIsNull: {
      const ValueType type = pop();
      require(type == kAny || is_reference(type), kMismatch);
      return push(kI32);
    }
    case Opcode::RefFunc:
      require(element(declarations_.is_referenced, index, "unknown function"),
              "undeclared function reference");
      return push(kFuncRef);

    case Opcode::MemoryGrow:
      pop(kI32);
      [[fallthrough]];
    case Opcode::MemorySize:
      require_memory();
      return push(kI32);
    case Opcode::MemoryInit:
      require_data_segment(index);
      [[fallthrough]];
    case Opcode::MemoryFill:
    case Opcode::MemoryCopy:
      require_memory();
      return pop({kI32, kI32, kI32});
    case Opcode::DataDrop:
      return require_data_segment(index);

    case Opcode::TableGet:
      pop(kI32);
      return push(table(index));
    case Opcode::TableSet:
      return pop({kI32, table(index)});
    case Opcode::TableSize:
      table(index);
      return push(kI32);
    case Opcode::TableGrow:
      pop({table(index), kI32});
      return push(kI32);
    case Opcode::TableFill:
      return pop({kI32, table(index), kI32});
    case Opcode::TableCopy:
    case Opcode::TableInit:
      require(table(value) == (opcode == Opcode::TableCopy ? table(index) : segment()), kMismatch);
      return pop({kI32, kI32, kI32});
    case Opcode::ElemDrop:
      return void(segment());
    default:
      return require(false, "unknown instruction");
  }
}

void Validator::check_select() {
  pop(kI32);
  const ValueType one = pop(), other = pop();
  require(match(one, other) && !is_reference(one) && !is_reference(other), kMismatch);
  push(one == kAny ? other : one);
}

void Validator::check_branch_table(std::span<const uint32_t> depths) {
  pop(kI32);
  const size_t arity = label(depths.back()).size();
  // Each destination sees the operands as they are, and not as another one took them to be.
  const size_t present = std::min(arity, operands_.size() - blocks_.back().height);
  require(present == arity || blocks_.back().is_unreachable, kMismatch);
  for (const uint32_t depth : depths) {
    const Types types = label(depth);
    if (types.size() != arity) return require(false, kMismatch);
    require(std::ranges::equal(types.last(present), Types(operands_).last(present), match),
            kMismatch);
  }
  listed_values_ += arity * depths.size();
  abandon_block();
}

void Validator::check_call(const Signature& signature) {
  pop(signature.parameters);
  push(signature.results);
}

void Validator::open(Opcode::Enum opcode, BlockType type) {
  blocks_.push_back({opcode, type, operands_.size()});
  push(type.parameters);
}

Validator::Block Validator::close() {
  const Block block = blocks_.back();
  pop(block.type.results);
  require(operands_.size() == block.height, kMismatch);
  blocks_.pop_back();
  return block;
}

void Validator::abandon_block() {
  operands_.resize(blocks_.back().height);
  blocks_.back().is_unreachable = true;
}

template <class Things>
typename Things::value_type Validator::element(const Things& things, size_t index,
                                               const char* fault) {
  if (index < things.size()) return things[index];
  require(false, fault);
  return {};
}

Validator::Types Validator::label(uint32_t depth) {
  require(depth < blocks_.size(), "unknown label");
  return depth < blocks_.size() ? blocks_[blocks_.size() - 1 - depth].label() : Types();
}

ValueType Validator::table(uint32_t index) {
  return element(definition_.tables, index, "unknown table").element;
}

void Validator::require_memory() { require(definition_.memory.has_value(), "unknown memory"); }

void Validator::require_data_segment(uint32_t index) {
  require(declarations_.counts_data_segments, "no data count section");
  require(index < definition_.data_segments.size(), "unknown data segment");
}

void Validator::push(Types types) {
  listed_values_ += types.size();
  for (const ValueType type : types) push(type);
}

ValueType Validator::pop() {
  if (operands_.size() == blocks_.back().height) {
    require(blocks_.back().is_unreachable, kMismatch);
    return kAny;
  }
  const ValueType type = operands_.back();
  operands_.pop_back();
  return type;
}

void Validator::pop(ValueType expected) { require(match(pop(), expected), kMismatch); }

void Validator::pop(Types expected) {
  listed_values_ += expected.size();
  for (size_t i = expected.size(); i-- > 0;) pop(expected[i]);
}

void Validator::require(bool condition, const char* fault) {
  if (!condition && !fault_) [[unlikely]]
    fault_ = fault;
}

}  // namespace tercet::wasm
