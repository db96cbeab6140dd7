// Another way to run a module than by its handlers. It must leave the same state, bit for bit, at
// every safe point. guest/compiler implements it.
#pragma once

#include <cstdint>
#include <memory>

#include "guest/memory/working_set.h"

namespace tercet::wasm {

struct Machine;

class NativeRunner {
 public:
  virtual ~NativeRunner() = default;

  // As Machine::resume(), but it may stop at an earlier safe point.
  virtual void resume(int64_t fuel) = 0;

  // For a Survey: what it always uses, what it uses for a line of the CacheModel, and its code for
  // so many cells.
  virtual void add_to(memory::WorkingSet::Builder& set) const = 0;
  virtual void add_line(uint32_t line, memory::WorkingSet::Builder& set) const = 0;
  virtual void add_code(uint32_t safe_point, size_t cells,
                        memory::WorkingSet::Builder& set) const = 0;
};

class NativeCode {
 public:
  virtual ~NativeCode() = default;

  virtual std::unique_ptr<NativeRunner> runner_for(Machine& machine) const = 0;
};

}  // namespace tercet::wasm
