// What can be done for a function's jumps once all their destinations are known. None of it changes
// what is counted for instructions, and all of it is right for any program, though most is for Go.
//
// Go has no goto to compile to. It sets a local, and branches to a loop that begins with a br_table
// on that local. Such a jump is sent straight to where the table would send it.
#pragma once

#include <span>

#include "guest/binary/code.h"

namespace tercet::wasm {

// Whether finish_jumps() has such a step pay for reaching distant code.
bool can_be_far(Handler step);

// For the last function of `code`, before it is fused. `steps` are the indices of its steps.
void finish_jumps(Code& code, std::span<const uint32_t> steps, uint32_t first_safe_point);

// The Guard that finish_jumps() may make of this Branch, or null.
Handler guard_for(Handler branch);

// Of a step that finish_jumps() expects to branch forward. Otherwise null.
const Cell* likely_destination(const Cell* step);

}  // namespace tercet::wasm
