#pragma once

#include <limits>

#include "guest/translator/decoder.h"
#include "wasm_kit/sandbox.h"
#include "wasm_kit/text.h"

namespace tercet::wasm {

constexpr uint64_t kForEver = std::numeric_limits<uint64_t>::max();

inline Module compile(std::string_view text) { return load_module(kit::assemble(text)).value(); }

// An instance that is about to run its export "main".
struct Started {
  explicit Started(std::string_view text, size_t memory_limit = kit::Sandbox::kMemoryLimit)
      : module(compile(text)),
        memory(kit::fresh_memory(memory_limit)),
        instance(Instance::create(module, *memory).value()) {
    instance.begin_call(module.find_export("main", ExternalKind::kFunction).value());
  }

  std::vector<Value> results() {
    TERCET_CHECK(instance.run(kForEver) == Stop::kReturned);
    return {instance.results().begin(), instance.results().end()};
  }

  Module module;
  std::unique_ptr<memory::PagedMemory> memory;
  Instance instance;
};

inline std::string repeat(std::string_view text, size_t times) {
  std::string repeated;
  while (times-- > 0) repeated += text;
  return repeated;
}

}  // namespace tercet::wasm
