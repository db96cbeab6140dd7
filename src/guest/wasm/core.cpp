#include "guest/wasm/core.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "guest/binary/limits.h"
#include "guest/wasm/machine.h"

namespace tercet::wasm {
namespace {

// Raise it when the translation numbers safe points differently, or a cost changes.
constexpr uint32_t kVersion = 4;
// A machine with a Format3Cache is still saved as this.
constexpr uint32_t kFormat3Version = 3;
// Backups are kept for years. This one numbers its safe points alike, and differs only in costs.
constexpr uint32_t kOldestVersion = 2;

// The CacheModel follows it.
struct Core {
  uint32_t version = kVersion;
  uint64_t instructions = 0;
  Stop status = Stop::kReturned;
  uint32_t detail = 0;          // The trap, or the import that is being called.
  uint32_t result_count = 0;    // Of the outermost call.
  std::vector<uint32_t> calls;  // The safe point of each frame, outermost first; or a trap's trace.
  std::vector<Value> stack;
  std::vector<Value> globals;
  uint64_t memory_size = 0;
  std::vector<std::optional<std::vector<Reference>>> modified_tables;
  std::vector<uint32_t> dropped_elements;
  std::vector<uint32_t> dropped_data;
  uint64_t surcharges = 0;

  TERCET_FIELDS(version, instructions, status, detail, result_count, calls, stack, globals,
                memory_size, modified_tables, dropped_elements, dropped_data, surcharges)
};

bool has_frames(Stop status) { return status == Stop::kLimit || status == Stop::kHostCall; }

std::vector<uint32_t> indices_of(const std::vector<bool>& flags) {
  std::vector<uint32_t> indices;
  for (uint32_t i = 0; i < flags.size(); ++i) {
    if (flags[i]) indices.push_back(i);
  }
  return indices;
}

bool restore_dropped(DroppedSegments& dropped, const std::vector<uint32_t>& indices, size_t count) {
  if (indices.size() > count) return false;
  for (const uint32_t index : indices) {
    if (index >= count) return false;
    dropped.add(index);
  }
  return true;
}

bool restore_memory_size(Machine& machine, uint64_t size) {
  if (size % kWasmPageSize != 0 || size < machine.memory.size() || size > machine.memory_limit()) {
    return false;
  }
  machine.memory.grow_to(size);
  return true;
}

bool restore_globals(Machine& machine, const Core& core) {
  if (core.globals.size() != machine.own_globals.size()) return false;
  std::ranges::copy(core.globals, machine.own_globals.begin());
  return true;
}

bool restore_tables(Machine& machine, const Core& core) {
  if (core.modified_tables.size() != machine.tables.size()) return false;
  for (size_t i = 0; i < machine.tables.size(); ++i) {
    if (!core.modified_tables[i]) continue;
    Table& table = *machine.tables[i];
    table.entries = *core.modified_tables[i];
    table.modified = true;
    if (table.entries.size() > table.maximum) return false;
  }
  return machine.table_entries() <= limits::kTableEntries;
}

// Slots are untyped and every use of one is checked, so safety needs only that the frames fit.
bool restore_frames(Machine& machine, const Core& core) {
  const Code& code = machine.definition.code;
  for (size_t depth = 0; depth < core.calls.size(); ++depth) {
    if (core.calls[depth] >= code.safe_points.size()) return false;
    machine.safe_point = core.calls[depth];
    const SafePoint& point = machine.place();
    const uint32_t frame_size = code.cells[code.prologues[point.function]].prologue.frame_size;
    if (!machine.reserve_stack(machine.frame + frame_size, core.calls.size() - 1)) return false;
    if (depth + 1 == core.calls.size()) return true;

    if (!point.follows_call) return false;
    const Cell* call = machine.call_before(point);
    *machine.caller_top++ = call;
    machine.frame += call->step.left;
  }
  return false;
}

bool restore_host_call(Machine& machine, uint32_t function) {
  if (function >= machine.definition.imported_functions) return false;
  if (!machine.place().follows_call) return false;
  machine.host_function = function;
  machine.host_signature = machine.definition.function_signatures[function];
  const Signature& signature = machine.definition.signature_of(function);
  const size_t slots = std::max(signature.parameters.size(), signature.results.size());
  return machine.reserve_stack(machine.host_call_slot() + slots, 0);
}

bool restore_execution(Machine& machine, const Core& core) {
  if (core.status > Stop::kTrapped || core.result_count > limits::kResults) return false;
  machine.status = core.status;
  machine.instructions = core.instructions;
  machine.surcharges = core.surcharges;
  machine.result_count = core.result_count;
  machine.reserve_stack(core.result_count, 0);
  if (has_frames(core.status) && !restore_frames(machine, core)) return false;
  if (core.status == Stop::kHostCall && !restore_host_call(machine, core.detail)) return false;
  if (core.status == Stop::kTrapped) {
    if (core.detail > static_cast<uint32_t>(Trap::kStackExhausted)) return false;
    machine.trap = static_cast<Trap>(core.detail);
    if (core.calls.size() > limits::kTracedCalls) return false;
    machine.trap_trace = core.calls;
  }
  if (core.stack.size() != machine.live_slots()) return false;
  std::ranges::copy(core.stack, machine.stack.begin());
  return true;
}

}  // namespace

Bytes save_core(const Machine& machine) {
  TERCET_CHECK(machine.first_reference == Linkage::kAlone);
  Core core{.version = machine.cache.is_of_format3() ? kFormat3Version : kVersion,
            .instructions = machine.instructions,
            .status = machine.status,
            .result_count = static_cast<uint32_t>(machine.result_count),
            .stack = {machine.stack.data(), machine.stack.data() + machine.live_slots()},
            .globals = machine.own_globals,
            .memory_size = machine.memory.size(),
            .dropped_elements = indices_of(machine.dropped_elements.flags),
            .dropped_data = indices_of(machine.dropped_data.flags),
            .surcharges = machine.surcharges};
  if (machine.status == Stop::kHostCall) core.detail = machine.host_function;
  if (machine.status == Stop::kTrapped) {
    core.detail = static_cast<uint32_t>(machine.trap);
    core.calls = machine.trap_trace;
  }
  if (has_frames(machine.status)) {
    for (const Cell* call : std::span(machine.callers).first(machine.call_depth())) {
      core.calls.push_back(call[1].edge.safe_point);
    }
    core.calls.push_back(machine.safe_point);
  }
  for (const auto& table : machine.tables) {
    core.modified_tables.push_back(table->modified ? std::optional(table->entries) : std::nullopt);
  }
  Bytes bytes = encode(core);
  machine.cache.save(bytes);
  return bytes;
}

Result<> restore_core(Machine& machine, ByteView bytes) {
  if (const auto version = Decoder(bytes).take<uint32_t>();
      version < kOldestVersion || version > kVersion) {
    return fail("the saved machine is of version {}, and this program reads {}", version, kVersion);
  }
  Decoder decoder(bytes);
  const auto core = decoder.take<Core>();
  if (core.version <= kFormat3Version) machine.cache.use_format3();
  if (!machine.cache.restore(decoder) || !decoder.ok() || !decoder.at_end())
    return fail("the saved machine is malformed");
  const bool fits = restore_memory_size(machine, core.memory_size) &&
                    restore_globals(machine, core) && restore_tables(machine, core) &&
                    restore_dropped(machine.dropped_elements, core.dropped_elements,
                                    machine.definition.element_segments.size()) &&
                    restore_dropped(machine.dropped_data, core.dropped_data,
                                    machine.definition.data_segments.size()) &&
                    restore_execution(machine, core);
  if (!fits) return fail("the saved machine does not fit the module or its limits");
  return {};
}

}  // namespace tercet::wasm
