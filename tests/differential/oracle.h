// wabt's interpreter, which shares no code of execution with ours. This header is C++17.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

namespace tercet::wasm::differential {

// Named as the sandbox names its events.
using Observation = std::pair<std::string, std::vector<uint64_t>>;

class Oracle {
 public:
  // The module may import only functions without results.
  explicit Oracle(const std::string& binary);
  ~Oracle();

  // The calls of imports, and then the return or the trap.
  std::vector<Observation> invoke(const std::string& name, const std::vector<uint64_t>& arguments);

  uint64_t global(const std::string& name);
  std::string memory(const std::string& name);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet::wasm::differential
