#include "guest/wasm/survey.h"

#include <algorithm>

#include "common/model/snapshot.h"
#include "guest/wasm/machine.h"

namespace tercet::wasm {
namespace {

// Only the beginning of a longer stretch is noted: the processor learns to fetch the rest ahead.
constexpr uint32_t kLongestStretch = 64;
// A handler's length is not known. This is about what its common path takes.
constexpr size_t kHandlerBytes = 40;
constexpr size_t kHandlerBytesPerCell = 24;

template <class Container>
auto sorted(const Container& items) {
  std::vector<std::pair<uint32_t, uint32_t>> pairs(items.begin(), items.end());
  std::ranges::sort(pairs);
  return pairs;
}

void add_stretch(const Code& code, uint32_t first, uint32_t last,
                 memory::WorkingSet::Builder& set) {
  // A function's prologue is before its first step, and a step's edge is after it.
  const size_t end = std::min<size_t>(last + kCallCells + 1, code.cells.size());
  set.add(&code.cells[first - 1], (end - first + 1) * sizeof(Cell));
  for (uint32_t cell = first; cell <= last && code.spans[cell] > 0; cell += code.spans[cell]) {
    set.add(reinterpret_cast<const void*>(code.cells[cell].step.handler),
            kHandlerBytes + code.spans[cell] * kHandlerBytesPerCell);
  }
}

}  // namespace

void Survey::watch(Machine& machine) {
  if (is_watching()) end_watch(machine);
  ++watches_;
  stretches_left_ = kStretchesPerWatch;
  machine.cache.begin_watch();
}

void Survey::step(Machine& machine) {
  const uint32_t point = machine.safe_point, first = machine.place().cell;
  machine.resume(1);
  const auto last = static_cast<uint32_t>(machine.last_step - machine.cells);
  const size_t limit =
      std::min<size_t>(first + kLongestStretch, machine.definition.code.cells.size() - 1);
  stretches_.emplace(point, std::clamp<uint32_t>(last, first, limit));
  if (machine.status == Stop::kHostCall)
    host_calls_.emplace(machine.safe_point, machine.host_signature);
  if (--stretches_left_ == 0) end_watch(machine);
}

void Survey::end_watch(Machine& machine) {
  stretches_left_ = 0;
  for (const uint32_t line : machine.cache.watched_lines()) ++sightings_[line];
}

void Survey::conclude(Machine& machine, memory::GuestLines& lines) {
  if (is_watching()) end_watch(machine);
  const Code& code = machine.definition.code;
  for (const auto& [point, signature] : sorted(host_calls_)) {
    lines.code.add_object(code.safe_points[point]);
    lines.code.add_object(machine.definition.signatures[signature]);
    lines.code.add_items(machine.definition.signatures[signature].results);
  }
  for (const auto& [line, sightings] : sorted(sightings_)) {
    const uint64_t address = uint64_t{line} * CacheModel::kLineSize;
    if (2 * static_cast<int>(sightings) < watches_) continue;
    machine.cache.add_to(lines.data, line);
    if (machine.native) machine.native->add_line(line, lines.data);
    if (address >= machine.memory.size()) continue;
    lines.data.add(machine.memory.unchecked_data() + address, 1);
    lines.data.add(machine.page_states + address / kPageSize, 1);
  }
  for (const auto& [point, last] : sorted(stretches_)) {
    const uint32_t first = code.safe_points[point].cell;
    machine.native ? machine.native->add_code(point, last - first, lines.code)
                   : add_stretch(code, first, last, lines.code);
  }
}

}  // namespace tercet::wasm
