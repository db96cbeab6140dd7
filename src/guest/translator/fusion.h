// Superinstructions. Jumping from one handler to the next costs more than most steps do, so common
// runs of steps have a handler that does them all.
//
// Only the first cell's handler is replaced. The others stay as they are, so a branch may still
// land among them, and fusion can change neither counts nor safe points nor saved state.
#pragma once

#include <span>

#include "guest/binary/code.h"

namespace tercet::wasm {

class FusionTable;

// For a module whose functions take that much of its file.
const FusionTable& fusion_table_for(size_t code_bytes);

// `steps` are the indices of one function's steps among the cells, in order. That function is the
// last.
void fuse(Code& code, std::span<const uint32_t> steps, const FusionTable& table);

}  // namespace tercet::wasm
