// Checks a function's indices and types, by the algorithm in the appendix of the specification.
// The translator and the steps rely on it for their safety. tests/fuzz compares it with wabt's.
#pragma once

#include <initializer_list>
#include <optional>
#include <span>
#include <vector>

#include "common/base/result.h"
#include "guest/binary/body.h"
#include "guest/binary/declarations.h"

namespace tercet::wasm {

class Validator {
 public:
  explicit Validator(const Declarations& declarations)
      : declarations_(declarations), definition_(declarations.definition) {}

  Result<> validate(uint32_t function, const Body& body);

 private:
  using Types = std::span<const ValueType>;

  struct Block {
    Types label() const { return opcode == wabt::Opcode::Loop ? type.parameters : type.results; }

    wabt::Opcode::Enum opcode;
    BlockType type;
    size_t height;  // Below its parameters.
    bool is_unreachable = false;
  };

  void check(const Instruction& instruction, const Body& body);
  void check_numeric(const Instruction& instruction);
  void check_bulk(const Instruction& instruction);
  void check_select();
  void check_branch_table(std::span<const uint32_t> depths);
  void check_call(const Signature& signature);
  void open(wabt::Opcode::Enum opcode, BlockType type);
  Block close();
  void abandon_block();

  // Where there is no such thing, these find fault and return a harmless one.
  template <class Things>
  typename Things::value_type element(const Things& things, size_t index, const char* fault);
  Types label(uint32_t depth);
  ValueType table(uint32_t index);
  void require_memory();
  void require_data_segment(uint32_t index);

  void push(ValueType type) { operands_.push_back(type); }
  void push(Types types);
  ValueType pop();
  void pop(ValueType expected);
  void pop(Types expected);
  void pop(std::initializer_list<ValueType> expected) { pop(Types(expected)); }
  void require(bool condition, const char* fault);

  const Declarations& declarations_;
  const Definition& definition_;
  std::vector<ValueType> operands_;
  std::vector<Block> blocks_;
  const char* fault_ = nullptr;  // The first.
  size_t listed_values_ = 0;     // In the whole module. See limits::kListedValues.
};

}  // namespace tercet::wasm
