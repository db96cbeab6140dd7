// The names that a module's "name" section gives its functions, for stack traces.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/bytes.h"

namespace tercet::wasm {

class FunctionNames {
 public:
  FunctionNames() = default;
  // No module is invalid for what a custom section holds, so this takes what it can.
  FunctionNames(ByteView binary, size_t functions);

  // Short and printable. A function with no name is called by its index.
  std::string of(uint32_t function) const;
  size_t size_in_memory() const { return text_.capacity() + spans_.capacity() * sizeof(Span); }

 private:
  struct Span {
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  std::string text_;
  std::vector<Span> spans_;  // By function. Empty if the module names none.
};

}  // namespace tercet::wasm
