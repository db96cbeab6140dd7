#include "guest/translator/catalog.h"

#include <span>
#include <utility>

#include "common/base/check.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm::catalog {
namespace {

using namespace numeric;
using namespace steps;
using enum Source;
using enum wabt::Opcode::Enum;

template <auto kFunction>
constexpr OneOperand kUnary{
    {handler<Unary<kFunction, kSlot>>, handler<Unary<kFunction, kLast>>, nullptr}};

template <template <auto, Source, Source> class Kind, auto kFunction>
constexpr TwoOperands kForms{{
    OneOperand{{handler<Kind<kFunction, kSlot, kSlot>>, handler<Kind<kFunction, kSlot, kLast>>,
                handler<Kind<kFunction, kSlot, kImmediate>>}},
    OneOperand{{handler<Kind<kFunction, kLast, kSlot>>, nullptr,
                handler<Kind<kFunction, kLast, kImmediate>>}},
}};

template <class Stored, class Extended>
constexpr OneOperand kLoad{{handler<MemoryLoad<Stored, Extended, kSlot>>,
                            handler<MemoryLoad<Stored, Extended, kLast>>,
                            handler<MemoryLoad<Stored, Extended, kImmediate>>}};

template <class Stored, Source kAddress>
constexpr OneOperand kStoreTo{{handler<MemoryStore<Stored, kAddress, kSlot>>,
                               handler<MemoryStore<Stored, kAddress, kLast>>,
                               handler<MemoryStore<Stored, kAddress, kImmediate>>}};

template <class Stored>
constexpr TwoOperands kStore{
    {kStoreTo<Stored, kSlot>, kStoreTo<Stored, kLast>, kStoreTo<Stored, kImmediate>}};

using Pair = std::pair<wabt::Opcode::Enum, wabt::Opcode::Enum>;

std::optional<wabt::Opcode> partner(std::span<const Pair> pairs, wabt::Opcode opcode) {
  for (const auto& [one, other] : pairs) {
    if (opcode == one) return other;
    if (opcode == other) return one;
  }
  return std::nullopt;
}

[[noreturn]] void unknown_opcode() { check_failed("the opcode is known", __FILE__, __LINE__); }

// clang-format off
template <template <auto, Source, Source> class Kind>
TwoOperands integer_comparison(wabt::Opcode opcode) {
  switch (opcode) {
    case I32Eq:  return kForms<Kind, equal<u32>>;
    case I32Ne:  return kForms<Kind, unequal<u32>>;
    case I32LtS: return kForms<Kind, less<i32>>;
    case I32LtU: return kForms<Kind, less<u32>>;
    case I32GtS: return kForms<Kind, greater<i32>>;
    case I32GtU: return kForms<Kind, greater<u32>>;
    case I32LeS: return kForms<Kind, at_most<i32>>;
    case I32LeU: return kForms<Kind, at_most<u32>>;
    case I32GeS: return kForms<Kind, at_least<i32>>;
    case I32GeU: return kForms<Kind, at_least<u32>>;
    case I64Eq:  return kForms<Kind, equal<u64>>;
    case I64Ne:  return kForms<Kind, unequal<u64>>;
    case I64LtS: return kForms<Kind, less<i64>>;
    case I64LtU: return kForms<Kind, less<u64>>;
    case I64GtS: return kForms<Kind, greater<i64>>;
    case I64GtU: return kForms<Kind, greater<u64>>;
    case I64LeS: return kForms<Kind, at_most<i64>>;
    case I64LeU: return kForms<Kind, at_most<u64>>;
    case I64GeS: return kForms<Kind, at_least<i64>>;
    case I64GeU: return kForms<Kind, at_least<u64>>;
    default: unknown_opcode();
  }
}

}  // namespace

