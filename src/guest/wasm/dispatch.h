// How steps are strung together.
//
// A step is a type with `template <class Next> static void run(Registers)`, which does its work and
// goes on with Next::run. Inlined into a handler, that becomes a jump to the next cell's handler,
// or, when several steps are fused into one handler, no jump at all.
#pragma once

#include "guest/binary/code.h"
#include "guest/wasm/machine.h"
#include "guest/wasm/numeric.h"

#define TERCET_INLINE [[gnu::always_inline]] inline

namespace tercet::wasm::steps {

struct Registers {
  const Cell* cell;
  Value* frame;
  Value last;
  int64_t fuel;
  char* memory;
  Machine* machine;
};

template <class... Steps>
struct Sequence {
  TERCET_INLINE static void run(Registers r) {
    return r.cell->step.handler(r.cell, r.frame, r.last, r.fuel, r.memory, r.machine);
  }
};

template <class First, class... Rest>
struct Sequence<First, Rest...> {
  TERCET_INLINE static void run(Registers r) { return First::template run<Sequence<Rest...>>(r); }
};

// Goes on with whichever step is at r.cell.
using Dispatch = Sequence<>;

template <class... Steps>
void handler(const Cell* cell, Value* frame, Value last, int64_t fuel, char* memory,
             Machine* machine) {
  return Sequence<Steps...>::run({cell, frame, last, fuel, memory, machine});
}

template <class T, Source kSource>
TERCET_INLINE T read(Registers r, uint32_t field) {
  if constexpr (kSource == Source::kSlot) return numeric::from_value<T>(r.frame[field]);
  if constexpr (kSource == Source::kLast) return numeric::from_value<T>(r.last);
  return numeric::from_value<T>(field);
}

// The ways out are shaped like handlers, with the detail in place of `last`, so that a step
// reaches them by one jump and shuffles no register for their sake.
[[gnu::noinline]] void stop_at(const Cell*, Value* frame, Value safe_point, int64_t fuel, char*,
                               Machine* machine);
[[gnu::noinline]] void stop_with_trap(const Cell* cell, Value*, Value trap, int64_t fuel, char*,
                                      Machine* machine);

// For a step that has had no effect yet: charges for the address, and begins the step again.
// The address is worked out anew here, since keeping it would cost the common path a register.
template <uint64_t (*kAddress)(Registers)>
[[gnu::noinline]] void charge_miss(const Cell* cell, Value* frame, Value last, int64_t fuel,
                                   char* memory, Machine* machine) {
  Registers r{cell, frame, last, fuel, memory, machine};
  r.fuel -= machine->surcharge(machine->cache.access(kAddress(r)));
  return Dispatch::run(r);
}

template <uint64_t (*kAddress)(Registers)>
TERCET_INLINE void miss(Registers r) {
  return charge_miss<kAddress>(r.cell, r.frame, r.last, r.fuel, r.memory, r.machine);
}

TERCET_INLINE void stop(Registers r, uint32_t safe_point) {
  return stop_at(r.cell, r.frame, safe_point, r.fuel, r.memory, r.machine);
}

TERCET_INLINE void raise(Registers r, Trap trap) {
  return stop_with_trap(r.cell, r.frame, static_cast<Value>(trap), r.fuel, r.memory, r.machine);
}

// Writes the step's result to its target and goes on.
template <class Next, size_t kCells = 1, class T>
TERCET_INLINE void produce(Registers r, T result) {
  r.last = r.frame[r.cell->step.target] = numeric::to_value(result);
  r.cell += kCells;
  return Next::run(r);
}

template <class Next, size_t kCells = 1, class T>
TERCET_INLINE void produce(Registers r, numeric::Checked<T> result) {
  if (result.trapped) [[unlikely]]
    return raise(r, result.trap);
  return produce<Next, kCells>(r, result.value);
}

TERCET_INLINE const Cell* destination(const Cell* step, const Edge& edge) {
  return reinterpret_cast<const Cell*>(reinterpret_cast<const char*>(step) + edge.distance);
}

template <class Next = Dispatch>
TERCET_INLINE void follow(Registers r, const Edge& edge) {
  r.fuel -= edge.cost;
  if (r.fuel <= edge.position) [[unlikely]]
    return stop(r, edge.safe_point);
  r.cell = destination(r.cell, edge);
  return Next::run(r);
}

}  // namespace tercet::wasm::steps
