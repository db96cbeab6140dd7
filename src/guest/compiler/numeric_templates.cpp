#include "guest/compiler/templates.h"

namespace tercet::wasm::compiler {
namespace {

using enum wabt::Opcode::Enum;
using X86 = Xbyak::CodeGenerator;

uint64_t right_field(const CodeWriter& out) {
  return out.form().has_wide_constant() ? out.cell()[1].constant : out.step().right;
}

// Calls `use` with the right operand: a number if an instruction can hold it, and never rax.
template <class Use>
void with_right(CodeWriter& out, Use use) {
  const bool is_wide = out.form().has_wide_operands();
  const Source source = out.form().right;
  const auto field = static_cast<int64_t>(right_field(out));
  if (source == Source::kSlot) return use(slot(field, is_wide));
  if (source == Source::kImmediate && (!is_wide || field == static_cast<int32_t>(field)))
    return use(static_cast<uint32_t>(field));
  out.read(sized(rcx, is_wide), source, field);
  use(sized(rcx, is_wide));
}

Xbyak::Reg32e read_left(CodeWriter& out, const Xbyak::Reg64& into = rax) {
  const Xbyak::Reg32e left = sized(into, out.form().has_wide_operands());
  out.read(left, out.form().left, out.step().left);
  return left;
}

Xbyak::Reg32e read_right(CodeWriter& out, const Xbyak::Reg64& into) {
  const Xbyak::Reg32e right = sized(into, out.form().has_wide_operands());
  out.read(right, out.form().right, right_field(out));
  return right;
}

void write_arithmetic(CodeWriter& out) {
  with_right(out, [&]<class Right>(const Right& right) {
    const Xbyak::Reg32e left = read_left(out);
    // clang-format off
    switch (out.form().opcode) {
      case I32Add: case I64Add: return out.add(left, right);
      case I32Sub: case I64Sub: return out.sub(left, right);
      case I32And: case I64And: return out.and_(left, right);
      case I32Or:  case I64Or:  return out.or_(left, right);
      case I32Xor: case I64Xor: return out.xor_(left, right);
      default: break;
    }
    // clang-format on
    if constexpr (std::is_integral_v<Right>) {
      out.imul(left, left, static_cast<int32_t>(right));
    } else {
      out.imul(left, right);
    }
  });
}

void write_shift(CodeWriter& out) {
  const auto shift = [&](const auto& count) {
    const Xbyak::Reg32e left = read_left(out);
    // clang-format off
    switch (out.form().opcode) {
      case I32Shl:  case I64Shl:  return out.shl(left, count);
      case I32ShrU: case I64ShrU: return out.shr(left, count);
      case I32ShrS: case I64ShrS: return out.sar(left, count);
      case I32Rotl: case I64Rotl: return out.rol(left, count);
      default:                    return out.ror(left, count);
    }
    // clang-format on
  };
  const bool is_wide = out.form().has_wide_operands();
  const auto count = static_cast<int>(right_field(out) % (is_wide ? 64 : 32));
  if (out.form().right == Source::kImmediate && count != 0) return shift(count);
  read_right(out, rcx);
  shift(cl);
  if (!is_wide) out.mov(eax, eax);  // A shift by zero need not clear the upper half.
}

void write_division(CodeWriter& out, bool is_signed, bool wants_remainder) {
  const Xbyak::Reg32e divisor = read_right(out, rcx);
  if (is_signed) {  // Hands over 0 and -1.
    out.lea(rdx, ptr[rcx + 1]);
    out.cmp(sized(rdx, divisor.isBit(64)), 1);
  } else {
    out.test(divisor, divisor);
  }
  out.jump_if(&X86::jbe, out.hand_over());
  read_left(out);
  if (is_signed) {
    divisor.isBit(64) ? out.cqo() : out.cdq();
    out.idiv(divisor);
  } else {
    out.xor_(edx, edx);
    out.div(divisor);
  }
  if (wants_remainder) out.mov(rax, rdx);
}

void move_to_xmm(CodeWriter& out, const Xbyak::Xmm& into, const Xbyak::Reg32e& bits) {
  out.movq(into, bits.cvt64());
}

// It also takes the smallest normal number for one.
void jump_if_subnormal(CodeWriter& out, const Xbyak::Reg32e& bits, CodeWriter::Target target) {
  const bool is_wide = bits.isBit(64);
  out.lea(rdi, ptr[bits.cvt64() + bits.cvt64() - 1]);
  out.shr(sized(rdi, is_wide),
          is_wide ? std::numeric_limits<double>::digits : std::numeric_limits<float>::digits);
  out.jump_if(&X86::jz, target);
}

// From xmm0 and xmm1 to xmm0.
void write_float_instruction(CodeWriter& out) {
  enum Rounding : uint8_t { kToEven, kDown, kUp, kToZero };
  // clang-format off
  switch (out.form().opcode) {
    case F32Add:       return out.addss(xmm0, xmm1);
    case F64Add:       return out.addsd(xmm0, xmm1);
    case F32Sub:       return out.subss(xmm0, xmm1);
    case F64Sub:       return out.subsd(xmm0, xmm1);
    case F32Mul:       return out.mulss(xmm0, xmm1);
    case F64Mul:       return out.mulsd(xmm0, xmm1);
    case F32Div:       return out.divss(xmm0, xmm1);
    case F64Div:       return out.divsd(xmm0, xmm1);
    case F32Sqrt:      return out.sqrtss(xmm0, xmm0);
    case F64Sqrt:      return out.sqrtsd(xmm0, xmm0);
    case F32Nearest:   return out.roundss(xmm0, xmm0, kToEven);
    case F64Nearest:   return out.roundsd(xmm0, xmm0, kToEven);
    case F32Floor:     return out.roundss(xmm0, xmm0, kDown);
    case F64Floor:     return out.roundsd(xmm0, xmm0, kDown);
    case F32Ceil:      return out.roundss(xmm0, xmm0, kUp);
    case F64Ceil:      return out.roundsd(xmm0, xmm0, kUp);
    case F32Trunc:     return out.roundss(xmm0, xmm0, kToZero);
    case F64Trunc:     return out.roundsd(xmm0, xmm0, kToZero);
    case F32DemoteF64: return out.cvtsd2ss(xmm0, xmm0);
    default:           return out.cvtss2sd(xmm0, xmm0);
  }
  // clang-format on
}

void write_float_arithmetic(CodeWriter& out) {
  const CodeWriter::Target done = out.new_target(), unusual = out.delegate_step(done);
  const auto take = [&](const Xbyak::Xmm& into, const Xbyak::Reg32e& bits) {
    move_to_xmm(out, into, bits);
    jump_if_subnormal(out, bits, unusual);
  };
  take(xmm0, read_left(out, rcx));
  if (out.form().kind == StepForm::Kind::kBinary) take(xmm1, read_right(out, rcx));
  write_float_instruction(out);

  const bool is_wide = out.form().has_wide_result();
  is_wide ? out.movq(rcx, xmm0) : out.movd(ecx, xmm0);
  is_wide ? out.ucomisd(xmm0, xmm0) : out.ucomiss(xmm0, xmm0);
  out.jump_if(&X86::jp, unusual);
  jump_if_subnormal(out, sized(rcx, is_wide), unusual);
  out.mov(rax, rcx);
  out.bind(done);
}

enum FloatPredicate : uint8_t { kEqual = 0, kLess = 1, kAtMost = 2, kUnequal = 4 };

void write_float_comparison(CodeWriter& out, FloatPredicate predicate, bool is_mirrored = false) {
  move_to_xmm(out, is_mirrored ? xmm1 : xmm0, read_left(out, rcx));
  move_to_xmm(out, is_mirrored ? xmm0 : xmm1, read_right(out, rcx));
  out.form().has_wide_operands() ? out.cmpsd(xmm0, xmm1, predicate)
                                 : out.cmpss(xmm0, xmm1, predicate);
  out.movd(eax, xmm0);
  out.and_(eax, 1);
}

// Each integer is first made a signed one of 64 bits.
void write_conversion(CodeWriter& out, bool is_signed) {
  const CodeWriter::Target done = out.new_target();
  const bool is_wide = read_left(out, rcx).isBit(64);
  if (is_signed && !is_wide) out.movsxd(rcx, ecx);
  if (!is_signed && is_wide) {
    out.test(rcx, rcx);
    out.jump_if(&X86::js, out.delegate_step(done));
  }
  out.xorps(xmm0, xmm0);
  out.form().has_wide_result() ? out.cvtsi2sd(xmm0, rcx) : out.cvtsi2ss(xmm0, rcx);
  out.movq(rax, xmm0);
  out.bind(done);
}

// The processor gives the lowest number of 64 bits for a float that does not fit those.
void write_truncation(CodeWriter& out, bool is_signed, bool saturates) {
  const CodeWriter::Target done = out.new_target();
  const CodeWriter::Target unusual = saturates ? out.delegate_step(done) : out.hand_over();
  move_to_xmm(out, xmm0, read_left(out, rcx));
  out.form().has_wide_operands() ? out.cvttsd2si(rcx, xmm0) : out.cvttss2si(rcx, xmm0);
  if (!out.form().has_wide_result()) {
    is_signed ? out.movsxd(rdx, ecx) : out.mov(edx, ecx);
    out.cmp(rdx, rcx);
    out.jump_if(&X86::jne, unusual);
  } else if (is_signed) {
    out.cmp(rcx, 1);
    out.jump_if(&X86::jo, unusual);
  } else {
    out.test(rcx, rcx);
    out.jump_if(&X86::js, unusual);
  }
  out.form().has_wide_result() ? out.mov(rax, rcx) : out.mov(eax, ecx);
  out.bind(done);
}

}  // namespace

void write_comparison(CodeWriter& out) {
  const StepForm& form = out.form();
  with_right(out, [&](const auto& right) {
    if (form.left == Source::kSlot && form.right == Source::kSlot)
      return out.cmp(read_left(out, rdx), right);
    out.with_operand(form.left, out.step().left, form.has_wide_operands(),
                     [&](const Xbyak::Operand& left) { out.cmp(left, right); });
  });
}

// clang-format off
std::optional<Comparison> comparison_of(wabt::Opcode opcode) {
  switch (opcode) {
    case I32Eq:  case I64Eq:  return Comparison{&X86::je, &X86::sete};
    case I32Ne:  case I64Ne:  return Comparison{&X86::jne, &X86::setne};
    case I32LtS: case I64LtS: return Comparison{&X86::jl, &X86::setl};
    case I32LtU: case I64LtU: return Comparison{&X86::jb, &X86::setb};
    case I32GtS: case I64GtS: return Comparison{&X86::jg, &X86::setg};
    case I32GtU: case I64GtU: return Comparison{&X86::ja, &X86::seta};
    case I32LeS: case I64LeS: return Comparison{&X86::jle, &X86::setle};
    case I32LeU: case I64LeU: return Comparison{&X86::jbe, &X86::setbe};
    case I32GeS: case I64GeS: return Comparison{&X86::jge, &X86::setge};
    case I32GeU: case I64GeU: return Comparison{&X86::jae, &X86::setae};
    default:                  return std::nullopt;
  }
}

void write_binary(CodeWriter& out) {
  if (const auto comparison = comparison_of(out.form().opcode)) {
    write_comparison(out);
    (out.*comparison->set)(al);
    return out.movzx(eax, al);
  }
  constexpr bool kSigned = true, kRemainder = true, kMirrored = true;
  switch (out.form().opcode) {
    case I32Add: case I32Sub: case I32Mul: case I32And: case I32Or: case I32Xor:
    case I64Add: case I64Sub: case I64Mul: case I64And: case I64Or: case I64Xor:
      return write_arithmetic(out);
    case I32Shl: case I32ShrU: case I32ShrS: case I32Rotl: case I32Rotr:
    case I64Shl: case I64ShrU: case I64ShrS: case I64Rotl: case I64Rotr:
      return write_shift(out);
    case I32DivS: case I64DivS: return write_division(out, kSigned, !kRemainder);
    case I32DivU: case I64DivU: return write_division(out, !kSigned, !kRemainder);
    case I32RemS: case I64RemS: return write_division(out, kSigned, kRemainder);
    case I32RemU: case I64RemU: return write_division(out, !kSigned, kRemainder);
    case F32Add: case F32Sub: case F32Mul: case F32Div:
    case F64Add: case F64Sub: case F64Mul: case F64Div:
      return write_float_arithmetic(out);
    case F32Eq: case F64Eq: return write_float_comparison(out, kEqual);
    case F32Ne: case F64Ne: return write_float_comparison(out, kUnequal);
    case F32Lt: case F64Lt: return write_float_comparison(out, kLess);
    case F32Le: case F64Le: return write_float_comparison(out, kAtMost);
    case F32Gt: case F64Gt: return write_float_comparison(out, kLess, kMirrored);
    case F32Ge: case F64Ge: return write_float_comparison(out, kAtMost, kMirrored);
    default: return out.always_delegate();
  }
}

void write_unary(CodeWriter& out) {
  constexpr bool kSigned = true, kSaturating = true;
  const Xbyak::Reg32e result = sized(rax, out.form().has_wide_result());
  switch (out.form().opcode) {
    case I32Clz:       case I64Clz:       return out.lzcnt(result, read_left(out));
    case I32Ctz:       case I64Ctz:       return out.tzcnt(result, read_left(out));
    case I32Popcnt:    case I64Popcnt:    return out.popcnt(result, read_left(out));
    case I32Extend8S:  case I64Extend8S:  return out.movsx(result, read_left(out).cvt8());
    case I32Extend16S: case I64Extend16S: return out.movsx(result, read_left(out).cvt16());
    case I64Extend32S: case I64ExtendI32S: return out.movsxd(rax, read_left(out).cvt32());
    case I32WrapI64:
      return out.with_operand(out.form().left, out.step().left, false,
                              [&](const Xbyak::Operand& operand) { out.mov(eax, operand); });
    case F32Abs: case F64Abs: return out.btr(read_left(out), result.getBit() - 1);
    case F32Neg: case F64Neg: return out.btc(read_left(out), result.getBit() - 1);
    case F32Sqrt: case F32Nearest: case F32Floor: case F32Ceil: case F32Trunc: case F32DemoteF64:
    case F64Sqrt: case F64Nearest: case F64Floor: case F64Ceil: case F64Trunc: case F64PromoteF32:
      return write_float_arithmetic(out);
    case F32ConvertI32S: case F32ConvertI64S: case F64ConvertI32S: case F64ConvertI64S:
      return write_conversion(out, kSigned);
    case F32ConvertI32U: case F32ConvertI64U: case F64ConvertI32U: case F64ConvertI64U:
      return write_conversion(out, !kSigned);
    case I32TruncF32S: case I32TruncF64S: case I64TruncF32S: case I64TruncF64S:
      return write_truncation(out, kSigned, !kSaturating);
    case I32TruncF32U: case I32TruncF64U: case I64TruncF32U: case I64TruncF64U:
      return write_truncation(out, !kSigned, !kSaturating);
    case I32TruncSatF32S: case I32TruncSatF64S: case I64TruncSatF32S: case I64TruncSatF64S:
      return write_truncation(out, kSigned, kSaturating);
    case I32TruncSatF32U: case I32TruncSatF64U: case I64TruncSatF32U: case I64TruncSatF64U:
      return write_truncation(out, !kSigned, kSaturating);
    default: return out.always_delegate();
  }
}
// clang-format on

}  // namespace tercet::wasm::compiler