std::optional<OneOperand> unary(wabt::Opcode opcode) {
  switch (opcode) {
    case I32Clz:          return kUnary<leading_zeros<u32>>;
    case I32Ctz:          return kUnary<trailing_zeros<u32>>;
    case I32Popcnt:       return kUnary<count_ones<u32>>;
    case I32Extend8S:     return kUnary<extend<i32, int8_t>>;
    case I32Extend16S:    return kUnary<extend<i32, int16_t>>;
    case I64Clz:          return kUnary<leading_zeros<u64>>;
    case I64Ctz:          return kUnary<trailing_zeros<u64>>;
    case I64Popcnt:       return kUnary<count_ones<u64>>;
    case I64Extend8S:     return kUnary<extend<i64, int8_t>>;
    case I64Extend16S:    return kUnary<extend<i64, int16_t>>;
    case I64Extend32S:    return kUnary<extend<i64, int32_t>>;
    case I64ExtendI32S:   return kUnary<extend<i64, int32_t>>;
    case I32WrapI64:      return kUnary<convert<u32, u64>>;
    case F32DemoteF64:    return kUnary<convert<f32, f64>>;
    case F64PromoteF32:   return kUnary<convert<f64, f32>>;
    case F32Abs:          return kUnary<absolute<u32>>;
    case F32Neg:          return kUnary<negate<u32>>;
    case F32Sqrt:         return kUnary<square_root<f32>>;
    case F32Ceil:         return kUnary<round_up<f32>>;
    case F32Floor:        return kUnary<round_down<f32>>;
    case F32Trunc:        return kUnary<round_to_zero<f32>>;
    case F32Nearest:      return kUnary<round_to_even<f32>>;
    case F64Abs:          return kUnary<absolute<u64>>;
    case F64Neg:          return kUnary<negate<u64>>;
    case F64Sqrt:         return kUnary<square_root<f64>>;
    case F64Ceil:         return kUnary<round_up<f64>>;
    case F64Floor:        return kUnary<round_down<f64>>;
    case F64Trunc:        return kUnary<round_to_zero<f64>>;
    case F64Nearest:      return kUnary<round_to_even<f64>>;
    case F32ConvertI32S:  return kUnary<convert<f32, i32>>;
    case F32ConvertI32U:  return kUnary<convert<f32, u32>>;
    case F32ConvertI64S:  return kUnary<convert<f32, i64>>;
    case F32ConvertI64U:  return kUnary<convert<f32, u64>>;
    case F64ConvertI32S:  return kUnary<convert<f64, i32>>;
    case F64ConvertI32U:  return kUnary<convert<f64, u32>>;
    case F64ConvertI64S:  return kUnary<convert<f64, i64>>;
    case F64ConvertI64U:  return kUnary<convert<f64, u64>>;
    case I32TruncF32S:    return kUnary<truncate<i32, f32>>;
    case I32TruncF32U:    return kUnary<truncate<u32, f32>>;
    case I32TruncF64S:    return kUnary<truncate<i32, f64>>;
    case I32TruncF64U:    return kUnary<truncate<u32, f64>>;
    case I64TruncF32S:    return kUnary<truncate<i64, f32>>;
    case I64TruncF32U:    return kUnary<truncate<u64, f32>>;
    case I64TruncF64S:    return kUnary<truncate<i64, f64>>;
    case I64TruncF64U:    return kUnary<truncate<u64, f64>>;
    case I32TruncSatF32S: return kUnary<saturate<i32, f32>>;
    case I32TruncSatF32U: return kUnary<saturate<u32, f32>>;
    case I32TruncSatF64S: return kUnary<saturate<i32, f64>>;
    case I32TruncSatF64U: return kUnary<saturate<u32, f64>>;
    case I64TruncSatF32S: return kUnary<saturate<i64, f32>>;
    case I64TruncSatF32U: return kUnary<saturate<u64, f32>>;
    case I64TruncSatF64S: return kUnary<saturate<i64, f64>>;
    case I64TruncSatF64U: return kUnary<saturate<u64, f64>>;
    case I64ExtendI32U:
    case I32ReinterpretF32: case I64ReinterpretF64:
    case F32ReinterpretI32: case F64ReinterpretI64: return std::nullopt;
    default: unknown_opcode();
  }
}

