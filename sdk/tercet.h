// The interface between a guest and Tercet, for C and C++. See docs/guest-interface.md.
//
// A guest is an ordinary WASI program with its own main loop:
//
//   tercet_event event;
//   while (tercet_next(&event, TERCET_FOREVER))
//     tercet_reply(event.id, 200, TERCET_TEXT("Content-Type: text/plain\r\n"),
//     TERCET_TEXT("hi\n"));
//
// All times are virtual nanoseconds: the clock advances with the instructions that the guest runs,
// and jumps when it waits. A pointer outside the guest's memory is a trap.
#ifndef TERCET_H
#define TERCET_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TERCET_FOREVER ((int64_t)-1)

typedef struct {
  const char* data;
  size_t size;
} tercet_text;

typedef enum {
  TERCET_REQUEST = 1,      // From a client. Answer it with tercet_reply(), now or later.
  TERCET_CALL_RESULT = 2,  // The end of a tercet_call().
  TERCET_SAVE = 3,         // An upgrade is under way: see tercet_ask_to_save().
  TERCET_TIMER = 4,        // Only for a program that asks: see tercet_timers.h.
  TERCET_REST_QUERY = 6,   // These two likewise: see tercet_watch_rest().
  TERCET_WOKEN = 7,
} tercet_event_kind;

// Each text is followed by a zero byte, and the body by eight, so it can be scanned by words.
typedef struct {
  uint64_t id;      // Of the request or of the call. Each kind counts from 1.
  uint32_t kind;    // A tercet_event_kind.
  uint32_t status;  // Of a call's response. 0 if there was none: `body` then says why.
  tercet_text method;
  tercet_text target;   // The path and query below the guest's URL.
  tercet_text headers;  // Zero or more lines of "Name: value\r\n".
  tercet_text body;
} tercet_event;

// A function that returns one of these has done nothing.
typedef enum {
  TERCET_UNKNOWN_REQUEST = -1,  // Never taken, or already answered.
  TERCET_BAD_STATUS = -2,       // Not 200 to 599, or 204 or 304 with a body.
  TERCET_BAD_HEADERS = -3,      // Malformed, reserved, or an empty or second key.
  TERCET_TOO_LARGE = -4,        // Over 16 MiB of body or 16 KiB of headers, or a buffer too small.
  TERCET_BAD_CALL = -5,         // The method, URL or timeout.
  TERCET_TOO_MANY_CALLS = -6,   // Too many calls, or bytes of them, are still unanswered.
  TERCET_NO_EVENT = -7,         // The last wait timed out, or its event was already read.
  TERCET_NO_ROOM = -8,          // The store is full, so the call's outcome could not be recorded.
  TERCET_IN_TRANSACTION = -9,   // See tercet_host_mark_transaction().
  TERCET_STOPPING = -10,        // See tercet_ask_to_stop().
} tercet_error;

// The host's functions. Most guests need only the wrappers that follow them.

#define TERCET_IMPORT(name) __attribute__((import_module("tercet"), import_name(#name)))

// Takes the next event, waiting for it if need be. Returns the size of the buffer that it needs, or
// 0 if none came in time. A negative timeout is for ever.
TERCET_IMPORT(wait) size_t tercet_host_wait(int64_t timeout_ns);

// Copies the event just taken into `buffer`, and points `event` at it. Returns 0 or a tercet_error.
TERCET_IMPORT(read) int tercet_host_read(tercet_event* event, char* buffer, size_t capacity);

TERCET_IMPORT(reply)
int tercet_host_reply(uint64_t request, int status, const char* headers, size_t headers_size,
                      const char* body, size_t body_size);

TERCET_IMPORT(call)
int64_t tercet_host_call(const char* method, size_t method_size, const char* url, size_t url_size,
                         const char* headers, size_t headers_size, const char* body,
                         size_t body_size, int64_t timeout_ns);

TERCET_IMPORT(secret)
int tercet_host_secret(const char* name, size_t name_size, char* buffer, size_t capacity);

// The time since the guest was deployed. The same clock as CLOCK_MONOTONIC.
TERCET_IMPORT(now) int64_t tercet_now(void);

