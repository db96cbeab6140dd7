// The runs of steps that have a fused handler, as a tree of their prefixes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <vector>

#include "guest/binary/code.h"

namespace tercet::wasm {

class FusionTable {
 public:
  // Numbers the steps that are in any run. Zero is for all others.
  using Kind = uint8_t;

  struct Run {
    uint16_t row = 0;         // Of its continuations. Zero if it has none.
    Handler fused = nullptr;  // Null if it is only the beginning of longer ones.
  };
  static constexpr Run empty_run() { return {.row = 1}; }

  // The first of `handlers` is the fused one, and the rest are those of its steps.
  void add(std::span<const Handler> handlers);

  Kind kind_of(Handler step) const {
    const auto found = kinds_.find(step);
    return found == kinds_.end() ? 0 : found->second;
  }
  // False if no run continues that way.
  bool extend(Run& run, Kind step) const {
    run = runs_[rows_[run.row][step]];
    return run.row != 0 || run.fused;
  }

  // Each fused handler, with that of its first step.
  const std::vector<std::pair<Handler, Handler>>& first_steps() const { return first_steps_; }

 private:
  static constexpr size_t kKinds = 128;

  absl::flat_hash_map<Handler, Kind> kinds_;
  // A row has the index of a run for each kind of step. The first of either stands for none.
  std::vector<std::array<uint16_t, kKinds>> rows_{2};
  std::vector<Run> runs_{{}, empty_run()};
  std::vector<std::pair<Handler, Handler>> first_steps_;
};

// Each fills the table from the lists in the file of its name.
void add_c_idioms(FusionTable& table);
void add_wider_pairs(FusionTable& table);
void add_go_idioms(FusionTable& table);

}  // namespace tercet::wasm
