// A stopped machine as bytes, memory apart: no pointers, no dead slots, no sizes of buffers.
#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::wasm {

struct Machine;

Bytes save_core(const Machine& machine);

// `machine` is fresh, with its tables initialized. Whatever `bytes` holds, a machine that accepts
// it cannot be made to touch anything that is not its own.
Result<> restore_core(Machine& machine, ByteView bytes);

}  // namespace tercet::wasm
