// Finds where ASCII ends, a word at a time.
#ifndef TERCET_JS_ASCII_H
#define TERCET_JS_ASCII_H

#include <stdint.h>
#include <string.h>

static inline size_t ascii_prefix(const char* text, size_t size) {
  size_t at = 0;
  for (uint64_t word; at + sizeof word <= size; at += sizeof word) {
    memcpy(&word, text + at, sizeof word);
    if (word & 0x8080808080808080) break;
  }
  while (at < size && text[at] < 0x80) ++at;
  return at;
}

#endif  // TERCET_JS_ASCII_H
