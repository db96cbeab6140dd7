// The ways between C++ and compiled code, by the System V convention.
#include "guest/compiler/templates.h"
#include "guest/wasm/cache_model.h"

namespace tercet::wasm::compiler {
namespace {

// With the return address, these leave the stack aligned. So does each call in compiled code.
constexpr std::array kCalleeSaved{kFrame, kMarks, kFuel, kGlobals, kImage};

// `base` is the native stack's.
void write_leave(CodeWriter& out, const Xbyak::Operand& base) {
  out.mov(rsp, base);
  for (size_t i = kCalleeSaved.size(); i-- > 0;) out.pop(kCalleeSaved[i]);
  out.ret();
}

// The processor still expects a return to each call that is in progress. Left like that, it would
// mispredict the host's own returns, and run the guest's code ahead on the host's registers. So
// those predictions are used up here, while no register that a template reads through points
// anywhere.
void write_early_leave(CodeWriter& out) {
  constexpr int kMostPredictions = 64;
  out.mov(r8, qword[TERCET_CONTEXT(native_stack_base)]);
  out.mov(r9, r8);
  out.sub(r9, rsp);
  out.shr(r9, std::countr_zero<unsigned>(kNativeFrameSize));
  out.mov(ecx, kMostPredictions);
  out.cmp(r9, rcx);
  out.cmova(r9, rcx);
  for (const Xbyak::Reg64& each : {rax, rcx, rdx, rdi, kFrame, kMarks, kMemory, kGlobals, kImage})
    out.xor_(each.cvt32(), each.cvt32());

  Xbyak::Label again, returned;
  out.lea(r10, ptr[rip + returned]);
  out.L(again);
  out.push(r10);
  out.ret();
  out.L(returned);
  out.dec(r9);
  out.jnz(again);
  write_leave(out, r8);
}

// Such a store would otherwise call its helper every time.
void return_if_within_line(CodeWriter& out) {
  const CodeWriter::Target otherwise = out.new_target();
  out.cmp(byte[rdi + kMarks], kWritableWithin);
  out.jump_if(&CodeWriter::jne, otherwise);
  out.mov(rdx, qword[rsp]);
  out.mov(edx, dword[rdx + kJumpSize + offsetof(Site, detail)]);
  out.add(rdx, rcx);
  out.shr(rdx, std::countr_zero(CacheModel::kLineSize));
  out.cmp(rdx, rdi);
  out.jump_if(&CodeWriter::jne, otherwise);
  out.ret();
  out.bind(otherwise);
}

}  // namespace

void write_enter(CodeWriter& out) {
  for (const Xbyak::Reg64& saved : kCalleeSaved) out.push(saved);
  out.mov(kMarks, rdi);
  out.mov(rcx, rsi);
  out.mov(qword[TERCET_CONTEXT(native_stack_base)], rsp);
  out.add(qword[TERCET_CONTEXT(native_stack_limit)], rsp);
  out.mov(kImage, qword[TERCET_CONTEXT(image)]);
  out.mov(kMemory, qword[TERCET_CONTEXT(memory)]);
  out.mov(kGlobals, qword[TERCET_CONTEXT(globals)]);
  out.mov(kFrame, qword[TERCET_CONTEXT(frame)]);
  out.mov(rax, qword[TERCET_CONTEXT(last)]);
  out.mov(kFuel, qword[TERCET_CONTEXT(fuel)]);
  out.push(rcx);  // In place of a cell.

  // A function whose caller is not on the native stack returns here.
  const CodeWriter::Target run = out.new_target(), outermost = out.new_target();
  out.bind(run);
  out.call(rcx);
  out.mov(rcx, qword[TERCET_CONTEXT(caller_top)]);
  out.cmp(rcx, qword[TERCET_CONTEXT(callers)]);
  out.jump_if(&CodeWriter::je, outermost);
  out.sub(rcx, sizeof(void*));
  out.mov(qword[TERCET_CONTEXT(caller_top)], rcx);
  out.sub(qword[TERCET_CONTEXT(native_stack_limit)], kNativeFrameSize);
  out.mov(rcx, qword[rcx]);
  out.movzx(edx, word[rcx + offsetof(Step, left)]);
  out.shl(edx, std::countr_zero(sizeof(Value)));
  out.sub(kFrame, rdx);
  out.mov(ecx, dword[rcx + sizeof(Cell) + offsetof(Edge, safe_point)]);
  out.mov(ecx, dword[kImage + rcx * sizeof(uint32_t) + sizeof(ImageHeader)]);
  out.add(rcx, kImage);
  out.jump(run);

  out.bind(outermost);
  out.mov(qword[TERCET_CONTEXT(fuel)], kFuel);
  out.mov(eax, 1);
  write_leave(out, qword[TERCET_CONTEXT(native_stack_base)]);
}

void write_trampolines(CodeWriter& out) {
  const CodeWriter::Target leave = out.new_target();
  for (size_t index = 0; index < kHelpers; ++index) {
    const auto helper = static_cast<Helper>(index);
    out.bind(out.trampoline(helper));
    if (helper == Helper::kStore) return_if_within_line(out);
    out.mov(qword[TERCET_CONTEXT(frame)], kFrame);
    out.mov(qword[TERCET_CONTEXT(last)], rax);
    out.mov(qword[TERCET_CONTEXT(fuel)], kFuel);
    out.mov(qword[TERCET_CONTEXT(index)], rcx);
    out.mov(qword[TERCET_CONTEXT(line)], rdi);
    out.push(kMemory);
    out.mov(rdi, qword[TERCET_CONTEXT(runner)]);
    out.lea(rsi, ptr[rsp + sizeof(void*)]);
    out.call(qword[TERCET_CONTEXT(helpers) + index * sizeof(CompiledContext::Call)]);
    out.test(al, al);
    out.jump_if(&CodeWriter::jz, leave);
    out.pop(kMemory);
    out.mov(rax, qword[TERCET_CONTEXT(last)]);
    out.mov(kFuel, qword[TERCET_CONTEXT(fuel)]);
    out.mov(rcx, qword[TERCET_CONTEXT(index)]);
    out.ret();
  }
  out.bind(leave);
  write_early_leave(out);
}

}  // namespace tercet::wasm::compiler
