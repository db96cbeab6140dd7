// Lays out a module's Code: keeps the position, makes safe points and resolves edges.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "guest/binary/code.h"
#include "guest/translator/fusion.h"

namespace tercet::wasm {

struct Label {
  std::optional<uint32_t> safe_point;                  // Once it is bound.
  std::vector<std::pair<uint32_t, uint32_t>> waiting;  // The cells of steps and their edges.
};

class Assembler {
 public:
  // `code_bytes` is the size of the functions in the file, by which room is reserved.
  explicit Assembler(size_t code_bytes);

  void begin_function(Slot parameters, Slot locals, uint32_t signature);
  void end_function(uint32_t frame_size);
  Code finish() &&;

  size_t cells() const { return code_.cells.size(); }
  int32_t position() const { return position_; }
  // Moves the position past instructions that take `cycles` in all. A stretch of code counts as its
  // number of instructions or as its cycles' worth, whichever is more.
  void count(int32_t instructions, int32_t cycles);
  // Where ways may join, so that the cycles left over on one of them pay for nothing on another.
  void begin_stretch() { stretch_ = {.start = position_}; }

  void add_step(const Step& step);

  // These belong to the step before them.
  void add_constant(Value constant);
  void add_edge(Label& label);
  // `height` is the frame's once the results are in. Only a direct call names its callee.
  void add_call_edge(Slot height, std::optional<uint32_t> callee);

  // Places the label, and a safe point, before the next step.
  void bind(Label& label, Slot height);

 private:
  struct DirectCall {
    uint32_t step;
    uint32_t callee;
  };

  struct Stretch {
    int32_t start = 0;
    int32_t instructions = 0;
    int32_t cycles = 0;
  };

  uint32_t add_cell(const Cell& cell);
  uint32_t add_safe_point(Slot height, bool follows_call);
  // Comes where a call or a conditional branch may arrive from far away.
  void add_fetch();
  void resolve(uint32_t step, uint32_t edge, uint32_t safe_point);

  const FusionTable& fusions_;
  Code code_;
  int32_t position_ = 0;
  Stretch stretch_;
  std::vector<uint32_t> steps_;    // Of the current function.
  uint32_t first_safe_point_ = 0;  // Likewise.
  std::vector<DirectCall> direct_calls_;
};

}  // namespace tercet::wasm
