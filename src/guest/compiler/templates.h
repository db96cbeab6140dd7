// Fixed sequences of x86-64. Each writes the CodeWriter's present step, unless it says otherwise.
//
// A template covers only the cases that cost nothing beyond their position. Whatever traps, is
// surcharged or gives a NaN is left to the interpreter's own code, so each cost is written once.
#pragma once

#include "guest/compiler/code_writer.h"

namespace tercet::wasm::compiler {

// These leave their result in rax, and not yet in its slot.
void write_unary(CodeWriter& out);
void write_binary(CodeWriter& out);
// `least_memory` is what every instance of the module has, in bytes.
void write_load(CodeWriter& out, uint64_t least_memory);

void write_store(CodeWriter& out, uint64_t least_memory);

struct Comparison {
  CodeWriter::Condition jump;
  void (Xbyak::CodeGenerator::*set)(const Xbyak::Operand&);
};
// Empty unless it compares integers.
std::optional<Comparison> comparison_of(wabt::Opcode opcode);
// Of a step that compares integers: sets the flags.
void write_comparison(CodeWriter& out);

// These two are written once for an image: its Enter, and the ways from there to the helpers.
void write_enter(CodeWriter& out);
void write_trampolines(CodeWriter& out);

}  // namespace tercet::wasm::compiler
