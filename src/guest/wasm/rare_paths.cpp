// What the steps do seldom, kept out of line so that their common paths need no stack frame.
#include "guest/wasm/call_steps.h"

namespace tercet::wasm::steps {

void stop_at(const Cell* cell, Value* frame, Value safe_point, int64_t fuel, char*,
             Machine* machine) {
  machine->last_step = cell;
  machine->stop_at(safe_point, frame, fuel);
}

void stop_with_trap(const Cell* cell, Value*, Value trap, int64_t fuel, char*, Machine* machine) {
  machine->stop_with_trap(static_cast<Trap>(trap), cell, fuel);
}

void grow_stack(const Cell* call, Value* frame, Value slots, int64_t fuel, char* memory,
                Machine* machine) {
  const size_t offset = frame - machine->stack.data();
  if (!machine->reserve_stack(offset + call->step.left + slots, machine->call_depth() + 1)) {
    return machine->stop_with_trap(Trap::kStackExhausted, call, fuel);
  }
  return Dispatch::run({call, machine->stack.data() + offset, 0, fuel, memory, machine});
}

void call_stranger(const Cell* call, Value* frame, Value reference, int64_t fuel, char* memory,
                   Machine* machine) {
  const Registers r{call, frame, 0, fuel, memory, machine};
  if (reference == 0 || machine->first_reference == Linkage::kAlone) {
    return raise(r, Trap::kUninitializedElement);
  }
  return wait_for_host(r, reference, CallIndirect::signature_of(call->step));
}

}  // namespace tercet::wasm::steps