// From now on, an upgrade begins with a TERCET_SAVE event. No request is open then. Write what must
// last to /data and close the files. Then call tercet_saved(), or exit with status 0: the new
// program starts there. To refuse the upgrade, exit with another status. If it fails, this program
// goes on as if the event had never come.
//
// The event comes when the program waits with no timeout, so no job is cut short.
TERCET_IMPORT(ask_to_save) void tercet_ask_to_save(void);

// The same, for a program that ends its own jobs: the event also comes at a poll, or at a wait with
// a timeout. Until it has saved, it still gets the results of calls that had left. New calls are
// held. Those of a --listen server that has yet to read the event fail with TERCET_STOPPING.
TERCET_IMPORT(ask_to_stop) void tercet_ask_to_stop(void);

// As tercet_ask_to_stop(), for a program whose state is all in the store. Its timeouts then never
// keep it from rest, so it must mark the work that they are for.
TERCET_IMPORT(nothing_to_save) void tercet_nothing_to_save(void);

// Says whether the program has work in hand that no open request stands for, such as a capture that
// follows a reply. An upgrade waits for that as for a request, or is refused.
TERCET_IMPORT(mark_work) void tercet_mark_work(bool has_work);

// For a language's runtime that has asked to stop: whether the program has a timeout or a task
// pending. It is not at rest meanwhile. Unlike marked work, --discard-memory gives that up.
TERCET_IMPORT(report_work) void tercet_report_work(bool has_work);

// For a runtime that has a timer of its own, under --listen. On TERCET_REST_QUERY it stops that
// timer, so that the host sees whether the program has any. It starts it again at its next request
// or event. TERCET_WOKEN is the event if a timeout comes first.
TERCET_IMPORT(watch_rest) void tercet_watch_rest(void);

// The guest's --memory-mib, which may rise while it runs. It is for a garbage collector.
TERCET_IMPORT(memory_mib) uint32_t tercet_memory_mib(void);

// Ends a save, and does not return. At any other time it does nothing. A program that uses neither
// this nor tercet_ask_to_stop() has also saved when it next blocks in tercet_next().
TERCET_IMPORT(saved) void tercet_saved(void);

// Says that the program has started. An upgrade to it stands from here on, and its calls leave.
// Until then a crash, or an exit, brings the old program back. A program that has no call of this
// anywhere has started when it first blocks for input.
TERCET_IMPORT(ready) void tercet_ready(void);

typedef enum {
  TERCET_HAS_BLOCKED = 0,  // For input, since the last check. So none is being kept out.
  TERCET_NOTHING_DUE = 1,
  TERCET_INPUT_DUE = 2,  // Poll now. That poll gets an input as a wait would.
} tercet_input_state;

// For the runtime of a server with --listen, if it polls only when it has nothing to run. While a
// crash could still be undone, no input counts as due until it has waited for 2 s.
TERCET_IMPORT(check_input) tercet_input_state tercet_check_input(void);

#undef TERCET_IMPORT

static inline tercet_text tercet_text_of(const char* data, size_t size) {
  tercet_text text = {data, size};
  return text;
}

static inline tercet_text tercet_string(const char* string) {
  return tercet_text_of(string, strlen(string));
}

#define TERCET_TEXT(literal) tercet_text_of("" literal, sizeof(literal) - 1)

static inline bool tercet_equals(tercet_text text, const char* string) {
  return text.size == strlen(string) && memcmp(text.data, string, text.size) == 0;
}

// Waits for the next event and reads it. False if none came within `timeout_ns`. The event's texts
// last until the next call.
static inline bool tercet_next(tercet_event* event, int64_t timeout_ns) {
  static char* buffer;
  static size_t capacity;
  const size_t size = tercet_host_wait(timeout_ns);
  if (size == 0) return false;
  if (size > capacity) {
    free(buffer);
    capacity = 2 * size;
    buffer = (char*)malloc(capacity);
    if (!buffer) abort();
  }
  return tercet_host_read(event, buffer, capacity) == 0;
}

// The value of the event's first header of this name, in any case. `data` is null if it has none.
static inline tercet_text tercet_header(const tercet_event* event, const char* name) {
  const size_t length = strlen(name);
  const char* end;
  for (const char* line = event->headers.data; (end = strstr(line, "\r\n")); line = end + 2) {
    if (strncasecmp(line, name, length) != 0 || line[length] != ':') continue;
    const char* value = line + length + 1;
    value += strspn(value, " \t");
    return tercet_text_of(value, (size_t)(end - value));
  }
  return tercet_text_of(NULL, 0);
}

