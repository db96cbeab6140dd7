// A guest's key-value store, for C and C++. It outlives any crash and any upgrade. See
// docs/store.md.
//
//   tercet_text count;
//   if (!tercet_get(TERCET_TEXT("count"), &count)) count = TERCET_TEXT("0");
//   ...
//   tercet_put(TERCET_TEXT("count"), next);
//   if (tercet_commit() != 0) ...
//   tercet_reply(...);
//
// A transaction is all the writes since the last commit or rollback. Its reads see them. End it
// before you reply, call or wait: in a file that includes this one, it is a crash not to.
#ifndef TERCET_STORE_H
#define TERCET_STORE_H

#include <stdio.h>

#include "tercet.h"

#ifdef __cplusplus
extern "C" {
#endif

#define TERCET_MAX_KEY 512

typedef enum {
  TERCET_STORE_NO_KEY = -1,
  // A key over 512 bytes, a value over 1 MiB, or over 1,000 writes or 2 MiB in one transaction.
  TERCET_STORE_TOO_LARGE = -2,
  TERCET_STORE_FULL = -3,     // Delete some keys, or raise --data-mib.
  TERCET_STORE_DAMAGED = -4,  // Something else has written to /data/tercet.store.
  TERCET_STORE_BAD_WEBHOOK = -5,
  TERCET_STORE_STALE = -6,  // See tercet_host_mark_transaction().
  TERCET_STORE_BAD_CALL = -7,
} tercet_store_error;

// The host's functions, which every SDK uses. `writes` is the transaction so far. Each write is the
// size of its key and that of its value, in 4 bytes each, and then the two. A value of size
// UINT32_MAX has no bytes, and deletes the key.

#define TERCET_IMPORT(name) __attribute__((import_module("tercet"), import_name(#name)))

// Returns the size of the key's value, and copies the value if it fits. Or a tercet_store_error.
TERCET_IMPORT(store_get)
int tercet_host_store_get(const char* writes, size_t writes_size, const char* key, size_t key_size,
                          char* buffer, size_t capacity);

// The same for the first key that is not before `from`.
TERCET_IMPORT(store_seek)
int tercet_host_store_seek(const char* writes, size_t writes_size, const char* from,
                           size_t from_size, char* buffer, size_t capacity);

// The same for that key and some that follow it, with their values, in the form of `writes`. Here a
// value of size UINT32_MAX was left out: ask store_get. With room for 520 bytes the list always
// fits.
TERCET_IMPORT(store_scan)
int tercet_host_store_scan(const char* writes, size_t writes_size, const char* from,
                           size_t from_size, char* buffer, size_t capacity);

// Carries out all of the writes and returns 0, or none and returns a tercet_store_error.
TERCET_IMPORT(store_commit) int tercet_host_store_commit(const char* writes, size_t writes_size);

typedef enum {
  TERCET_NO_TRANSACTION,
  TERCET_READING,
  TERCET_WRITING,
} tercet_transaction_stage;

// For a runtime whose threads can switch in the midst of a transaction. It says where each begins,
// first writes and has ended. Meanwhile the host refuses calls, and from the first write on it
// holds a server's replies back, or turns them into 502. If the other program of an overlapping
// upgrade has run meanwhile, this and the commit return TERCET_STORE_STALE. Otherwise this returns
// 0.
TERCET_IMPORT(mark_transaction) int tercet_host_mark_transaction(tercet_transaction_stage stage);

#undef TERCET_IMPORT

// What the wrappers keep. The variables are weak, so all files of a program share them.

typedef struct {
  char* data;
  size_t size;
  size_t capacity;
} tercet_buffer;

__attribute__((weak)) tercet_buffer tercet_writes, tercet_value;
__attribute__((weak)) void (*tercet_before_commit)(tercet_text writes);  // For tercet_scan.h.

static inline void tercet_store_require(bool condition, const char* complaint) {
  if (condition) return;
  fprintf(stderr, "tercet: %s\n", complaint);
  abort();
}

static inline void tercet_reserve(tercet_buffer* buffer, size_t capacity) {
  if (capacity <= buffer->capacity) return;
  buffer->capacity = capacity + capacity / 2 + 256;
  buffer->data = (char*)realloc(buffer->data, buffer->capacity);
  tercet_store_require(buffer->data != NULL, "out of memory: raise --memory-mib");
}

static inline void tercet_extend_write(tercet_text bytes) {
  if (bytes.size == 0) return;
  tercet_reserve(&tercet_writes, tercet_writes.size + bytes.size);
  memcpy(tercet_writes.data + tercet_writes.size, bytes.data, bytes.size);
  tercet_writes.size += bytes.size;
}

// `kind` is zero, or a tercet_write_kind. The value must follow.
static inline void tercet_begin_write(uint32_t kind, tercet_text key, uint32_t value_size) {
  const uint32_t sizes[] = {
      kind | (key.size > TERCET_MAX_KEY ? TERCET_MAX_KEY + 1 : (uint32_t)key.size), value_size};
  tercet_extend_write(tercet_text_of((const char*)sizes, sizeof sizes));
  tercet_extend_write(key);
}

// In words, for a log.
static inline const char* tercet_store_describe(int error) {
  if (error == TERCET_STORE_TOO_LARGE) {
    return "a key may have 512 bytes, a value 1 MiB, and a transaction 1,000 writes or 2 MiB";
  }
  if (error == TERCET_STORE_BAD_WEBHOOK)
    return "a webhook is too large, or its URL, headers or signing key are malformed";
  if (error == TERCET_STORE_BAD_CALL)
    return "a stored call's name, method, URL, headers, timeout or room is not allowed";
  if (error == TERCET_STORE_FULL) return "the store is full: delete some keys, or raise --data-mib";
  return "/data/tercet.store is damaged: restore a backup";
}

// The wrappers. A read returns false if there is no such key. If it cannot tell, because the store
// is damaged or the transaction too large, that is a crash. Each also has a form with `try`, which
// returns 0 or a tercet_store_error.

static inline bool tercet_was_found(int result) {
  tercet_store_require(result >= TERCET_STORE_NO_KEY, tercet_store_describe(result));
  return result == 0;
}

static inline int tercet_try_get(tercet_text key, tercet_text* value) {
  tercet_reserve(&tercet_value, 1);
  const int result = tercet_host_store_get(tercet_writes.data, tercet_writes.size, key.data,
                                           key.size, tercet_value.data, tercet_value.capacity - 1);
  if (result < 0) return result;
  const size_t size = (size_t)result;
  if (size >= tercet_value.capacity) {
    // The key may be the last value, so that stays as it is until the host has read the key again.
    tercet_buffer larger = {NULL, 0, 0};
    tercet_reserve(&larger, size + 1);
    tercet_host_store_get(tercet_writes.data, tercet_writes.size, key.data, key.size, larger.data,
                          size);
    free(tercet_value.data);
    tercet_value = larger;
  }
  tercet_value.data[size] = '\0';
  *value = tercet_text_of(tercet_value.data, size);
  return 0;
}

// The value is followed by a zero byte, and lasts until the next get. It may be the key of that.
static inline bool tercet_get(tercet_text key, tercet_text* value) {
  return tercet_was_found(tercet_try_get(key, value));
}

static inline void tercet_put(tercet_text key, tercet_text value) {
  tercet_begin_write(0, key, (uint32_t)value.size);
  tercet_extend_write(value);
}

static inline void tercet_delete(tercet_text key) { tercet_begin_write(0, key, UINT32_MAX); }

// Drops the transaction's writes.
static inline void tercet_rollback(void) { tercet_writes.size = 0; }

// Returns 0 if all of the writes stand, or a tercet_store_error if none does. Either ends the
// transaction.
__attribute__((warn_unused_result)) static inline int tercet_commit(void) {
  const size_t size = tercet_writes.size;
  if (tercet_before_commit) tercet_before_commit(tercet_text_of(tercet_writes.data, size));
  tercet_rollback();
  return size == 0 ? 0 : tercet_host_store_commit(tercet_writes.data, size);
}

// Goes through the keys that begin with a prefix, in the order of their bytes:
//
//   tercet_cursor cursor = tercet_keys(TERCET_TEXT("order/"), TERCET_TEXT(""));
//   for (tercet_text key; tercet_next_key(&cursor, &key);) ...
//
// One that is kept across a wait sees what was committed meanwhile. For a total, see tercet_scan.h.
typedef struct {
  tercet_text prefix;
  size_t from_size;
  char from[TERCET_MAX_KEY + 1];
} tercet_cursor;

// It leaves out the keys that are before `from`. The prefix's bytes must outlive the cursor.
static inline tercet_cursor tercet_keys(tercet_text prefix, tercet_text from) {
  tercet_cursor cursor = {prefix, 0, {0}};
  const int order =
      memcmp(from.data, prefix.data, from.size < prefix.size ? from.size : prefix.size);
  if (order < 0 || (order == 0 && from.size < prefix.size)) from = prefix;
  cursor.from_size = from.size < sizeof cursor.from ? from.size : sizeof cursor.from;
  memcpy(cursor.from, from.data, cursor.from_size);
  return cursor;
}

static inline int tercet_try_next_key(tercet_cursor* cursor, tercet_text* key) {
  char found[TERCET_MAX_KEY];
  const int result = tercet_host_store_seek(tercet_writes.data, tercet_writes.size, cursor->from,
                                            cursor->from_size, found, sizeof found);
  if (result < 0) return result;
  const size_t size = (size_t)result;
  if (size < cursor->prefix.size || memcmp(found, cursor->prefix.data, cursor->prefix.size) != 0) {
    return TERCET_STORE_NO_KEY;
  }
  // No key lies between this one and itself with a zero byte more.
  memcpy(cursor->from, found, size);
  cursor->from[size] = '\0';
  cursor->from_size = size + 1;
  *key = tercet_text_of(cursor->from, size);
  return 0;
}

// The key is followed by a zero byte, and lasts until the cursor's next use.
static inline bool tercet_next_key(tercet_cursor* cursor, tercet_text* key) {
  return tercet_was_found(tercet_try_next_key(cursor, key));
}

// A crash drops the open transaction, so the world must not hear of it, nor another request see it.
static inline void tercet_require_no_writes(void) {
  tercet_store_require(tercet_writes.size == 0,
                       "commit or roll back before you reply, call or wait");
}

// These are functions, so that an argument may itself commit.
static inline int tercet_checked_reply(uint64_t request, int status, tercet_text headers,
                                       tercet_text body) {
  tercet_require_no_writes();
  return tercet_reply(request, status, headers, body);
}
static inline int64_t tercet_checked_call(tercet_text method, tercet_text url, tercet_text headers,
                                          tercet_text body, int64_t timeout_ns) {
  tercet_require_no_writes();
  return tercet_call(method, url, headers, body, timeout_ns);
}
static inline bool tercet_checked_next(tercet_event* event, int64_t timeout_ns) {
  tercet_require_no_writes();
  return tercet_next(event, timeout_ns);
}
#define tercet_reply(...) tercet_checked_reply(__VA_ARGS__)
#define tercet_call(...) tercet_checked_call(__VA_ARGS__)
#define tercet_next(...) tercet_checked_next(__VA_ARGS__)

#ifdef __cplusplus
}
#endif

#endif  // TERCET_STORE_H
