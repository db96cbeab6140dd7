#include "guest/binary/cycles.h"

namespace tercet::wasm {
namespace {

// These only tell the translator where an operand is.
constexpr int32_t kOperand = 1;
constexpr int32_t kSimple = 2;
constexpr int32_t kStore = 4;
// With a miss in the first translation buffer, which the cache model does not see.
constexpr int32_t kLoad = 12;
constexpr int32_t kCall = 10;
// One that is mispredicted half the time, which is the worst that two ways allow.
constexpr int32_t kTwoWayBranch = 12;
constexpr int32_t kManyWayBranch = 24;
// Floats are kept in integer registers, and have to be moved there and back.
constexpr int32_t kFloat = 12;
constexpr int32_t kOutOfLine = 12;
constexpr int32_t kIntegerDivision = 16;
constexpr int32_t kFloatDivision = 24;
constexpr int32_t kTableGrowth = 52;
// Each is one step, with no operand to pay for it if the jump to that step is mispredicted.
constexpr int32_t kUnary = 12;

bool is_float(wabt::Type type) { return type == wabt::Type::F32 || type == wabt::Type::F64; }

int32_t cycles_of_arithmetic(wabt::Opcode opcode) {
  using enum wabt::Opcode::Enum;
  // clang-format off
  switch (opcode) {
    case I32DivS: case I32DivU: case I32RemS: case I32RemU:
    case I64DivS: case I64DivU: case I64RemS: case I64RemU: return kIntegerDivision;
    case F32Div: case F64Div: case F32Sqrt: case F64Sqrt:   return kFloatDivision;
    case I32Eqz: case I64Eqz: case I64ExtendI32U:
    case I32WrapI64:                                        return kSimple;  // Too common to weigh.
    default:
      if (opcode.GetParamType2() == wabt::Type::Void) return kUnary;
      return is_float(opcode.GetParamType1()) ? kFloat : kSimple;
  }
  // clang-format on
}

}  // namespace

uint16_t cycles_of(wabt::Opcode opcode, OpcodeTraits::Family family) {
  using enum wabt::Opcode::Enum;
  using Family = OpcodeTraits::Family;
  // clang-format off
  switch (family) {
    case Family::kConstant:                   return kOperand;
    case Family::kUnary: case Family::kBinary: return cycles_of_arithmetic(opcode);
    case Family::kLoad:                       return kLoad;
    case Family::kStore:                      return kStore;
    case Family::kNone:                       break;
  }
  switch (opcode) {
    case Nop: case Drop: case RefNull: case LocalGet: case LocalSet: case LocalTee:
      return kOperand;
    case GlobalGet: case GlobalSet: case Select: case SelectT: case RefIsNull: case Br: case Return:
    case Unreachable:
      return kSimple;
    case Call:                       return kCall;
    case If: case BrIf:              return kTwoWayBranch;
    case CallIndirect: case BrTable: return kManyWayBranch;
    case TableGrow:                  return kTableGrowth;
    default:                         return kOutOfLine;
  }
  // clang-format on
}

}  // namespace tercet::wasm
