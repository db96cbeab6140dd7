// A hash of all of the store's keys and values, to compare with a feed's copy of them.
#pragma once

#include "tercet_store.h"

static inline uint64_t add_to_digest(uint64_t hash, tercet_text bytes) {
  for (size_t at = 0; at < bytes.size; ++at) hash = hash * 1099511628211 + bytes.data[at];
  return hash * 1099511628211 + bytes.size;
}

static inline tercet_text store_digest(void) {
  static char text[64];
  uint64_t hash = 0;
  size_t count = 0;
  tercet_cursor cursor = tercet_keys(TERCET_TEXT(""), TERCET_TEXT(""));
  for (tercet_text key, value; tercet_next_key(&cursor, &key); ++count) {
    hash = add_to_digest(hash, key);
    if (tercet_get(key, &value)) hash = add_to_digest(hash, value);
  }
  return tercet_text_of(text, snprintf(text, sizeof text, "%zu keys %llx", count, hash));
}
