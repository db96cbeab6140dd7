// The runs of steps that have a fused handler, as a tree of their prefixes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <utility>

#include "guest/wasm/code.h"

namespace tercet::wasm {

class FusionTable {
 public:
  struct Run {
    uint32_t id = 0;          // Zero is the empty run.
    Handler fused = nullptr;  // Null if it is only the beginning of longer ones.
  };

  // The first of `handlers` is the fused one, and the rest are those of its steps.
  void add(std::span<const Handler> handlers);

  // Null if no run continues that way.
  const Run* extend(const Run& run, Handler step) const;

 private:
  absl::flat_hash_map<std::pair<uint32_t, Handler>, Run> runs_;
};

// Fills the table from the list in idioms.cpp.
void add_idioms(FusionTable& table);

}  // namespace tercet::wasm
