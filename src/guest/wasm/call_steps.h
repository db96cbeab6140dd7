// The steps that enter and leave functions. In a call, `left` is the slot of the first argument.
#pragma once

#include "guest/wasm/bulk.h"
#include "guest/wasm/dispatch.h"

namespace tercet::wasm::steps {

// Enlarges the stack to `slots` and tries the call again, or traps.
[[gnu::noinline]] void grow_stack(const Cell* call, Value* frame, Value slots, int64_t fuel,
                                  char* memory, Machine* machine);
// An indirect call to a reference that is null or another instance's.
[[gnu::noinline]] void call_stranger(const Cell* call, Value* frame, Value reference, int64_t fuel,
                                     char*, Machine* machine);

// Calls do not use `last`, so one that is tried again loses nothing.
TERCET_INLINE void enter(Registers r, const Cell* function) {
  Machine& machine = *r.machine;
  const Prologue& callee = function->prologue;
  Value* frame = r.frame + r.cell->step.left;
  if (machine.stack_end - frame < callee.frame_size ||
      machine.caller_top == machine.callers.data() + machine.callers.size()) [[unlikely]] {
    return grow_stack(r.cell, r.frame, callee.frame_size, r.fuel, r.memory, r.machine);
  }
  *machine.caller_top++ = r.cell;
  for (Value *local = frame + callee.parameters, *end = frame + callee.locals; local < end;
       local += Machine::kStackSlack) {
    local[0] = local[1] = local[2] = local[3] = 0;
    asm("" : "+r"(local));  // Keeps the loop from becoming a call to memset, which spills.
  }
  r.fuel -= r.cell[1].edge.position;
  r.frame = frame;
  if (r.fuel <= 0) [[unlikely]]
    return stop(r, callee.safe_point);
  r.cell = function + 1;
  return Dispatch::run(r);
}

TERCET_INLINE void wait_for_host(Registers r, uint32_t function, uint32_t signature) {
  r.machine->status = Stop::kHostCall;
  r.machine->host_function = function;
  r.machine->host_signature = signature;
  return stop(r, r.cell[1].edge.safe_point);
}

// The edge leads to the callee's prologue.
struct CallDirect {
  template <class>
  TERCET_INLINE static void run(Registers r) {
    return enter(r, destination(r.cell, r.cell[1].edge));
  }
};

// Calls import number `right`.
struct CallHost {
  template <class>
  TERCET_INLINE static void run(Registers r) {
    const uint32_t function = r.cell->step.right;
    return wait_for_host(r, function, r.machine->definition.function_signatures[function]);
  }
};

// `target` is the slot of the index, and `right` holds the table and the expected signature.
struct CallIndirect {
  static uint32_t pack(uint32_t table, uint32_t signature) { return signature << 8 | table; }
  static uint32_t table_of(const Step& step) { return step.right & 0xff; }
  static uint32_t signature_of(const Step& step) { return step.right >> 8; }

  template <class>
  TERCET_INLINE static void run(Registers r) {
    const Step& step = r.cell->step;
    const std::vector<Reference>& entries = r.machine->tables[table_of(step)]->entries;
    const uint32_t index = r.frame[step.target];
    if (index >= entries.size()) [[unlikely]]
      return raise(r, Trap::kUndefinedElement);

    const std::vector<uint32_t>& prologues = r.machine->definition.code.prologues;
    const uint32_t function = entries[index] - r.machine->first_reference;
    if (function >= prologues.size()) [[unlikely]] {
      return call_stranger(r.cell, r.frame, entries[index], r.fuel, r.memory, r.machine);
    }
    const Cell* callee = r.machine->cells + prologues[function];
    if (callee->prologue.signature != signature_of(step)) [[unlikely]] {
      return raise(r, Trap::kSignatureMismatch);
    }
    return enter(r, callee);
  }
};

// The results are already at the bottom of the frame, and a single one is in `last` as well.
// `right` is the position.
struct Return {
  template <class>
  TERCET_INLINE static void run(Registers r) {
    Machine& machine = *r.machine;
    r.fuel -= r.cell->step.right;
    if (machine.call_depth() == 0) [[unlikely]]
      return machine.stop_with_results(r.fuel);

    const Cell* call = *--machine.caller_top;
    const Edge& edge = call[1].edge;
    r.frame -= call->step.left;
    r.fuel += edge.position;
    if (r.fuel <= edge.position) [[unlikely]]
      return stop(r, edge.safe_point);
    r.cell = call + kCallCells;
    return Dispatch::run(r);
  }
};

// An instruction of bulk.h, whose operands and result are the slots from `left` on. Its edge leads
// to itself, so there is a safe point before each piece of work.
template <bulk::Operation kOperation>
struct Bulk {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const Step& step = r.cell->step;
    const Edge& edge = r.cell[1].edge;
    if (r.fuel <= edge.position) [[unlikely]]
      return stop(r, edge.safe_point);

    const bulk::Outcome outcome =
        kOperation(*r.machine, r.frame + step.left, {step.right, step.target});
    if (outcome.trapped) [[unlikely]]
      return raise(r, outcome.trap);
    r.fuel -= outcome.cost;
    if (outcome.unfinished) return Dispatch::run(r);
    r.cell += 2;
    return Next::run(r);
  }
};

}  // namespace tercet::wasm::steps
