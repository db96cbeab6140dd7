// The instructions that work on a whole memory, table or segment.
//
// They cost in proportion to their size. One on memory does a bounded piece and leaves the rest as
// new operands, so that it can be stopped and saved half-way like any loop. Tables are small enough
// to be done at once.
#pragma once

#include <cstdint>

#include "guest/binary/types.h"

namespace tercet::wasm {
struct Machine;
}

namespace tercet::wasm::bulk {

struct Outcome {
  uint32_t cost = 0;  // Beyond the one for the instruction itself.
  bool unfinished = false;
  bool trapped = false;
  Trap trap{};
};

// The instruction's immediates.
struct Indices {
  uint32_t item;   // A function, a segment or a source table.
  uint32_t table;  // The table that is worked on.
};

// A result replaces the first operand.
using Function = Outcome(Machine& machine, Value* operands, Indices indices);
using Operation = Function*;

Function memory_size, memory_grow, memory_fill, memory_copy, memory_init, data_drop;
Function table_size, table_grow, table_fill, table_copy, table_init, element_drop;
Function table_get, table_set, function_reference;

}  // namespace tercet::wasm::bulk
