#include "guest/binary/opcodes.h"

#include "guest/binary/cycles.h"
#include "guest/binary/extensions.h"

namespace tercet::wasm {
namespace {

using Family = OpcodeTraits::Family;
using wabt::Opcode;

Family family_of(Opcode opcode) {
  const auto is_between = [&](Opcode::Enum first, Opcode::Enum last) {
    return opcode >= first && opcode <= last;
  };
  if (is_between(Opcode::I32Load, Opcode::I64Load32U)) return Family::kLoad;
  if (is_between(Opcode::I32Store, Opcode::I64Store32)) return Family::kStore;
  if (is_between(Opcode::I32Const, Opcode::F64Const)) return Family::kConstant;
  // wabt's table gives these two operands.
  if (is_between(Opcode::F32Abs, Opcode::F32Sqrt) || is_between(Opcode::F64Abs, Opcode::F64Sqrt)) {
    return Family::kUnary;
  }
  if (is_between(Opcode::I32Eqz, Opcode::I64Extend32S) ||
      is_between(Opcode::I32TruncSatF32S, Opcode::I64TruncSatF64U)) {
    return opcode.GetParamType2() == wabt::Type::Void ? Family::kUnary : Family::kBinary;
  }
  return Family::kNone;
}

auto list_traits() {
  const auto convert = [](wabt::Type type) { return value_type_of(type).value_or(ValueType{}); };
  std::array<OpcodeTraits, Opcode::Invalid> all;
  for (uint32_t number = 0; number < all.size(); ++number) {
    const Opcode opcode = static_cast<Opcode::Enum>(number);
    const Family family = family_of(opcode);
    all[number] = {.family = family,
                   .left = convert(opcode.GetParamType1()),
                   .right = convert(opcode.GetParamType2()),
                   .result = convert(opcode.GetResultType()),
                   .accessed_bytes = static_cast<uint8_t>(opcode.GetMemorySize()),
                   .cycles = cycles_of(opcode, family)};
  }
  return all;
}

template <class Table>
Table list_opcodes(uint8_t prefix) {
  Table all;
  all.fill(Opcode::Invalid);
  for (uint32_t number = 0; number < Opcode::Invalid; ++number) {
    const Opcode opcode = static_cast<Opcode::Enum>(number);
    if (opcode.GetPrefix() == prefix && !extension_of(opcode)) all.at(opcode.GetCode()) = opcode;
  }
  return all;
}

}  // namespace

OpcodeTables::OpcodeTables()
    : traits(list_traits()),
      plain(list_opcodes<decltype(plain)>(0)),
      miscellaneous(list_opcodes<decltype(miscellaneous)>(kMiscellaneousPrefix)) {}

std::optional<ValueType> value_type_of(wabt::Type type) {
  // clang-format off
  switch (type) {
    case wabt::Type::I32:       return ValueType::kI32;
    case wabt::Type::I64:       return ValueType::kI64;
    case wabt::Type::F32:       return ValueType::kF32;
    case wabt::Type::F64:       return ValueType::kF64;
    case wabt::Type::FuncRef:   return ValueType::kFuncRef;
    case wabt::Type::ExternRef: return ValueType::kExternRef;
    default:                    return std::nullopt;
  }
  // clang-format on
}

}  // namespace tercet::wasm
