#include "guest/wasm/bulk.h"

#include <algorithm>
#include <cstring>

#include "guest/binary/costs.h"
#include "guest/binary/limits.h"
#include "guest/wasm/machine.h"

namespace tercet::wasm::bulk {
namespace {

constexpr Value kRefused = 0xffffffff;
constexpr Outcome kOutsideMemory{.trapped = true, .trap = Trap::kMemoryOutOfBounds};
constexpr Outcome kOutsideTable{.trapped = true, .trap = Trap::kTableOutOfBounds};

// The operands of a fill, a copy or an init. For a fill, `from` is the value.
struct Transfer {
  explicit Transfer(const Value* operands)
      : to(operands[0]), from(operands[1]), count(operands[2]) {}

  bool fits_target(size_t size) const { return uint64_t{to} + count <= size; }
  bool fits_source(size_t size) const { return uint64_t{from} + count <= size; }
  uint32_t piece() const { return std::min(count, costs::kBytesBetweenSafePoints); }

  // Leaves the rest as the operands, with `to` and `from` moved on as given. `misses` is
  // what the cache model charged.
  Outcome finish_piece(Value* operands, uint32_t to_step, uint32_t from_step,
                       uint64_t misses) const {
    operands[0] = to + to_step;
    operands[1] = from + from_step;
    operands[2] = count - piece();
    return {.cost = static_cast<uint32_t>(misses) + piece() / costs::kBytesPerInstruction,
            .unfinished = count > piece()};
  }

