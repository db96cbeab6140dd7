// What compiled code and the CompiledRunner that calls it agree on.
//
// An image has no addresses in it, so it can be made in one process and mapped in another. It is an
// ImageHeader, the offset of each safe point's code, a CompiledFunction for each function, and
// code.
#pragma once

#include <array>
#include <cstdint>

#include "guest/binary/code.h"
#include "guest/binary/limits.h"

namespace tercet::wasm::compiler {

struct ImageHeader {
  // These two tell an image of another module.
  uint32_t cells;
  uint32_t safe_points;
  uint32_t size;   // Its compiler may have been killed while it wrote.
  uint32_t enter;  // The offset of an Enter.
};

struct CompiledFunction {
  uint32_t signature;
  uint32_t offset;
};

// One byte for each line that an instruction can name. Only a line that is within the memory and
// in the CacheModel's first level has a mark. So one comparison stands for the interpreter's three
// checks: of the bounds, of the model, and that a page's first write has been announced.
enum LineMark : uint8_t {
  kNoMark,
  kReadable,
  // The first line of a page. A store that ends in it may begin on a page that is not yet writable.
  kWritableWithin,
  kWritable,
};

// What compiled code calls when its own quick way does not apply.
enum class Helper : uint8_t {
  kHandOver,    // The interpreter goes on with this step.
  kRefuseCall,  // Likewise with the call that has just been made, for which the stack is too small.
  kLoad,        // Of `line`.
  kStore,       // Of `line`, from the address `index` + Site::detail on.
  kFetchCode,   // Of `line`.
  kArrive,      // The same at the end of a far jump. Site::detail is the safe point.
  kInterpret,   // One step that neither jumps nor traps. Site::detail is its index in step_forms().
  kBulk,        // Likewise.
};
constexpr size_t kHelpers = 8;

// Follows a helper's call in the code, after the jump back, or a breakpoint if it never comes back.
struct Site {
  uint32_t cell;
  int32_t position;  // At which `fuel` was what was really left.
  uint32_t detail;
};
constexpr size_t kJumpSize = 5;
constexpr size_t kBreakpointSize = 1;

// Compiled code addresses a frame from this slot, so that one byte reaches 32 of them.
constexpr int kFrameBias = 16;
// A call takes this much of the native stack: the index of its cell, and the return address.
constexpr int kNativeFrameSize = 16;

class CompiledRunner;

// It lies just before the marks, so that one register reaches both. What is used most comes last.
struct CompiledContext {
  struct TableView {
    const uint32_t* entries;
    uint64_t size;
  };
  // `stack` points to the return address of the helper's call. False has compiled code return.
  using Call = bool (*)(CompiledRunner& runner, const char* const* stack);

  std::array<TableView, limits::kTables> tables;
  std::array<Call, kHelpers> helpers;
  CompiledRunner* runner;
  const char* image;
  char* memory;
  Value* globals;

  // The registers, outside compiled code.
  Value* frame;
  Value last;
  int64_t fuel;
  uint64_t index;
  uint64_t line;

  // The calls that were in progress when compiled code was entered, and still are.
  const Cell** callers;
  const Cell** caller_top;
  const uint64_t* native_stack_base;
  uint64_t native_stack_limit;  // Enter takes it as relative to the base.
  const Value* stack_end;
  uint32_t first_reference;
  uint32_t index_mask;
};

// Runs from `target` on. True if the outermost call has returned, and false if a helper said so.
using Enter = bool (*)(uint8_t* marks, const char* target);

}  // namespace tercet::wasm::compiler
