// The spy, after a long computation at its start.
#pragma clang diagnostic ignored "-Wreturn-type"
#define main serve_as_a_spy
#include "spy/main.c"
#undef main

int main(void) {
  const uint64_t misses = setting("FIRST_MISSES", 0, 0, UINT64_MAX);
  lay_cycle(misses > 0 ? (2 << 20) / kLineBytes : 1);
  miss_cache(misses);
  return cursor ? serve_as_a_spy() : 1;
}
