// A long read of the store for C and C++, with other requests served meanwhile. It sees its keys as
// they were when it began, so a total adds up. See docs/store.md.
//
//   static tercet_scan scan;
//   tercet_begin_scan(&scan, TERCET_TEXT("balance/"), TERCET_TEXT(""));
//   ... between calls of tercet_next(), some keys at a time:
//   const int result = tercet_scan_next(&scan, &key, &value);
//   if (result != 0) tercet_end_scan(&scan);
//
// To change what you read, use a tercet_cursor, which sees the present store.
#ifndef TERCET_SCAN_H
#define TERCET_SCAN_H

#include "tercet_store.h"

#ifdef __cplusplus
extern "C" {
#endif

// It must stay where it is until it is ended.
typedef struct tercet_scan {
  tercet_cursor cursor;
  // The writes that would undo what has been committed ahead of the cursor. The host reads through
  // them as through a transaction's, and within the same limits.
  tercet_buffer undo;
  int error;
  struct tercet_scan* next;
} tercet_scan;

__attribute__((weak)) tercet_scan* tercet_scans;

// Takes the first write off the list, and returns its key. `kind` is that of tercet_begin_write().
static inline tercet_text tercet_take_write(tercet_text* writes, uint32_t* kind) {
  uint32_t sizes[2];
  memcpy(sizes, writes->data, sizeof sizes);
  *kind = sizes[0] >> 24 << 24;
  const tercet_text key = tercet_text_of(writes->data + sizeof sizes, sizes[0] - *kind);
  const size_t size = sizeof sizes + key.size + (sizes[1] == UINT32_MAX ? 0 : sizes[1]);
  *writes = tercet_text_of(writes->data + size, writes->size - size);
  return key;
}

static inline bool tercet_scan_must_keep(const tercet_scan* scan, tercet_text key) {
  const tercet_cursor* const cursor = &scan->cursor;
  const int order =
      memcmp(key.data, cursor->from, key.size < cursor->from_size ? key.size : cursor->from_size);
  if (order < 0 || (order == 0 && key.size < cursor->from_size) || key.size < cursor->prefix.size ||
      memcmp(key.data, cursor->prefix.data, cursor->prefix.size) != 0) {
    return false;
  }
  uint32_t kind;
  for (tercet_text rest = tercet_text_of(scan->undo.data, scan->undo.size); rest.size > 0;) {
    const tercet_text kept = tercet_take_write(&rest, &kind);
    if (kept.size == key.size && memcmp(kept.data, key.data, key.size) == 0) return false;
  }
  return true;
}

static inline void tercet_scan_keep(tercet_scan* scan, tercet_text key) {
  tercet_buffer* const undo = &scan->undo;
  // This also fails once the list has passed the limits of a transaction.
  const int size = tercet_host_store_get(undo->data, undo->size, key.data, key.size, NULL, 0);
  if (size < TERCET_STORE_NO_KEY) {
    scan->error = size;
    return;
  }
  const uint32_t sizes[] = {(uint32_t)key.size, size < 0 ? UINT32_MAX : (uint32_t)size};
  const size_t value_at = undo->size + sizeof sizes + key.size, room = size < 0 ? 0 : (size_t)size;
  tercet_reserve(undo, value_at + room);
  memcpy(undo->data + undo->size, sizes, sizeof sizes);
  memcpy(undo->data + undo->size + sizeof sizes, key.data, key.size);
  tercet_host_store_get(NULL, 0, key.data, key.size, undo->data + value_at, room);
  undo->size = value_at + room;
}

static inline void tercet_keep_for_scans(tercet_text writes) {
  for (uint32_t kind; tercet_scans && writes.size > 0;) {
    const tercet_text key = tercet_take_write(&writes, &kind);
    if (key.size > TERCET_MAX_KEY) return;  // The commit will fail.
    for (tercet_scan* scan = tercet_scans; scan && kind == 0; scan = scan->next) {
      if (scan->error == 0 && tercet_scan_must_keep(scan, key)) tercet_scan_keep(scan, key);
    }
  }
}

// The arguments are those of tercet_keys(). Each scan that is begun must be ended.
static inline void tercet_begin_scan(tercet_scan* scan, tercet_text prefix, tercet_text from) {
  const tercet_scan begun = {tercet_keys(prefix, from), {NULL, 0, 0}, 0, tercet_scans};
  *scan = begun;
  tercet_scans = scan;
  tercet_before_commit = tercet_keep_for_scans;
}

// Returns 0, TERCET_STORE_NO_KEY at the end, or TERCET_STORE_TOO_LARGE if over 1,000 keys or 2 MiB
// were changed before it reached them. The texts last as those of tercet_next_key() and
// tercet_get().
__attribute__((warn_unused_result)) static inline int tercet_scan_next(tercet_scan* scan,
                                                                       tercet_text* key,
                                                                       tercet_text* value) {
  if (scan->error != 0) return scan->error;
  const tercet_buffer writes = tercet_writes;
  tercet_writes = scan->undo;
  int result = tercet_try_next_key(&scan->cursor, key);
  if (result == 0) result = tercet_try_get(*key, value);
  tercet_writes = writes;
  return result;
}

static inline void tercet_end_scan(tercet_scan* scan) {
  tercet_scan** link = &tercet_scans;
  while (*link && *link != scan) link = &(*link)->next;
  if (!*link) return;
  *link = scan->next;
  free(scan->undo.data);
  scan->error = TERCET_STORE_NO_KEY;
}

#ifdef __cplusplus
}
#endif

#endif  // TERCET_SCAN_H
