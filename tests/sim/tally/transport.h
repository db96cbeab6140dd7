// How the simulator's guest gets its events and gives its replies: by Tercet's own calls in
// direct.c and signing.c, and as a server with --listen in sockets.c.
#pragma once

#include <tercet.h>
#include <unistd.h>

// The size of the variables that come before the tenant's own.
extern const size_t kOwnVariablesSize;

// False if none came within `timeout`, and perhaps sooner.
bool next_event(tercet_event* event, int64_t timeout);
void send_reply(uint64_t request, const void* body, size_t size);

// Without malloc, which would be most of the module. Every host of every run has to load it.
static inline char* buffer_of(size_t size) {
  enum { kGrowth = 65536 };
  static char* buffer;
  static size_t capacity;
  for (; capacity < size; capacity += kGrowth) buffer = (char*)sbrk(kGrowth) - capacity;
  return buffer;
}

static inline bool next_of_tercets_events(tercet_event* event, int64_t timeout) {
  const size_t size = tercet_host_wait(timeout);
  return size > 0 && tercet_host_read(event, buffer_of(size), size) == 0;
}
