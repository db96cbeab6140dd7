// Timers and webhooks that are committed with a transaction, for C and C++. They outlive a crash,
// an upgrade and a restore. See docs/timers.md and docs/webhooks.md.
//
//   tercet_watch_timers();
//   while (tercet_next(&event, TERCET_FOREVER)) {
//     tercet_timer timer;
//     if (event.kind == TERCET_TIMER && tercet_take_timer(&timer)) {
//       ...
//       if (tercet_commit() != 0) ...
//     }
//   }
#ifndef TERCET_TIMERS_H
#define TERCET_TIMERS_H

#include "tercet_store.h"

#ifdef __cplusplus
extern "C" {
#endif

// The host's side, which every SDK uses. A write of a transaction is of one of these kinds if that
// is added to the size of its key. Numbers are little-endian.
typedef enum {
  // The key is its name. The value is its time, in 8 bytes, and its payload. A deletion cancels it.
  TERCET_WRITE_TIMER = 1 << 24,
  // The key is empty. The value is `retry_seconds` and the sizes of the URL, the headers and the
  // signing key, in 4 bytes each. Then come those three, and the body.
  TERCET_WRITE_WEBHOOK = 2 << 24,
  // The key is its id. Any value sends it again, and a deletion discards it.
  TERCET_WRITE_FAILED_WEBHOOK = 3 << 24,
} tercet_write_kind;

#define TERCET_IMPORT(name) __attribute__((import_module("tercet"), import_name(#name)))

// From now on, a TERCET_TIMER event says that a timer may be due. The next comes only after
// tercet_take_timer(). Until a program calls this, its timers wait.
TERCET_IMPORT(watch_timers) void tercet_watch_timers(void);

// Of the first timer that is due: the size of its name in 4 bytes, the name and the payload.
// Returns their size or a tercet_store_error. If they fit, it copies them, and puts the timer off.
TERCET_IMPORT(take_timer) int tercet_host_take_timer(char* buffer, size_t capacity);

// Of the first webhook that was given up and whose id is after `after`: its id, attempts, last
// status and URL, each on a line, and its body. It returns and copies likewise.
TERCET_IMPORT(failed_webhook)
int tercet_host_failed_webhook(const char* after, size_t after_size, char* buffer, size_t capacity);

#undef TERCET_IMPORT

__attribute__((weak)) tercet_buffer tercet_taken_timer, tercet_listed_webhook;

// Replaces any timer of that name, which may have 256 bytes. `unix_ns` is by CLOCK_REALTIME.
static inline void tercet_set_timer(tercet_text name, int64_t unix_ns, tercet_text payload) {
  tercet_begin_write(TERCET_WRITE_TIMER, name, (uint32_t)(sizeof unix_ns + payload.size));
  tercet_extend_write(tercet_text_of((const char*)&unix_ns, sizeof unix_ns));
  tercet_extend_write(payload);
}

static inline void tercet_cancel_timer(tercet_text name) {
  tercet_begin_write(TERCET_WRITE_TIMER, name, UINT32_MAX);
}

// The texts last until the next timer is taken. The payload is followed by a zero byte.
typedef struct {
  tercet_text name;
  tercet_text payload;
} tercet_timer;

// Begins a transaction that removes the first timer that is due. False if none is. Unless that
// transaction commits, the timer comes again: after a second, and then ever more seldom.
static inline bool tercet_take_timer(tercet_timer* timer) {
  tercet_buffer* const taken = &tercet_taken_timer;
  int size = 0;
  do {
    tercet_reserve(taken, (size_t)size + 1);
    size = tercet_host_take_timer(taken->data, taken->capacity - 1);
    if (size < 0) return tercet_was_found(size);
  } while ((size_t)size >= taken->capacity);
  taken->data[size] = '\0';
  uint32_t name_size;
  memcpy(&name_size, taken->data, sizeof name_size);
  timer->name = tercet_text_of(taken->data + sizeof name_size, name_size);
  timer->payload =
      tercet_text_of(timer->name.data + name_size, (size_t)size - sizeof name_size - name_size);
  tercet_cancel_timer(timer->name);
  return true;
}

typedef struct {
  tercet_text url;
  tercet_text headers;
  tercet_text body;
  tercet_text signing_key;  // If it has one, each attempt is signed as Standard Webhooks says.
  uint32_t retry_seconds;   // It is given up after so long. Zero means three days.
} tercet_webhook;

// Once the transaction has committed, Tercet posts it until it gets a status of 2xx.
static inline void tercet_send_webhook(const tercet_webhook* webhook) {
  const uint32_t sizes[] = {webhook->retry_seconds, (uint32_t)webhook->url.size,
                            (uint32_t)webhook->headers.size, (uint32_t)webhook->signing_key.size};
  const size_t size = sizeof sizes + sizes[1] + sizes[2] + sizes[3] + webhook->body.size;
  tercet_begin_write(TERCET_WRITE_WEBHOOK, TERCET_TEXT(""), (uint32_t)size);
  tercet_extend_write(tercet_text_of((const char*)sizes, sizeof sizes));
  tercet_extend_write(webhook->url);
  tercet_extend_write(webhook->headers);
  tercet_extend_write(webhook->signing_key);
  tercet_extend_write(webhook->body);
}

// One that was given up. The texts last until the next is read.
typedef struct {
  char id[37];
  unsigned attempts;
  unsigned last_status;  // 0 if there was no response.
  tercet_text url;
  tercet_text body;
} tercet_failed_webhook;

// Goes on from `failed->id`, which is empty at first. It does not see the open transaction's
// writes.
static inline bool tercet_next_failed_webhook(tercet_failed_webhook* failed) {
  tercet_buffer* const listed = &tercet_listed_webhook;
  int size = 0;
  do {
    tercet_reserve(listed, (size_t)size + 1);
    size = tercet_host_failed_webhook(failed->id, strlen(failed->id), listed->data,
                                      listed->capacity - 1);
    if (size < 0) return tercet_was_found(size);
  } while ((size_t)size >= listed->capacity);
  listed->data[size] = '\0';
  char* end = strchr(listed->data, '\n');
  snprintf(failed->id, sizeof failed->id, "%.*s", (int)(end - listed->data), listed->data);
  failed->attempts = (unsigned)strtoul(end, &end, 10);
  failed->last_status = (unsigned)strtoul(end, &end, 10);
  failed->url = tercet_text_of(end + 1, strcspn(end + 1, "\n"));
  end += failed->url.size + 2;
  failed->body = tercet_text_of(end, (size_t)(listed->data + size - end));
  return true;
}

// It keeps its id, and is retried for as long as at first.
static inline void tercet_resend_webhook(tercet_text id) {
  tercet_begin_write(TERCET_WRITE_FAILED_WEBHOOK, id, 0);
}

static inline void tercet_discard_webhook(tercet_text id) {
  tercet_begin_write(TERCET_WRITE_FAILED_WEBHOOK, id, UINT32_MAX);
}

#ifdef __cplusplus
}
#endif

#endif  // TERCET_TIMERS_H
