// An interpreter pays for each instruction, not for each byte, so text is handled in 64-bit words.
#pragma once

#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define EVERY_BYTE(byte) (0x0101010101010101u * (byte))

static inline uint64_t load_word(const char* at) {
  uint64_t word;
  memcpy(&word, at, sizeof word);
  return word;
}

static inline void store_word(char* at, uint64_t word) { memcpy(at, &word, sizeof word); }

// The first 1 to 8 bytes at `at`. All eight must be readable.
static inline uint64_t load_prefix(const char* at, size_t size) {
  return load_word(at) & (UINT64_MAX >> (64 - 8 * size));
}

// A literal of up to eight characters, as load_prefix() gives it. The compiler folds it.
#define WORD(literal) load_word(literal "\0\0\0\0\0\0\0")
