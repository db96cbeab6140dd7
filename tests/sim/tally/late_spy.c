// The spy, after a long computation at its start.
#pragma clang diagnostic ignored "-Wreturn-type"
#define main serve_as_a_spy
#include "spy/main.c"
#undef main

int main(void) {
  lay_cycle((1 << 20) / kLineBytes);
  miss_cache(setting("FIRST_MISSES", 0, 0, UINT64_MAX));
  return cursor ? serve_as_a_spy() : 1;
}
