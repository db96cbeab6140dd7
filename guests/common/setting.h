#pragma once

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

_Noreturn static inline void give_up(const char* subject, const char* complaint) {
  fputs(subject, stderr);
  fputs(complaint, stderr);
  exit(EXIT_FAILURE);
}

// A whole number from the environment. A bad one ends the guest, rather than being guessed at.
static inline uint64_t setting(const char* name, uint64_t usual, uint64_t least, uint64_t most) {
  const char* text = getenv(name);
  if (!text) return usual;
  char* end;
  const uint64_t value = strtoull(text, &end, 10);
  if (end == text || *end || value < least || value > most) {
    give_up(name, " is not a whole number in its range: see guests/README.md\n");
  }
  return value;
}
