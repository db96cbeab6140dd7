// How long each instruction can take in this interpreter, in the cycles of costs.h, when its data
// is in the processor's cache. The figures come from benchmarks/clock.
#pragma once

#include <wabt/ir.h>

#include <cstdint>

namespace tercet::wasm {

int32_t cycles_of(const wabt::Expr& instruction);

}  // namespace tercet::wasm
