// The ways between C++ and compiled code, by the System V convention.
#include "guest/compiler/templates.h"
#include "guest/wasm/cache_model.h"

namespace tercet::wasm::compiler {
namespace {

// With the return address, these leave the stack aligned. So does each call in compiled code.
constexpr std::array kCalleeSaved{kFrame, kMarks, kFuel, kGlobals, kImage};

void write_leave(CodeWriter& out) {
  out.mov(rsp, qword[TERCET_CONTEXT(native_stack_base)]);
  for (size_t i = kCalleeSaved.size(); i-- > 0;) out.pop(kCalleeSaved[i]);
  out.ret();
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
  write_leave(out);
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
  write_leave(out);
}

}  // namespace tercet::wasm::compiler
