// The assembler that the templates write with: Xbyak, with labels that are cheap enough to have
// millions, and with the calls of helpers, which are kept far from the code that usually runs.
#pragma once

#include <xbyak/xbyak.h>

#include <optional>
#include <span>
#include <vector>

#include "guest/compiler/abi.h"
#include "guest/compiler/step_forms.h"

// The address of a field of the CompiledContext.
#define TERCET_CONTEXT(field) (kMarks - sizeof(CompiledContext) + offsetof(CompiledContext, field))

namespace tercet::wasm::compiler {

using namespace Xbyak::util;

// A template may use rcx, rdx, rdi, xmm0 and xmm1 as it likes. `last` is in rax.
constexpr Xbyak::Reg64 kFrame = rbx;
constexpr Xbyak::Reg64 kMarks = rbp;
constexpr Xbyak::Reg64 kMemory = rsi;
constexpr Xbyak::Reg64 kFuel = r12;
constexpr Xbyak::Reg64 kGlobals = r14;
constexpr Xbyak::Reg64 kImage = r15;

inline Xbyak::Reg32e sized(const Xbyak::Reg& any, bool is_wide) {
  return Xbyak::Reg32e(any.getIdx(), is_wide ? 64 : 32);
}
inline Xbyak::Address slot(uint32_t number, bool is_wide = true) {
  return (is_wide ? qword : dword)[kFrame + (size_t{number} - kFrameBias) * sizeof(Value)];
}

class CodeWriter : public Xbyak::CodeGenerator {
 public:
  enum class Target : uint32_t {};
  // One of Xbyak's conditional jumps.
  using Condition = void (Xbyak::CodeGenerator::*)(const void*);

  explicit CodeWriter(std::span<char> buffer) : CodeGenerator(buffer.size(), buffer.data()) {}

  // The first of `count` consecutive ones.
  Target new_target(size_t count = 1);
  void bind(Target target) { offsets_[static_cast<size_t>(target)] = getSize(); }
  bool is_bound(Target target) const { return offsets_[static_cast<size_t>(target)] != 0; }
  void jump(Target target);
  void jump_if(Condition condition, Target target);
  void call_target(Target target);
  // Writes the target's offset in the image, as four bytes of data.
  void write_offset(Target target);
  // Jumps to entry number rcx of a table of such offsets.
  void jump_by_table(Target table);

  // The step that is being written.
  void set_step(const Cell* cell, uint32_t index);
  const Cell* cell() const { return cell_; }
  const Step& step() const { return cell_->step; }
  const StepForm& form() const { return *form_; }

  // Calls `use` with the register or the slot that holds an operand.
  template <class Use>
  void with_operand(Source source, uint32_t field, bool is_wide, Use use) {
    source == Source::kLast ? use(sized(rax, is_wide)) : use(slot(field, is_wide));
  }
  // `field` is the value itself for an immediate.
  void read(const Xbyak::Reg32e& into, Source source, uint64_t field);

  // The fuel register holds what was really left at this position. See guest/binary/code.h.
  int32_t position() const { return position_; }
  void assume_position(int32_t position) { position_ = position; }
  void advance_to(int32_t position);
  // The same, and hands the step over if no fuel is left there.
  void spend_fuel_to(int32_t position);

  // Where to jump so that the interpreter goes on with this step. It must have had no effect yet.
  Target hand_over();
  // Where to jump so that a helper is called. It comes back to `back`.
  Target call_helper(Helper helper, uint32_t detail, Target back,
                     std::optional<uint32_t> constant_line = {});
  // The same for a helper that carries out the whole step.
  Target delegate_step(Target back, Helper helper = Helper::kInterpret);
  // Makes that the step's only code.
  void always_delegate(Helper helper = Helper::kInterpret);

  Target trampoline(Helper helper) const {
    return Target{static_cast<uint32_t>(trampolines_) + static_cast<uint32_t>(helper)};
  }
  // Writes the helpers' calls, and resolves all targets.
  void finish();

 private:
  // Of the four bytes that end at `end`.
  struct Reference {
    uint32_t end;
    Target target;
  };
  struct Stub {
    Target entry;
    std::optional<Target> back;
    Helper helper;
    Site site;
    std::optional<uint32_t> constant_line;
  };

  void write_stub(const Stub& stub);
  Reference reference_to(Target target) const { return {static_cast<uint32_t>(getSize()), target}; }

  std::vector<uint32_t> offsets_;  // Of each target. The header is at zero, so no target is.
  std::vector<Reference> relative_;
  std::vector<Reference> absolute_;
  std::vector<Stub> stubs_;
  const Target trampolines_ = new_target(kHelpers);

  const Cell* cell_ = nullptr;
  uint32_t cell_index_ = 0;
  const StepForm* form_ = nullptr;
  int32_t position_ = 0;
};

}  // namespace tercet::wasm::compiler
