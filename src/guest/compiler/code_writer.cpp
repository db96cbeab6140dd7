#include "guest/compiler/code_writer.h"

#include "common/base/check.h"

namespace tercet::wasm::compiler {

CodeWriter::Target CodeWriter::new_target(size_t count) {
  offsets_.resize(offsets_.size() + count);
  return static_cast<Target>(offsets_.size() - count);
}

void CodeWriter::jump(Target target) {
  jmp(getCurr(), T_NEAR);
  relative_.push_back(reference_to(target));
}

void CodeWriter::jump_if(Condition condition, Target target) {
  (this->*condition)(getCurr());
  relative_.push_back(reference_to(target));
}

void CodeWriter::call_target(Target target) {
  call(getCurr());
  relative_.push_back(reference_to(target));
}

void CodeWriter::write_offset(Target target) {
  dd(0);
  absolute_.push_back(reference_to(target));
}

void CodeWriter::jump_by_table(Target table) {
  mov(ecx, dword[kImage + rcx * sizeof(uint32_t) + INT32_MAX]);  // It ends with its displacement.
  absolute_.push_back(reference_to(table));
  add(rcx, kImage);
  jmp(rcx);
}

void CodeWriter::set_step(const Cell* cell, uint32_t index) {
  cell_ = cell;
  cell_index_ = index;
  form_ = &form_of(cell->step.handler);
}

void CodeWriter::read(const Xbyak::Reg32e& into, Source source, uint64_t field) {
  if (source == Source::kImmediate) return mov(into, field);
  if (source == Source::kSlot) return mov(into, slot(field, into.isBit(64)));
  if (into.getIdx() != rax.getIdx()) mov(into, sized(rax, into.isBit(64)));
}

void CodeWriter::advance_to(int32_t position) {
  TERCET_CHECK(position >= position_);
  if (position > position_) sub(kFuel, position - position_);
  position_ = position;
}

void CodeWriter::spend_fuel_to(int32_t position) {
  position == position_ ? test(kFuel, kFuel) : advance_to(position);
  jump_if(&CodeWriter::jle, hand_over());
}

CodeWriter::Target CodeWriter::hand_over() {
  if (stubs_.empty() || stubs_.back().back || stubs_.back().site.cell != cell_index_ ||
      stubs_.back().site.position != position_) {
    stubs_.push_back({new_target(), {}, Helper::kHandOver, {cell_index_, position_, 0}});
  }
  return stubs_.back().entry;
}

CodeWriter::Target CodeWriter::call_helper(Helper helper, uint32_t detail, Target back,
                                           std::optional<uint32_t> constant_line) {
  stubs_.push_back({new_target(), back, helper, {cell_index_, position_, detail}, constant_line});
  return stubs_.back().entry;
}

CodeWriter::Target CodeWriter::delegate_step(Target back, Helper helper) {
  return call_helper(helper, form_ - step_forms().data(), back);
}

void CodeWriter::always_delegate(Helper helper) {
  const Target back = new_target();
  delegate_step(back, helper);
  write_stub(stubs_.back());
  stubs_.pop_back();
  bind(back);
}

void CodeWriter::write_stub(const Stub& stub) {
  bind(stub.entry);
  if (stub.constant_line) {
    mov(edi, *stub.constant_line);
    xor_(ecx, ecx);
  }
  call_target(trampoline(stub.helper));
  stub.back ? jump(*stub.back) : int3();  // So the site is never run, not even ahead.
  db(reinterpret_cast<const uint8_t*>(&stub.site), sizeof stub.site);
}

void CodeWriter::finish() {
  for (const Stub& stub : stubs_) write_stub(stub);
  const auto offset_of = [this](Target target) {
    TERCET_CHECK(is_bound(target));
    return offsets_[static_cast<size_t>(target)];
  };
  constexpr size_t kSize = sizeof(uint32_t);
  for (const auto [end, target] : relative_) rewrite(end - kSize, offset_of(target) - end, kSize);
  for (const auto [end, target] : absolute_) rewrite(end - kSize, offset_of(target), kSize);
}

}  // namespace tercet::wasm::compiler
