// Linked into the test programs that the thread sanitizer skips, to show that it misses nothing.
#include <pthread.h>

#include <cstdio>
#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's are
// reserved.
extern "C" int pthread_create(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*) noexcept {
  std::fputs("This test started a thread. Add THREADS to its tercet_unit_test().\n", stderr);
  std::abort();
}
