// Holds machine code against the interpreter.
#pragma once

#include "wasm_kit/sandbox.h"

namespace tercet::wasm::kit {

bool can_run_machine_code();
void give_machine_code(const Module& module);

// Runs the plan on both engines, in the same random slices, until `budget`. After each slice they
// must have the same events and state. After some they exchange snapshots, or one is surveyed.
// Every fourth seed has the costs of format 3. An error says how they differed.
Result<> check_engines(ByteView binary, const std::vector<Invocation>& plan, uint64_t budget,
                       uint64_t seed);

}  // namespace tercet::wasm::kit
