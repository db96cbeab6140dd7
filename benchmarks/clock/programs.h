// The slowest guests that we could write: each tries to spend much real time on few instructions.
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace tercet::benchmark {

struct SlowProgram {
  std::string name;
  // WebAssembly text. The guest prepares itself, waits once, and then loops for ever.
  std::function<std::string()> text;
};

std::vector<SlowProgram> slow_programs();
// Those of them that call the host for cryptography.
std::vector<SlowProgram> crypto_programs();
// And those that have it scan JSON.
std::vector<SlowProgram> json_programs();

}  // namespace tercet::benchmark
