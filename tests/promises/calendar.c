// Preloaded into every node, so that a run can step one machine's calendar and no other clock.
//
// The file $PROMISES_CALENDARS/MACHINE holds that machine's Error. time() is left
// alone: OpenSSL judges certificates by it, and those of a new cluster are not yet days old.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

struct Error {
  int64_t seconds_before;
  int64_t stepped_at;  // In nanoseconds, by the true calendar.
  int64_t seconds;
};
static const volatile struct Error* error;

__attribute__((constructor)) static void find_machine(int count, char** arguments) {
  static const char kFlag[] = "--machine=";
  for (int i = 1; i < count; ++i) {
    if (strncmp(arguments[i], kFlag, strlen(kFlag)) != 0) continue;
    const char* const path = getenv("PROMISES_CALENDARS");
    if (!path) abort();
    const int folder = open(path, O_DIRECTORY);
    if (folder < 0) abort();
    const int file = openat(folder, arguments[i] + strlen(kFlag), O_RDONLY);
    error = mmap(NULL, sizeof *error, PROT_READ, MAP_SHARED, file, 0);
    if (error == MAP_FAILED) abort();
    close(file);
    close(folder);
  }
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static _Thread_local int (*real)(clockid_t, struct timespec*);
  if (!real) *(void**)&real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (error && clock == CLOCK_REALTIME) time->tv_sec += error->seconds;
  return result;
}

// The kernel stamps what it receives by the calendar too, as that is when the packet comes.
ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  static _Thread_local ssize_t (*real)(int, struct msghdr*, int);
  if (!real) *(void**)&real = dlsym(RTLD_NEXT, "recvmsg");
  const ssize_t result = real(socket, message, flags);
  struct cmsghdr* const header = error && result > 0 ? CMSG_FIRSTHDR(message) : NULL;
  if (header && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_TIMESTAMPNS) {
    struct timespec* const stamp = (struct timespec*)CMSG_DATA(header);
    const int is_older = stamp->tv_sec * 1000000000 + stamp->tv_nsec < error->stepped_at;
    stamp->tv_sec += is_older ? error->seconds_before : error->seconds;
  }
  return result;
}