TwoOperands binary(wabt::Opcode opcode) {
  switch (opcode) {
    case I32Add:      return kForms<Binary, add<u32>>;
    case I32Sub:      return kForms<Binary, subtract<u32>>;
    case I32Mul:      return kForms<Binary, multiply<u32>>;
    case I32And:      return kForms<Binary, bit_and<u32>>;
    case I32Or:       return kForms<Binary, bit_or<u32>>;
    case I32Xor:      return kForms<Binary, bit_xor<u32>>;
    case I32Shl:      return kForms<Binary, shift_left<u32>>;
    case I32Rotl:     return kForms<Binary, rotate_left<u32>>;
    case I32Rotr:     return kForms<Binary, rotate_right<u32>>;
    case I32ShrS:     return kForms<Binary, shift_right<i32>>;
    case I32ShrU:     return kForms<Binary, shift_right<u32>>;
    case I32DivS:     return kForms<Binary, divide<i32>>;
    case I32DivU:     return kForms<Binary, divide<u32>>;
    case I32RemS:     return kForms<Binary, modulo<i32>>;
    case I32RemU:     return kForms<Binary, modulo<u32>>;
    case I64Add:      return kForms<Binary, add<u64>>;
    case I64Sub:      return kForms<Binary, subtract<u64>>;
    case I64Mul:      return kForms<Binary, multiply<u64>>;
    case I64And:      return kForms<Binary, bit_and<u64>>;
    case I64Or:       return kForms<Binary, bit_or<u64>>;
    case I64Xor:      return kForms<Binary, bit_xor<u64>>;
    case I64Shl:      return kForms<Binary, shift_left<u64>>;
    case I64Rotl:     return kForms<Binary, rotate_left<u64>>;
    case I64Rotr:     return kForms<Binary, rotate_right<u64>>;
    case I64ShrS:     return kForms<Binary, shift_right<i64>>;
    case I64ShrU:     return kForms<Binary, shift_right<u64>>;
    case I64DivS:     return kForms<Binary, divide<i64>>;
    case I64DivU:     return kForms<Binary, divide<u64>>;
    case I64RemS:     return kForms<Binary, modulo<i64>>;
    case I64RemU:     return kForms<Binary, modulo<u64>>;
    case F32Eq:       return kForms<Binary, equal<f32>>;
    case F32Ne:       return kForms<Binary, unequal<f32>>;
    case F32Lt:       return kForms<Binary, less<f32>>;
    case F32Gt:       return kForms<Binary, greater<f32>>;
    case F32Le:       return kForms<Binary, at_most<f32>>;
    case F32Ge:       return kForms<Binary, at_least<f32>>;
    case F32Add:      return kForms<Binary, add<f32>>;
    case F32Sub:      return kForms<Binary, subtract<f32>>;
    case F32Mul:      return kForms<Binary, multiply<f32>>;
    case F32Div:      return kForms<Binary, float_divide<f32>>;
    case F32Min:      return kForms<Binary, minimum<f32>>;
    case F32Max:      return kForms<Binary, maximum<f32>>;
    case F32Copysign: return kForms<Binary, copy_sign<u32>>;
    case F64Eq:       return kForms<Binary, equal<f64>>;
    case F64Ne:       return kForms<Binary, unequal<f64>>;
    case F64Lt:       return kForms<Binary, less<f64>>;
    case F64Gt:       return kForms<Binary, greater<f64>>;
    case F64Le:       return kForms<Binary, at_most<f64>>;
    case F64Ge:       return kForms<Binary, at_least<f64>>;
    case F64Add:      return kForms<Binary, add<f64>>;
    case F64Sub:      return kForms<Binary, subtract<f64>>;
    case F64Mul:      return kForms<Binary, multiply<f64>>;
    case F64Div:      return kForms<Binary, float_divide<f64>>;
    case F64Min:      return kForms<Binary, minimum<f64>>;
    case F64Max:      return kForms<Binary, maximum<f64>>;
    case F64Copysign: return kForms<Binary, copy_sign<u64>>;
    default: return integer_comparison<Binary>(opcode);
  }
}

OneOperand load(wabt::Opcode opcode) {
  switch (opcode) {
    case I32Load8U:  case I64Load8U:             return kLoad<uint8_t, u32>;
    case I32Load16U: case I64Load16U:            return kLoad<uint16_t, u32>;
    case I32Load: case F32Load: case I64Load32U: return kLoad<u32, u32>;
    case I64Load: case F64Load:                  return kLoad<u64, u64>;
    case I32Load8S:                              return kLoad<int8_t, i32>;
    case I32Load16S:                             return kLoad<int16_t, i32>;
    case I64Load8S:                              return kLoad<int8_t, i64>;
    case I64Load16S:                             return kLoad<int16_t, i64>;
    case I64Load32S:                             return kLoad<i32, i64>;
    default: unknown_opcode();
  }
}

TwoOperands store(wabt::Opcode opcode) {
  switch (opcode) {
    case I32Store8:  case I64Store8:               return kStore<uint8_t>;
    case I32Store16: case I64Store16:              return kStore<uint16_t>;
    case I32Store: case F32Store: case I64Store32: return kStore<u32>;
    case I64Store: case F64Store:                  return kStore<u64>;
    default: unknown_opcode();
  }
}
// clang-format on

TwoOperands branch(wabt::Opcode comparison) { return integer_comparison<Branch>(comparison); }

std::optional<wabt::Opcode> mirrored(wabt::Opcode opcode) {
  static constexpr Pair kMirrors[] = {
      {I32Add, I32Add}, {I32Mul, I32Mul}, {I32And, I32And}, {I32Or, I32Or},   {I32Xor, I32Xor},
      {I32Eq, I32Eq},   {I32Ne, I32Ne},   {I64Add, I64Add}, {I64Mul, I64Mul}, {I64And, I64And},
      {I64Or, I64Or},   {I64Xor, I64Xor}, {I64Eq, I64Eq},   {I64Ne, I64Ne},   {I32LtS, I32GtS},
      {I32LtU, I32GtU}, {I32LeS, I32GeS}, {I32LeU, I32GeU}, {I64LtS, I64GtS}, {I64LtU, I64GtU},
      {I64LeS, I64GeS}, {I64LeU, I64GeU}};
  return partner(kMirrors, opcode);
}

std::optional<wabt::Opcode> negated(wabt::Opcode opcode) {
  static constexpr Pair kOpposites[] = {
      {I32Eq, I32Ne},   {I64Eq, I64Ne},   {I32LtS, I32GeS}, {I32LtU, I32GeU}, {I32LeS, I32GtS},
      {I32LeU, I32GtU}, {I64LtS, I64GeS}, {I64LtU, I64GeU}, {I64LeS, I64GtS}, {I64LeU, I64GtU}};
  return partner(kOpposites, opcode);
}

}  // namespace tercet::wasm::catalog
