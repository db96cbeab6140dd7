// Memory that every request writes all over and nothing reads: the worst case for snapshots.
#pragma once

#include <stdint.h>
#include <wasi/api.h>

#include "common/setting.h"

enum { kScratchPage = 4096, kScratchPagesPerRequest = 8, kScratchStride = 7919 };

typedef struct {
  uint8_t* bytes;
  uint32_t pages;
  uint32_t next;
} Scratch;

static inline Scratch scratch_open(uint32_t mebibytes) {
  if (mebibytes == 0) return (Scratch){0};
  const Scratch scratch = {malloc(mebibytes << 20), (mebibytes << 20) / kScratchPage, 0};
  if (!scratch.bytes) give_up("SCRATCH_MIB", " needs a larger --memory-mib\n");
  for (uint32_t page = 0; page < scratch.pages; ++page) {
    if (__wasi_random_get(scratch.bytes + page * kScratchPage, kScratchPage) != 0) abort();
  }
  return scratch;
}

// The stride is a prime above the largest size in MiB, so every page has its turn.
static inline void scratch_write(Scratch* scratch, uint64_t word) {
  for (int written = 0; written < kScratchPagesPerRequest; ++written) {
    scratch->next = (scratch->next + kScratchStride) % scratch->pages;
    *(volatile uint64_t*)(scratch->bytes + scratch->next * kScratchPage) = word;
  }
}