// Returns the size of the secret as it is now, and copies it if it fits. Or -1 if there is none of
// that name. See docs/partners.md.
static inline int tercet_secret(const char* name, char* buffer, size_t capacity) {
  return tercet_host_secret(name, strlen(name), buffer, capacity);
}

// Answers a request. Returns 0 or a tercet_error. Tercet adds Content-Length.
static inline int tercet_reply(uint64_t request, int status, tercet_text headers,
                               tercet_text body) {
  return tercet_host_reply(request, status, headers.data, headers.size, body.data, body.size);
}

// Starts an HTTP request to an origin that was allowed at deploy, with a timeout of at most one
// minute. Returns the call's id, or a tercet_error. Exactly one TERCET_CALL_RESULT follows.
//
// A POST or PATCH is sent at most once, unless it has an Idempotency-Key of your own or goes to an
// --idempotent-origin. After a result with status 0 the server may or may not have acted. If it
// honours keys, retry with the same random key of your own on every attempt.
static inline int64_t tercet_call(tercet_text method, tercet_text url, tercet_text headers,
                                  tercet_text body, int64_t timeout_ns) {
  return tercet_host_call(method.data, method.size, url.data, url.size, headers.data, headers.size,
                          body.data, body.size, timeout_ns);
}

#ifdef __wasi__
// These take the place of libc's, whose generator is in memory and repeats itself after a restore.
__attribute__((import_module("wasi_snapshot_preview1"), import_name("random_get"))) int32_t
tercet_host_random(void* bytes, size_t size);

__attribute__((weak)) void arc4random_buf(void* bytes, size_t size) {
  const size_t most = 1 << 20;
  for (size_t done = 0; done < size; done += most) {
    if (tercet_host_random((char*)bytes + done, size - done < most ? size - done : most) != 0)
      abort();
  }
}

__attribute__((weak)) uint32_t arc4random(void) {
  uint32_t drawn;
  arc4random_buf(&drawn, sizeof drawn);
  return drawn;
}

__attribute__((weak)) uint32_t arc4random_uniform(uint32_t bound) {
  if (bound < 2) return 0;
  const uint32_t whole_rounds = UINT32_MAX - UINT32_MAX % bound;
  uint32_t drawn = arc4random();
  while (drawn >= whole_rounds) drawn = arc4random();
  return drawn % bound;
}

// These take the place of libc's too, which have no zones and would pass UTC off as the time in TZ.
// Other names stand for libc's here, since its headers would take names that a program may use.
struct tm;
long tercet_libc_write(int file, const void* bytes, size_t size) __asm__("write");
struct tm* tercet_libc_gmtime(const int64_t* time) __asm__("gmtime");
struct tm* tercet_libc_gmtime_r(const int64_t* time, struct tm* parts) __asm__("gmtime_r");
int64_t tercet_libc_timegm(struct tm* parts) __asm__("timegm");
struct tm* tercet_localtime(const int64_t* time) __asm__("localtime");
struct tm* tercet_localtime_r(const int64_t* time, struct tm* parts) __asm__("localtime_r");
int64_t tercet_mktime(struct tm* parts) __asm__("mktime");

static inline void tercet_require_utc(void) {
  const char* const zone = getenv("TZ");
  const char* const names[] = {"", "UTC", "UTC0", "Etc/UTC", "GMT", "GMT0"};
  for (size_t at = 0; at < sizeof names / sizeof *names; ++at) {
    if (!zone || strcmp(zone, names[at]) == 0) return;
  }
  static const char complaint[] =
      "tercet: local time in C is UTC, so TZ cannot name another zone\n";
  tercet_libc_write(2, complaint, sizeof complaint - 1);
  abort();
}

__attribute__((weak)) struct tm* tercet_localtime(const int64_t* time) {
  tercet_require_utc();
  return tercet_libc_gmtime(time);
}

__attribute__((weak)) struct tm* tercet_localtime_r(const int64_t* time, struct tm* parts) {
  tercet_require_utc();
  return tercet_libc_gmtime_r(time, parts);
}

__attribute__((weak)) int64_t tercet_mktime(struct tm* parts) {
  tercet_require_utc();
  return tercet_libc_timegm(parts);
}
#endif

#ifdef __cplusplus
}
#endif

#endif  // TERCET_H
