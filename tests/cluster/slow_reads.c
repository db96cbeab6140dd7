// Preloaded into a node, it makes that node read its files at about 16 MB/s.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

ssize_t pread(int file, void* into, size_t size, off_t offset) {
  const long result = syscall(SYS_pread64, file, into, size, offset);
  const long nanoseconds = result * 60;
  const struct timespec span = {nanoseconds / 1000000000, nanoseconds % 1000000000};
  if (result > 0) nanosleep(&span, NULL);
  return result;
}