  uint32_t to;
  uint32_t from;
  uint32_t count;
};

uint64_t charge_misses(Machine& machine, uint64_t address, uint64_t size) {
  return machine.surcharge(machine.cache.access(address, size));
}

Outcome wrote_entries(Table& table, uint32_t count) {
  table.modified = true;
  return {.cost = count / costs::kTableEntriesPerInstruction};
}

}  // namespace

Outcome memory_size(Machine& machine, Value* operands, Indices) {
  operands[0] = machine.memory_size / kWasmPageSize;
  return {};
}

// The address space was reserved at the start, so only the guest's own limit can refuse this.
Outcome memory_grow(Machine& machine, Value* operands, Indices) {
  const uint64_t size = machine.memory_size + static_cast<uint32_t>(operands[0]) * kWasmPageSize;
  if (size > machine.memory_limit()) {
    operands[0] = kRefused;
    // To ask for so much at once is greed, and says nothing of how full the heap is.
    machine.has_refused_growth |= size - machine.memory_size <= machine.memory_limit() / 2;
    return {};
  }
  operands[0] = machine.memory_size / kWasmPageSize;
  machine.memory.grow_to(size);
  machine.memory_size = size;
  return {};
}

Outcome memory_fill(Machine& machine, Value* operands, Indices) {
  const Transfer fill(operands);
  if (!fill.fits_target(machine.memory_size)) return kOutsideMemory;
  std::memset(machine.memory.write(fill.to, fill.piece()), fill.from & 0xff, fill.piece());
  return fill.finish_piece(operands, fill.piece(), 0,
                           charge_misses(machine, fill.to, fill.piece()));
}

Outcome memory_copy(Machine& machine, Value* operands, Indices) {
  const Transfer copy(operands);
  if (!copy.fits_target(machine.memory_size) || !copy.fits_source(machine.memory_size)) {
    return kOutsideMemory;
  }
  // The ranges may overlap, so a copy upwards starts with its last piece.
  const bool upwards = copy.to > copy.from;
  const size_t skip = upwards ? copy.count - copy.piece() : 0;
  machine.memory.write(copy.to + skip, machine.memory.read(copy.from + skip, copy.piece()));
  const uint32_t step = upwards ? 0 : copy.piece();
  const uint64_t reading = charge_misses(machine, copy.from + skip, copy.piece());
  const uint64_t writing = charge_misses(machine, copy.to + skip, copy.piece());
  return copy.finish_piece(operands, step, step, reading + writing);
}

Outcome memory_init(Machine& machine, Value* operands, Indices indices) {
  const Transfer init(operands);
  const DataSegment& segment = machine.definition.data_segments[indices.item];
  ByteView bytes = segment.bytes;
  if (segment.offset || machine.dropped_data.has(indices.item)) bytes = {};
  if (!init.fits_target(machine.memory_size) || !init.fits_source(bytes.size())) {
    return kOutsideMemory;
  }
  machine.memory.write(init.to, bytes.substr(init.from, init.piece()));
  return init.finish_piece(operands, init.piece(), init.piece(),
                           charge_misses(machine, init.to, init.piece()));
}

Outcome data_drop(Machine& machine, Value*, Indices indices) {
  machine.dropped_data.add(indices.item);
  return {};
}

Outcome table_size(Machine& machine, Value* operands, Indices indices) {
  operands[0] = machine.tables[indices.table]->entries.size();
  return {};
}

Outcome table_grow(Machine& machine, Value* operands, Indices indices) {
  Table& table = *machine.tables[indices.table];
  const size_t size = table.entries.size();
  const uint32_t count = operands[1];
  if (size + count > table.maximum || machine.table_entries() + count > limits::kTableEntries) {
    operands[0] = kRefused;
    return {};
  }
  table.entries.resize(size + count, operands[0]);
  operands[0] = size;
  return wrote_entries(table, count);
}

Outcome table_fill(Machine& machine, Value* operands, Indices indices) {
  Table& table = *machine.tables[indices.table];
  const Transfer fill(operands);
  if (!fill.fits_target(table.entries.size())) return kOutsideTable;
  std::fill_n(table.entries.begin() + fill.to, fill.count, fill.from);
  return wrote_entries(table, fill.count);
}

Outcome table_copy(Machine& machine, Value* operands, Indices indices) {
  Table& table = *machine.tables[indices.table];
  const std::vector<Reference>& source = machine.tables[indices.item]->entries;
  const Transfer copy(operands);
  if (!copy.fits_target(table.entries.size()) || !copy.fits_source(source.size())) {
    return kOutsideTable;
  }
  if (copy.count > 0) {
    std::memmove(&table.entries[copy.to], &source[copy.from], copy.count * sizeof(Reference));
  }
  return wrote_entries(table, copy.count);
}

Outcome table_init(Machine& machine, Value* operands, Indices indices) {
  Table& table = *machine.tables[indices.table];
  const Transfer init(operands);
  const ElementSegment& segment = machine.definition.element_segments[indices.item];
  std::span elements(segment.elements);
  if (!segment.is_passive || machine.dropped_elements.has(indices.item)) elements = {};
  if (!init.fits_target(table.entries.size()) || !init.fits_source(elements.size())) {
    return kOutsideTable;
  }
  for (uint32_t i = 0; i < init.count; ++i) {
    table.entries[init.to + i] = machine.evaluate(elements[init.from + i]);
  }
  Outcome outcome = wrote_entries(table, init.count);
  outcome.cost += init.count * costs::kInstructionsPerElement;
  return outcome;
}

Outcome element_drop(Machine& machine, Value*, Indices indices) {
  machine.dropped_elements.add(indices.item);
  return {};
}

Outcome table_get(Machine& machine, Value* operands, Indices indices) {
  const Table& table = *machine.tables[indices.table];
  const uint32_t index = operands[0];
  if (index >= table.entries.size()) return kOutsideTable;
  operands[0] = table.entries[index];
  return {};
}

Outcome table_set(Machine& machine, Value* operands, Indices indices) {
  Table& table = *machine.tables[indices.table];
  const uint32_t index = operands[0];
  if (index >= table.entries.size()) return kOutsideTable;
  table.entries[index] = operands[1];
  return wrote_entries(table, 1);
}

Outcome function_reference(Machine& machine, Value* operands, Indices indices) {
  operands[0] = machine.reference_to(indices.item);
  return {};
}

}  // namespace tercet::wasm::bulk
