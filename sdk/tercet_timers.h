// Timers, webhooks and calls that are committed with a transaction, for C and C++. They outlive a
// crash, an upgrade and a restore. See docs/store.md, docs/partners.md.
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
  // The key is the id of a webhook that waits, or was given up. Any value sends it again, and a
  // deletion discards it.
  TERCET_WRITE_FAILED_WEBHOOK = 3 << 24,
  // The key is empty. The value is `timeout_ms`, `result_room` and the sizes of the name, the
  // payload, the method, the URL and the headers, in 4 bytes each. Then come those five, and the
  // body.
  TERCET_WRITE_CALL = 4 << 24,
} tercet_write_kind;

// It is added to the size of a timer's name if that timer ends a stored call. The host has then
// made the name up. The payload is the tercet_outcome, the status, whether the body is cut, and the
// sizes of the call's name, its payload and the headers, in 4 bytes each. Then come those three,
// and the body.
#define TERCET_TIMER_HAS_RESULT (1 << 24)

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

// The same for those that are still to be delivered.
TERCET_IMPORT(waiting_webhook)
int tercet_host_waiting_webhook(const char* after, size_t after_size, char* buffer,
                                size_t capacity);

// Does nothing. A cluster that has no stored calls yet refuses to deploy a module that imports it.
TERCET_IMPORT(require_stored_calls) void tercet_host_require_stored_calls(void);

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

typedef struct {
  tercet_text method;  // Empty means POST.
  tercet_text url;
  tercet_text headers;
  tercet_text body;
  tercet_text payload;   // It is not sent, and comes back with the result.
  uint32_t timeout_ms;   // At most a minute. Zero means 30 s.
  uint32_t result_room;  // For the response, at most 256 KiB. Zero means 1 KiB.
} tercet_stored_call;

// Once the transaction has committed, Tercet sends it once. Its result comes as a timer of that
// name, which may have 256 bytes, to whichever program runs then.
static inline void tercet_store_call(tercet_text name, const tercet_stored_call* call) {
  const tercet_text parts[] = {name,      call->payload, call->method,
                               call->url, call->headers, call->body};
  uint32_t head[7] = {call->timeout_ms, call->result_room};
  size_t size = sizeof head + call->body.size;
  for (size_t i = 0; i < 5; ++i) size += head[2 + i] = (uint32_t)parts[i].size;
  tercet_host_require_stored_calls();
  tercet_begin_write(TERCET_WRITE_CALL, TERCET_TEXT(""), (uint32_t)size);
  tercet_extend_write(tercet_text_of((const char*)head, sizeof head));
  for (size_t i = 0; i < 6; ++i) tercet_extend_write(parts[i]);
}

typedef enum {
  TERCET_NO_CALL,   // The timer is an ordinary one.
  TERCET_ANSWERED,  // With any status.
  TERCET_NOT_SENT,  // The server cannot have acted.
  TERCET_UNKNOWN,   // It may have. Ask it before you send the call again.
} tercet_outcome;

typedef struct {
  tercet_outcome outcome;
  int status;           // 0 unless it was answered.
  tercet_text headers;  // As many as fit beside the body.
  tercet_text body;     // If it was not answered, the reason. It is followed by a zero byte.
  bool is_cut;          // The body was longer than the call's `result_room`.
} tercet_call_result;

// The texts last until the next timer is taken. The payload of an ordinary timer is followed by a
// zero byte.
typedef struct {
  tercet_text name;
  tercet_text payload;
  tercet_call_result result;
} tercet_timer;

