// WebAssembly's operand stack as the translator imagines it.
//
// Every operand has a home, the slot that its depth gives it, but a constant or a local's value is
// not copied there until it must be: the step that uses it reads it from where it already is.
#pragma once

#include <optional>
#include <vector>

#include "guest/translator/assembler.h"

namespace tercet::wasm {

struct Operand {
  static Operand in(Slot slot) { return {.slot = slot}; }
  static Operand of(Value constant) { return {.constant = constant}; }

  bool is_in(Slot place) const { return !constant && slot == place; }
  bool is_at_home() const { return is_in(home) && !needs_wrap; }

  std::optional<Value> constant;
  Slot slot = 0;  // Where it is, unless it is a constant.
  Slot home = 0;
  bool needs_wrap = false;  // It is an i32, and its slot has rubbish above that.
};

class OperandStack {
 public:
  OperandStack(Assembler& assembler, Slot locals)
      : assembler_(assembler), locals_(locals), frame_size_(locals) {}

  // The first slot that is not in use.
  Slot height() const { return locals_ + operands_.size(); }
  size_t frame_size() const { return frame_size_; }

  void push(Operand operand);
  Operand pop();
  // For a step that reads no more bits than the operand's type has, and so needs no wrap.
  Operand pop_loosely();
  // Drops what is above `height`, and pushes `count` operands that are already at home.
  void reset(Slot height, size_t count);

  // Sends every operand home, as safe points and joins of control need.
  void settle();
  // Sends home those that stand for a local which is about to change.
  void detach_from(Slot local);
  // Sends a popped constant home, for a step that cannot take it as an immediate.
  void materialize(Operand& operand);
  void copy(const Operand& operand, Slot target);
  // Places a label here. Whatever jumps to it leaves nothing in the `last` register.
  void bind(Label& label);

  // How the very next step can read the operand.
  Source source_of(const Operand& operand) const;
  // Of a step's two forms, the one that goes with that. The operand must not be a constant.
  Handler choose(const Operand& operand, Handler from_slot, Handler from_last) const {
    return source_of(operand) == Source::kLast ? from_last : from_slot;
  }
  // Which slot the `last` register now repeats, if any.
  void set_last(std::optional<Slot> slot) { last_ = slot; }

 private:
  void send_home(Operand& operand);

  Assembler& assembler_;
  Slot locals_;
  size_t frame_size_;
  std::vector<Operand> operands_;
  size_t settled_ = 0;  // This many, from the bottom, are known to be at home.
  std::optional<Slot> last_;
};

}  // namespace tercet::wasm
