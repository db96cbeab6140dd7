#pragma once

#include <stdint.h>

// Computes for about this many WebAssembly instructions.
static inline void burn(uint64_t instructions) {
  enum { kInstructionsPerRound = 13 };
  static volatile uint64_t result;
  uint64_t state = result;
#pragma clang loop unroll(disable)
  for (uint64_t rounds = instructions / kInstructionsPerRound; rounds > 0; --rounds) {
    state = state * 6364136223846793005u + 1442695040888963407u;
  }
  result = state;
}
