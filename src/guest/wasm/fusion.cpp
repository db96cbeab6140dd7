#include "guest/wasm/fusion.h"

#include <algorithm>
#include <vector>

#include "common/base/check.h"
#include "guest/wasm/fusion_table.h"

namespace tercet::wasm {
namespace {

FusionTable make_table() {
  FusionTable table;
  add_idioms(table);
  return table;
}

}  // namespace

void FusionTable::add(std::span<const Handler> handlers) {
  Run* run = nullptr;
  for (const Handler step : handlers.subspan(1)) {
    const Run fresh{.id = static_cast<uint32_t>(runs_.size() + 1)};
    run = &runs_.try_emplace({run ? run->id : 0, step}, fresh).first->second;
  }
  TERCET_CHECK(run != nullptr);
  run->fused = handlers.front();
}

const FusionTable::Run* FusionTable::extend(const Run& run, Handler step) const {
  const auto found = runs_.find({run.id, step});
  return found == runs_.end() ? nullptr : &found->second;
}

// Each step gets the run that leaves the fewest jumps between it and the end of the function.
void fuse(Code& code, std::span<const uint32_t> steps) {
  static const FusionTable table = make_table();
  static constexpr FusionTable::Run kEmpty;

  std::vector<Cell>& cells = code.cells;
  const auto cover = [&](size_t first, size_t last) {
    const size_t end = last + 1 < steps.size() ? steps[last + 1] : cells.size();
    code.spans[steps[first]] = std::min<size_t>(end - steps[first], UINT8_MAX);
  };
  std::vector<Handler> chosen(steps.size());
  std::vector<uint32_t> jumps_after(steps.size() + 1);
  for (size_t first = steps.size(); first-- > 0;) {
    chosen[first] = cells[steps[first]].step.handler;
    cover(first, first);
    jumps_after[first] = 1 + jumps_after[first + 1];
    const FusionTable::Run* run = &kEmpty;
    for (size_t last = first; last < steps.size(); ++last) {
      run = table.extend(*run, cells[steps[last]].step.handler);
      if (!run) break;
      if (!run->fused || 1 + jumps_after[last + 1] > jumps_after[first]) continue;
      chosen[first] = run->fused;
      cover(first, last);
      jumps_after[first] = 1 + jumps_after[last + 1];
    }
  }
  for (size_t i = 0; i < steps.size(); ++i) cells[steps[i]].step.handler = chosen[i];
}

}  // namespace tercet::wasm
