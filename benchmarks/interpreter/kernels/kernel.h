// A kernel exports `run`, which makes its own input and returns a checksum of all its answers.
#pragma once

#include <stdint.h>

#define KERNEL                 \
  int main(void) { return 0; } \
  __attribute__((export_name("run"))) uint64_t run(void)

static inline uint32_t next_random(void) {
  static uint64_t state = 1;
  state = state * 6364136223846793005u + 1442695040888963407u;
  return (uint32_t)(state >> 33);
}
