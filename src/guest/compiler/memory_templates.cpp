// A processor runs ahead of a check that it expects to pass, and a guest could time what it read
// there. So every index is also masked, which keeps it within the guest's own reservation.
#include "common/model/snapshot.h"
#include "guest/compiler/templates.h"
#include "guest/wasm/cache_model.h"

namespace tercet::wasm::compiler {
namespace {

// Checks the mark of the last byte's line, and returns the address of the first byte. Empty if the
// interpreter is left to do it, since an instruction cannot hold the offset.
std::optional<Xbyak::RegExp> write_access(CodeWriter& out, Helper helper, uint64_t least_memory) {
  const uint32_t offset = out.step().right;
  const uint64_t last = uint64_t{offset} + out.form().opcode.GetMemorySize() - 1;
  if (last > INT32_MAX) {
    out.jump(out.hand_over());
    return std::nullopt;
  }
  const auto check = [&](const Xbyak::RegExp& mark, uint32_t rest, std::optional<uint32_t> line) {
    const CodeWriter::Target back = out.new_target();
    out.cmp(byte[mark], helper == Helper::kStore ? kWritable : kReadable);
    out.jump_if(&CodeWriter::jb, out.call_helper(helper, rest, back, line));
    out.bind(back);
  };

  // The translator has added a constant address to the offset.
  if (out.form().left == Source::kImmediate && out.step().left == 0 && last < least_memory) {
    check(kMarks + last / CacheModel::kLineSize, offset, last / CacheModel::kLineSize);
    return kMemory + offset;
  }
  // One more page is reserved than the mask covers, so a small offset can be added afterwards.
  const uint32_t rest = last < kPageSize ? offset : 0;
  out.read(ecx, out.form().left, out.step().left);
  out.lea(rdi, ptr[rcx + last]);
  if (rest != offset) out.add(ecx, offset);
  out.and_(ecx, dword[TERCET_CONTEXT(index_mask)]);
  out.shr(rdi, std::countr_zero(CacheModel::kLineSize));
  check(rdi + kMarks, rest, {});
  return kMemory + rcx + rest;
}

}  // namespace

void write_load(CodeWriter& out, uint64_t least_memory) {
  using enum wabt::Opcode::Enum;
  const auto place = write_access(out, Helper::kLoad, least_memory);
  if (!place) return;
  // clang-format off
  switch (out.form().opcode) {
    case I32Load8U:  case I64Load8U:  return out.movzx(eax, byte[*place]);
    case I32Load16U: case I64Load16U: return out.movzx(eax, word[*place]);
    case I32Load8S:                   return out.movsx(eax, byte[*place]);
    case I32Load16S:                  return out.movsx(eax, word[*place]);
    case I64Load8S:                   return out.movsx(rax, byte[*place]);
    case I64Load16S:                  return out.movsx(rax, word[*place]);
    case I64Load32S:                  return out.movsxd(rax, dword[*place]);
    case I64Load: case F64Load:       return out.mov(rax, qword[*place]);
    default:                          return out.mov(eax, dword[*place]);
  }
  // clang-format on
}

void write_store(CodeWriter& out, uint64_t least_memory) {
  const auto place = write_access(out, Helper::kStore, least_memory);
  if (!place) return;
  const auto bits = static_cast<int>(8 * out.form().opcode.GetMemorySize());
  const Xbyak::Address target = Xbyak::AddressFrame(bits)[*place];
  const Source source = out.form().right;
  if (source == Source::kImmediate)
    return out.mov(target, bits == 8 ? out.step().target & 0xff : out.step().target);
  if (source == Source::kSlot) out.read(sized(rdx, bits == 64), source, out.step().target);
  out.mov(target, (source == Source::kSlot ? rdx : rax).changeBit(bits));
}

}  // namespace tercet::wasm::compiler
