#include "guest/translator/jumps.h"

#include <algorithm>

#include "guest/wasm/call_steps.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {
namespace {

using namespace numeric;
using namespace steps;
using enum Reach;
using enum Source;

constexpr Handler kJump = handler<Jump<kNear>>;
constexpr Handler kTableOnSlot = handler<BranchTable<kSlot, kNear>>;
constexpr Handler kTableOnLast = handler<BranchTable<kLast, kNear>>;

struct GuardForm {
  Handler branch;
  Handler guard;
  size_t edge;  // So many cells on.
};

template <auto kComparison, Source kLeft, Source kRight>
constexpr GuardForm kGuard{handler<Branch<kComparison, kLeft, kRight>>,
                           handler<Guard<kComparison, kLeft, kRight>>,
                           Binary<kComparison, kLeft, kRight>::kCells};

// Go's checks of a pointer, and of the room on its stack.
constexpr GuardForm kGuards[] = {kGuard<unequal<u64>, kLast, kImmediate>,
                                 kGuard<unequal<u64>, kSlot, kImmediate>,
                                 kGuard<less<u32>, kLast, kSlot>};
// What they skip is one of Go's calls, which has this many steps. The last but two is the call.
constexpr size_t kStepsOfACall = 8;

// `setter` is the only way to `jump`. The turn passes by the safe point at the loop.
bool thread_through_table(const Step& setter, Cell* jump) {
  Edge& edge = jump[1].edge;
  const Cell* table = destination(jump, edge);
  if (setter.handler != handler<Copy<kImmediate>> || table->step.handler != kTableOnSlot ||
      table->step.left != setter.target) {
    return false;
  }
  const Edge& onward = table[1 + std::min(setter.right, table->step.right)].edge;
  edge = {edge.distance + onward.distance, edge.cost + onward.cost, onward.position,
          onward.safe_point};
  return true;
}

// `steps` begin with the one in question.
void guard_if_it_skips_a_call(std::vector<Cell>& cells, std::span<const uint32_t> steps) {
  Cell* step = &cells[steps.front()];
  const auto* form = std::ranges::find(kGuards, step->step.handler, &GuardForm::branch);
  if (form == std::end(kGuards) || steps.size() <= kStepsOfACall + 1) return;
  if (destination(step, step[form->edge].edge) == &cells[steps[kStepsOfACall + 1]] &&
      cells[steps[kStepsOfACall - 2]].step.handler == handler<CallDirect>) {
    step->step.handler = form->guard;
  }
}

}  // namespace

bool can_be_far(Handler step) {
  return step == kJump || step == kTableOnSlot || step == kTableOnLast;
}

void finish_jumps(Code& code, std::span<const uint32_t> steps, uint32_t first_safe_point) {
  const auto labels = std::span(code.safe_points).subspan(first_safe_point);
  const bool is_cached = code.cells.size() * sizeof(Cell) < costs::kCachedCodeBytes;
  for (size_t i = 0; i < steps.size(); ++i) {
    Cell* jump = &code.cells[steps[i]];
    if (jump->step.handler != kJump) continue;
    const bool is_threaded = i > 0 &&
                             !std::ranges::binary_search(labels, steps[i], {}, &SafePoint::cell) &&
                             thread_through_table(code.cells[steps[i - 1]].step, jump);
    // Any other that leads back has been there before.
    if (is_threaded || (!is_cached && jump[1].edge.distance > int64_t{costs::kCodeLineSize})) {
      jump->step.handler = handler<Jump<kFar>>;
    }
  }

  for (size_t i = 0; i < steps.size(); ++i) {
    Cell* cell = &code.cells[steps[i]];
    Handler& step = cell->step.handler;
    // A function of Go's begins so. It takes another edge only when its goroutine is resumed.
    if (step == kTableOnSlot && cell->step.left == 0 && cell[1].edge.distance > 0 && i > 0 &&
        i <= 2 && code.cells[steps[i - 1]].step.handler == handler<GetGlobal>) {
      step = handler<EntryTable>;
    }
    if (step == kTableOnSlot && !is_cached) step = handler<BranchTable<kSlot, kFar>>;
    if (step == kTableOnLast && !is_cached) step = handler<BranchTable<kLast, kFar>>;
    guard_if_it_skips_a_call(code.cells, steps.subspan(i));
  }
}

Handler guard_for(Handler branch) {
  const auto* form = std::ranges::find(kGuards, branch, &GuardForm::branch);
  return form == std::end(kGuards) ? nullptr : form->guard;
}

const Cell* likely_destination(const Cell* step) {
  if (step->step.handler == handler<EntryTable>) return destination(step, step[1].edge);
  const auto* form = std::ranges::find(kGuards, step->step.handler, &GuardForm::guard);
  return form == std::end(kGuards) ? nullptr : destination(step, step[form->edge].edge);
}

}  // namespace tercet::wasm