// Turns a timer that has a result, as the host gives it, into what its call was given.
static inline void tercet_unpack_result(tercet_timer* timer) {
  uint32_t head[6];
  memcpy(head, timer->payload.data, sizeof head);
  const char* const end = timer->payload.data + timer->payload.size;
  tercet_call_result* const result = &timer->result;
  result->outcome = (tercet_outcome)head[0];
  result->status = (int)head[1];
  result->is_cut = head[2] != 0;
  timer->name = tercet_text_of(timer->payload.data + sizeof head, head[3]);
  timer->payload = tercet_text_of(timer->name.data + head[3], head[4]);
  result->headers = tercet_text_of(timer->payload.data + head[4], head[5]);
  const char* const body = result->headers.data + head[5];
  result->body = tercet_text_of(body, (size_t)(end - body));
}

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
  const bool has_result = (name_size & TERCET_TIMER_HAS_RESULT) != 0;
  name_size %= TERCET_TIMER_HAS_RESULT;
  timer->name = tercet_text_of(taken->data + sizeof name_size, name_size);
  timer->payload =
      tercet_text_of(timer->name.data + name_size, (size_t)size - sizeof name_size - name_size);
  memset(&timer->result, 0, sizeof timer->result);
  tercet_cancel_timer(timer->name);
  if (has_result) tercet_unpack_result(timer);
  return true;
}

typedef struct {
  tercet_text url;
  tercet_text headers;
  tercet_text body;
  // Unless its `data` is null, it signs each attempt. An empty one fails the commit.
  tercet_text signing_key;
  uint32_t retry_seconds;  // It is given up after so long. Zero means three days.
} tercet_webhook;

// Once the transaction has committed, Tercet posts it until it gets a status of 2xx.
static inline void tercet_send_webhook(const tercet_webhook* webhook) {
  tercet_text key = webhook->signing_key;
  // The host takes no bytes for no key, and refuses these.
  if (key.data && key.size == 0) key = TERCET_TEXT("whsec_");
  const uint32_t sizes[] = {webhook->retry_seconds, (uint32_t)webhook->url.size,
                            (uint32_t)webhook->headers.size, (uint32_t)key.size};
  const size_t size = sizeof sizes + sizes[1] + sizes[2] + sizes[3] + webhook->body.size;
  tercet_begin_write(TERCET_WRITE_WEBHOOK, TERCET_TEXT(""), (uint32_t)size);
  tercet_extend_write(tercet_text_of((const char*)sizes, sizeof sizes));
  tercet_extend_write(webhook->url);
  tercet_extend_write(webhook->headers);
  tercet_extend_write(key);
  tercet_extend_write(webhook->body);
}

// One that was given up, or still waits. The texts last until the next is read.
typedef struct {
  char id[37];
  unsigned attempts;
  unsigned last_status;  // 0 if there was no response.
  tercet_text url;
  tercet_text body;
} tercet_failed_webhook;

// `list` is tercet_host_failed_webhook or tercet_host_waiting_webhook.
static inline bool tercet_next_webhook(int (*list)(const char*, size_t, char*, size_t),
                                       tercet_failed_webhook* failed) {
  tercet_buffer* const listed = &tercet_listed_webhook;
  int size = 0;
  do {
    tercet_reserve(listed, (size_t)size + 1);
    size = list(failed->id, strlen(failed->id), listed->data, listed->capacity - 1);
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

// These two go on from the webhook's `id`, which is empty at first. They do not see the open
// transaction's writes.
static inline bool tercet_next_failed_webhook(tercet_failed_webhook* failed) {
  return tercet_next_webhook(tercet_host_failed_webhook, failed);
}

static inline bool tercet_next_waiting_webhook(tercet_failed_webhook* waiting) {
  return tercet_next_webhook(tercet_host_waiting_webhook, waiting);
}

// It is sent at once under the same id, and is retried for as long as at first.
static inline void tercet_resend_webhook(tercet_text id) {
  tercet_begin_write(TERCET_WRITE_FAILED_WEBHOOK, id, 0);
}

// No further attempt is made, though one may be under way.
static inline void tercet_discard_webhook(tercet_text id) {
  tercet_begin_write(TERCET_WRITE_FAILED_WEBHOOK, id, UINT32_MAX);
}

#ifdef __cplusplus
}
#endif

#endif  // TERCET_TIMERS_H
