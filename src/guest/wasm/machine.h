// The state behind an Instance, which the steps read and write.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "guest/binary/definition.h"
#include "guest/binary/limits.h"
#include "guest/memory/paged_memory.h"
#include "guest/memory/working_set.h"
#include "guest/wasm/cache_model.h"
#include "guest/wasm/linkage.h"
#include "guest/wasm/module.h"
#include "guest/wasm/native_code.h"
#include "guest/wasm/survey.h"

namespace tercet::wasm {

// Those that an instruction has dropped. A Go program has 100,000 active segments, which count as
// dropped from the start, and are neither listed here nor saved.
struct DroppedSegments {
  bool has(uint32_t segment) const { return segment < flags.size() && flags[segment]; }
  void add(uint32_t segment) {
    if (segment >= flags.size()) flags.resize(segment + 1);
    flags[segment] = true;
  }

  std::vector<bool> flags;
};

struct Machine {
  // Locals are cleared four at a time, so this many slots above a frame may be written.
  static constexpr size_t kStackSlack = 4;

  Machine(const Module& module, memory::PagedMemory& memory, const Linkage& linkage);

  // The active segments.
  Result<> initialize_tables();
  Result<> initialize_memory();

  Value evaluate(const ConstantExpression& expression) const;
  Reference reference_to(uint32_t function) const;
  uint64_t memory_limit() const;
  size_t table_entries() const;

  // Makes room for that many slots and calls in progress, which may move `stack`.
  // False if that is beyond the limits.
  bool reserve_stack(size_t slots, size_t depth);
  size_t call_depth() const { return caller_top - callers.data(); }

  // Runs from the safe point until `fuel` is spent or something else stops it.
  void resume(int64_t fuel);
  // The ways out of the steps. Each takes `fuel` as the steps keep it: see code.h.
  void stop_at(uint32_t point, const Value* top_frame, int64_t fuel) {
    safe_point = point;
    frame = top_frame - stack.data();
    instructions -= fuel - place().position;
  }
  void stop_with_trap(Trap reason, const Cell* cell, int64_t fuel);
  void stop_with_results(int64_t fuel);
  // See Instance::stack_trace(). `cell` is in the innermost call.
  std::vector<uint32_t> trace_from(const Cell* cell, size_t most = limits::kTracedCalls) const;
  uint32_t function_at(const Cell* cell) const;

  // Notes a cost that depends on the data, and returns it for the caller to count.
  uint64_t surcharge(uint64_t cost) {
    surcharges += cost;
    return cost;
  }

  const SafePoint& place() const { return definition.code.safe_points[safe_point]; }
  // The call that returns to `point`.
  const Cell* call_before(const SafePoint& point) const { return cells + point.cell - kCallCells; }
  // Of a waiting host call: its arguments, and then its results.
  size_t host_call_slot() const { return frame + call_before(place())->step.left; }
  // The slots of the stack that hold anything, when stopped.
  size_t live_slots() const;
  // What running uses, beside the code and the memory.
  void add_to(memory::GuestLines& lines) const;

  // What the steps use most comes first, within a byte's offset.
  uint64_t memory_size = 0;
  const uint8_t* page_states;
  const Value* stack_end = nullptr;
  const Cell** caller_top = nullptr;
  std::vector<const Cell*> callers;  // Up to caller_top: the calls in progress.
  std::vector<Value*> globals;
  const Cell* cells;
  Reference first_reference;
  std::vector<std::shared_ptr<Table>> tables;

  Module module;
  const Definition& definition;
  memory::PagedMemory& memory;
  std::vector<Reference> imported_references;
  std::vector<Value> own_globals;
  DroppedSegments dropped_elements;
  DroppedSegments dropped_data;
  std::vector<Value> stack;

  Stop status = Stop::kReturned;  // kLimit stands for "ready to go on".
  uint64_t instructions = 0;      // While running, what it will be when the fuel is spent.
  uint32_t safe_point = 0;
  size_t frame = 0;
  size_t result_count = 0;  // Of the outermost call.
  uint32_t host_function = 0;
  uint32_t host_signature = 0;
  Trap trap = Trap::kUnreachable;

  std::vector<uint32_t> trap_trace;
  const Cell* last_step;  // The one that last stopped at a safe point.
  std::unique_ptr<Survey> survey;

  size_t most_slots = limits::kStackSlots;
  size_t most_calls = limits::kCallDepth;
  bool has_refused_growth = false;
  bool charges_for_moves = false;
  uint64_t surcharges = 0;
  CacheModel cache;
  std::unique_ptr<NativeRunner> native;  // Null while its module has no NativeCode.
};

}  // namespace tercet::wasm
