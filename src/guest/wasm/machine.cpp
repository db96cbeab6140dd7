#include "guest/wasm/machine.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "guest/binary/limits.h"

namespace tercet::wasm {

Machine::Machine(const Module& module, memory::PagedMemory& memory, const Linkage& linkage)
    : page_states(memory.page_states()),
      globals(linkage.globals),
      cells(module.definition().code.cells.data()),
      first_reference(linkage.first_reference),
      tables(linkage.tables),
      module(module),
      definition(module.definition()),
      memory(memory),
      imported_references(linkage.functions),
      last_step(cells) {
  own_globals.reserve(definition.globals.size());
  for (const Global& global : definition.globals) {
    if (global.initial) globals.push_back(&own_globals.emplace_back(evaluate(*global.initial)));
  }
  for (const TableType& type : std::span(definition.tables).subspan(tables.size())) {
    tables.push_back(std::make_shared<Table>(
        Table{.entries = std::vector<Reference>(type.extent.initial),
              .maximum = type.extent.maximum.value_or(std::numeric_limits<uint32_t>::max())}));
  }
}

Result<> Machine::initialize_tables() {
  for (const ElementSegment& segment : definition.element_segments) {
    if (!segment.offset) continue;
    std::vector<Reference>& entries = tables[segment.table]->entries;
    uint64_t at = static_cast<uint32_t>(evaluate(*segment.offset));
    if (at + segment.elements.size() > entries.size()) {
      return fail("{}: {} elements at {} do not fit a table of {}",
                  to_string(Trap::kTableOutOfBounds), segment.elements.size(), at, entries.size());
    }
    for (const ConstantExpression& element : segment.elements) entries[at++] = evaluate(element);
  }
  return {};
}

Result<> Machine::initialize_memory() {
  for (const DataSegment& segment : definition.data_segments) {
    if (!segment.offset) continue;
    const uint32_t at = evaluate(*segment.offset);
    if (!memory.contains(at, segment.bytes.size())) {
      return fail("{}: {} bytes of data at {} do not fit a memory of {}",
                  to_string(Trap::kMemoryOutOfBounds), segment.bytes.size(), at, memory.size());
    }
    memory.write(at, segment.bytes);
  }
  return {};
}

Value Machine::evaluate(const ConstantExpression& expression) const {
  using enum ConstantExpression::Kind;
  if (expression.kind == kGlobal) return *globals[expression.operand];
  if (expression.kind == kFunction) return reference_to(expression.operand);
  return expression.operand;
}

Reference Machine::reference_to(uint32_t function) const {
  return function < imported_references.size() ? imported_references[function]
                                               : first_reference + function;
}

uint64_t Machine::memory_limit() const {
  if (!definition.memory) return 0;
  constexpr uint32_t kAddressablePages = 1 << 16;
  return std::min<uint64_t>(memory.capacity(),
                            definition.memory->maximum.value_or(kAddressablePages) * kWasmPageSize);
}

size_t Machine::table_entries() const {
  size_t total = 0;
  for (const auto& table : tables) total += table->entries.size();
  return total;
}

bool Machine::reserve_stack(size_t slots, size_t depth) {
  // Rounding up never passes a limit, so the steps need compare with what is allocated only.
  static_assert(std::has_single_bit(limits::kStackSlots) &&
                std::has_single_bit(limits::kCallDepth) &&
                std::has_single_bit(limits::kFormat5StackSlots) &&
                std::has_single_bit(limits::kFormat5CallDepth));
  if (slots > most_slots || depth > most_calls) return false;

  stack.resize(std::max(stack.size(), std::bit_ceil(slots) + kStackSlack));
  stack_end = stack.data() + stack.size() - kStackSlack;
  const size_t in_progress = call_depth();
  callers.resize(std::max(callers.size(), std::bit_ceil(depth)));
  caller_top = callers.data() + in_progress;
  return true;
}

void Machine::resume(int64_t fuel) {
  const SafePoint& point = place();
  const Cell* cell = cells + point.cell;
  Value* top_frame = stack.data() + frame;
  memory_size = memory.size();
  instructions += fuel;
  cell->step.handler(cell, top_frame, point.height > 0 ? top_frame[point.height - 1] : 0,
                     fuel + point.position, memory.unchecked_data(), this);
}

void Machine::stop_with_trap(Trap reason, const Cell* cell, int64_t fuel) {
  status = Stop::kTrapped;
  trap = reason;
  trap_trace = trace_from(cell);
  instructions -= fuel - definition.code.positions[cell - cells];
}

uint32_t Machine::function_at(const Cell* cell) const {
  const std::vector<uint32_t>& prologues = definition.code.prologues;
  return std::ranges::upper_bound(prologues, cell - cells) - prologues.begin() - 1;
}

std::vector<uint32_t> Machine::trace_from(const Cell* cell, size_t most) const {
  std::vector<uint32_t> functions;
  for (size_t depth = call_depth();; cell = callers[--depth]) {
    functions.push_back(function_at(cell));
    if (depth == 0 || functions.size() == most) return functions;
  }
}

void Machine::stop_with_results(int64_t fuel) {
  status = Stop::kReturned;
  instructions -= fuel;
}

size_t Machine::live_slots() const {
  switch (status) {
    case Stop::kLimit:
      return frame + place().height;
    case Stop::kHostCall:
      return host_call_slot() + definition.signatures[host_signature].parameters.size();
    case Stop::kReturned:
      return result_count;
    case Stop::kTrapped:
      break;
  }
  return 0;
}

void Machine::add_to(memory::GuestLines& lines) const {
  lines.data.add(this, reinterpret_cast<const char*>(&cache) - reinterpret_cast<const char*>(this));
  cache.add_to(lines.data);
  lines.data.add_object(native);
  if (native) native->add_to(lines.data);
  lines.data.add_object(memory);
  lines.code.add_object(definition);
  lines.data.add_items(stack);
  lines.data.add_items(callers);
  lines.data.add_items(globals);
  lines.data.add_items(own_globals);
  lines.code.add(definition.function_signatures.data(),
                 definition.imported_functions * sizeof(uint32_t));
}

}  // namespace tercet::wasm
