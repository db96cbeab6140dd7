#include "guest/translator/fusion.h"

#include <algorithm>
#include <vector>

#include "guest/translator/fusion_table.h"
#include "guest/translator/jumps.h"

namespace tercet::wasm {
namespace {

FusionTable table_of(std::initializer_list<void (*)(FusionTable&)> lists) {
  FusionTable table;
  for (const auto add : lists) add(table);
  return table;
}

}  // namespace

// A small guest is often woken with cold caches, and is then quicker with fewer handlers.
const FusionTable& fusion_table_for(size_t code_bytes) {
  constexpr size_t kLargeProgram = 128 << 10;
  if (code_bytes < kLargeProgram) {
    static const FusionTable for_small = table_of({add_c_idioms});
    return for_small;
  }
  static const FusionTable for_large = table_of({add_c_idioms, add_wider_pairs, add_go_idioms});
  return for_large;
}

// Each step gets the run that leaves the fewest jumps between it and the end of the function.
void fuse(Code& code, std::span<const uint32_t> steps, const FusionTable& table) {
  struct Choice {
    FusionTable::Kind kind = 0;
    size_t successor = 0;  // The step with which it may be fused.
    Handler handler = nullptr;
    uint32_t jumps_after = 0;
  };
  std::vector<Cell>& cells = code.cells;
  std::vector<Choice> choices(steps.size() + 1);
  for (size_t first = steps.size(); first-- > 0;) {
    Choice& choice = choices[first];
    const Cell* step = &cells[steps[first]];
    choice = {table.kind_of(step->step.handler), first + 1, step->step.handler};
    if (const Cell* likely = likely_destination(step)) {
      choice.successor = std::ranges::lower_bound(steps, likely - cells.data()) - steps.begin();
    }
    choice.jumps_after = 1 + choices[choice.successor].jumps_after;

    size_t end = first + 1;
    FusionTable::Run run = FusionTable::empty_run();
    for (size_t last = first; choices[last].kind && table.extend(run, choices[last].kind);
         last = choices[last].successor) {
      const uint32_t jumps = 1 + choices[choices[last].successor].jumps_after;
      if (!run.fused || jumps > choice.jumps_after) continue;
      choice.handler = run.fused;
      choice.jumps_after = jumps;
      end = last + 1;
    }
    const size_t span = (end < steps.size() ? steps[end] : cells.size()) - steps[first];
    code.spans[steps[first]] = std::min<size_t>(span, UINT8_MAX);
  }
  for (size_t i = 0; i < steps.size(); ++i) cells[steps[i]].step.handler = choices[i].handler;
}

}  // namespace tercet::wasm
