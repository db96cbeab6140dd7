// The form in which functions are run: threaded code for a register machine.
//
// A function's parameters, locals and operands are the slots of its frame. A step names its slots,
// so local.get, local.set and constants mostly vanish, and it ends by jumping to the next step's
// handler. A callee's frame begins at its arguments, so the whole stack is live up to its top.
//
// Straight code does no counting. Every place in a function has a `position`, the instructions
// that precede it in the text, and the fuel really left is always `fuel - position`. Only a jump,
// which changes the position without running anything, has to adjust `fuel`.
#pragma once

#include <cstdint>
#include <vector>

#include "guest/binary/types.h"

namespace tercet::wasm {

struct Machine;
union Cell;

using Slot = uint16_t;

// Six arguments, so that all stay in registers. `last` repeats the value most recently written to
// a slot, which spares the next step a round trip through memory.
using Handler = void (*)(const Cell* cell, Value* frame, Value last, int64_t fuel, char* memory,
                         Machine* machine);

// Where a step finds an operand. It is part of the handler's identity, not tested at run time.
enum class Source : uint8_t { kSlot, kLast, kImmediate };

// Usually `target = left op right`. Each step in steps.h says how it reads the fields.
struct Step {
  Handler handler;
  Slot target;
  Slot left;
  uint32_t right;
};

// Follows a step that transfers control. For a call, the last two describe the place of return.
struct Edge {
  int32_t distance;  // In bytes, from the step to its destination.
  int32_t cost;      // The position here, less the position there.
  int32_t position;  // There.
  uint32_t safe_point;
};

// Precedes a function's first step.
struct Prologue {
  Slot parameters;
  Slot locals;  // Parameters included.
  uint32_t frame_size;
  uint32_t signature;
  uint32_t safe_point;
};

union Cell {
  Step step;
  Edge edge;
  Prologue prologue;
  Value constant;
};
static_assert(sizeof(Cell) == 16);

// A call is a step and its edge.
constexpr size_t kCallCells = 2;

// A place where running may stop. There the frame's first `height` slots hold exactly the locals
// and operands that the specification says exist, and `last` is either unused or the top one.
struct SafePoint {
  uint32_t function;
  uint32_t cell;
  int32_t position;
  Slot height;
  bool follows_call;
};

struct Code {
  std::vector<Cell> cells;
  std::vector<int32_t> positions;  // Of each cell. Read only to date a trap.
  std::vector<uint8_t> spans;      // Of each step, the cells that its handler covers. For a Survey.
  std::vector<SafePoint> safe_points;
  std::vector<uint32_t> prologues;  // The cell of each function.
};

}  // namespace tercet::wasm
