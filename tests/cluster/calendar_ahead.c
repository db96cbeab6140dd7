// Preloaded into a node, it puts that node's calendar two days ahead. The kernel's stamps on
// packets stay as they are, so every packet looks as one does that waited while the calendar was
// stepped.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += (time_t)2 * 24 * 3600;
  return (int)result;
}
