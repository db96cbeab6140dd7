#include "guest/translator/assembler.h"

#include <algorithm>

#include "guest/binary/costs.h"
#include "guest/binary/limits.h"
#include "guest/translator/fusion.h"
#include "guest/translator/jumps.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {
namespace {

int32_t distance(uint32_t from, uint32_t to) {
  return (int64_t{to} - from) * int64_t{sizeof(Cell)};
}

// A large list has a mapping of its own, where spare room takes no memory.
template <class... Lists>
void trim(Lists&... lists) {
  constexpr size_t kLarge = 1 << 20;
  (..., (lists.size() < kLarge ? lists.shrink_to_fit() : void()));
}

}  // namespace

// Growing would copy all that there is, and touch its memory twice. Room that stays unused is never
// touched at all.
Assembler::Assembler(size_t code_bytes) : fusions_(fusion_table_for(code_bytes)) {
  const size_t cells = std::min(code_bytes / 2, limits::kCells);
  code_.cells.reserve(cells);
  code_.positions.reserve(cells);
  code_.spans.reserve(cells);
  code_.safe_points.reserve(cells / 4);
}

void Assembler::begin_function(Slot parameters, Slot locals, uint32_t signature) {
  position_ = 0;
  steps_.clear();
  first_safe_point_ = code_.safe_points.size();
  const uint32_t prologue = add_cell({.prologue = {parameters, locals, 0, signature, 0}});
  code_.prologues.push_back(prologue);
  code_.cells[prologue].prologue.safe_point = add_safe_point(locals, false);
  position_ = static_cast<int32_t>((locals - parameters) / costs::kLocalsPerInstruction);
  begin_stretch();
  add_fetch();
}

void Assembler::count(int32_t instructions, int32_t cycles) {
  stretch_.instructions += instructions;
  stretch_.cycles += cycles;
  position_ = stretch_.start +
              std::max(stretch_.instructions, stretch_.cycles / costs::kCyclesPerInstruction);
}

void Assembler::end_function(uint32_t frame_size) {
  code_.cells[code_.prologues.back()].prologue.frame_size = frame_size;
  finish_jumps(code_, steps_, first_safe_point_);
  fuse(code_, steps_, fusions_);
}

Code Assembler::finish() && {
  for (const auto [step, callee] : direct_calls_) {
    code_.cells[step + 1].edge.distance = distance(step, code_.prologues[callee]);
  }
  trim(code_.cells, code_.positions, code_.spans, code_.safe_points);
  return std::move(code_);
}

void Assembler::add_step(const Step& step) { steps_.push_back(add_cell({.step = step})); }

void Assembler::add_constant(Value constant) { add_cell({.constant = constant}); }

void Assembler::add_edge(Label& label) {
  const uint32_t edge = add_cell({});
  if (label.safe_point) {
    resolve(steps_.back(), edge, *label.safe_point);
  } else {
    label.waiting.emplace_back(steps_.back(), edge);
  }
}

void Assembler::add_call_edge(Slot height, std::optional<uint32_t> callee) {
  const uint32_t edge = add_cell({});
  resolve(steps_.back(), edge, add_safe_point(height, true));
  if (callee) direct_calls_.push_back({steps_.back(), *callee});
}

void Assembler::bind(Label& label, Slot height) {
  label.safe_point = add_safe_point(height, false);
  for (const auto& [step, edge] : label.waiting) resolve(step, edge, *label.safe_point);
  const auto arrives_uncharged = [&](const auto& source) {
    return distance(source.first, code_.cells.size()) > int64_t{costs::kCodeLineSize} &&
           !can_be_far(code_.cells[source.first].step.handler);
  };
  if (std::ranges::any_of(label.waiting, arrives_uncharged)) add_fetch();
  label.waiting.clear();
}

void Assembler::add_fetch() {
  const auto offset = static_cast<uint32_t>(code_.cells.size() * sizeof(Cell));
  if (offset < costs::kCachedCodeBytes) return;
  add_step({steps::handler<steps::FetchCode>, 0, 0, offset});
}

uint32_t Assembler::add_cell(const Cell& cell) {
  code_.cells.push_back(cell);
  code_.positions.push_back(position_);
  code_.spans.push_back(0);
  return code_.cells.size() - 1;
}

uint32_t Assembler::add_safe_point(Slot height, bool follows_call) {
  code_.safe_points.push_back({.function = static_cast<uint32_t>(code_.prologues.size() - 1),
                               .cell = static_cast<uint32_t>(code_.cells.size()),
                               .position = position_,
                               .height = height,
                               .follows_call = follows_call});
  return code_.safe_points.size() - 1;
}

void Assembler::resolve(uint32_t step, uint32_t edge, uint32_t safe_point) {
  const SafePoint& destination = code_.safe_points[safe_point];
  code_.cells[edge].edge = {.distance = distance(step, destination.cell),
                            .cost = code_.positions[edge] - destination.position,
                            .position = destination.position,
                            .safe_point = safe_point};
}

}  // namespace tercet::wasm
