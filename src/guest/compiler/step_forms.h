// What each of the interpreter's handlers does, so that the compiler can work from translated code.
// It is the translator's catalog, read backwards.
#pragma once

#include <wabt/opcode.h>

#include <span>

#include "guest/binary/code.h"
#include "guest/wasm/bulk.h"

namespace tercet::wasm::compiler {

struct StepForm {
  // After the steps of guest/wasm. A kOther neither jumps nor traps.
  enum class Kind : uint8_t {
    kCopy,
    kWideConstant,
    kUnary,
    kBinary,
    kSelect,
    kGetGlobal,
    kSetGlobal,
    kLoad,
    kStore,
    kFetchCode,
    kJump,
    kBranch,
    kGuard,
    kBranchTable,
    kEntryTable,
    kCallDirect,
    kCallIndirect,
    kReturn,
    kBulk,
    kStop,  // CallHost or Unreachable.
    kOther,
  };

  Handler handler = nullptr;  // Of this step alone.
  Kind kind = Kind::kOther;
  // An operand that the step does not have counts as a slot.
  Source left = Source::kSlot;
  Source right = Source::kSlot;
  wabt::Opcode opcode = wabt::Opcode::Nop;
  bool is_far = false;
  bulk::Operation operation = nullptr;

  bool reads_last() const { return left == Source::kLast || right == Source::kLast; }
  bool has_wide_operands() const { return is_wide(opcode.GetParamType1()); }
  bool has_wide_result() const { return is_wide(opcode.GetResultType()); }
  // Of a kBinary, kBranch or kGuard: whether `right` is in the next cell.
  bool has_wide_constant() const { return right == Source::kImmediate && has_wide_operands(); }

  static bool is_wide(wabt::Type type) {
    return type == wabt::Type::I64 || type == wabt::Type::F64;
  }
};

// Their order is the same in every process of this program.
std::span<const StepForm> step_forms();
// Of a fused handler, the form of its first step.
const StepForm& form_of(Handler step);

}  // namespace tercet::wasm::compiler
