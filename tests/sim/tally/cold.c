// As direct.c, for a guest that checks and rewrites parts of its files before each reply, and traps
// if any is not as it was left. They are spread over several nodes of the tree of cold pages.
#include <tercet_store.h>
#include <wasi/api.h>

#include "tally.h"
#include "transport.h"

enum { kRecords = 20, kWords = 300, kExtent = 64 << 10, kDataFolder = 3 };

const size_t kOwnVariablesSize = 0;

static uint64_t words[kWords];

bool next_event(tercet_event* event, int64_t timeout) {
  return next_of_tercets_events(event, timeout);
}

// A record is in the store. One that exists also has a mark in the file, which never changes.
static void check_record(__wasi_fd_t marks, uint8_t number, uint64_t expected) {
  tercet_text value;
  if (tercet_get(tercet_text_of((char*)&number, 1), &value) != (expected != 0)) abort();
  if (expected == 0) return;
  if (value.size != sizeof words || memcmp(value.data + value.size - 8, &expected, 8) != 0) abort();
  uint8_t mark = 0;
  const __wasi_iovec_t into = {&mark, 1};
  size_t moved;
  if (__wasi_fd_pread(marks, &into, 1, number * kExtent, &moved) != 0 || mark != number + 1)
    abort();
}

static void write_record(__wasi_fd_t marks, uint8_t number, uint64_t content) {
  const uint8_t mark = number + 1;
  const __wasi_ciovec_t from = {&mark, 1};
  size_t moved;
  if (__wasi_fd_pwrite(marks, &from, 1, number * kExtent, &moved) != 0) abort();
  words[0] = words[kWords - 1] = content;
  tercet_put(tercet_text_of((char*)&number, 1), tercet_text_of((char*)words, sizeof words));
}

void send_reply(uint64_t request, const void* body, size_t size) {
  uint64_t contents[kRecords] = {0};
  tercet_text listed;
  if (tercet_get(TERCET_TEXT("contents"), &listed)) memcpy(contents, listed.data, sizeof contents);
  __wasi_fd_t marks;
  const __wasi_rights_t rights = __WASI_RIGHTS_FD_READ | __WASI_RIGHTS_FD_WRITE;
  if (__wasi_path_open(kDataFolder, 0, "marks", __WASI_OFLAGS_CREAT, rights, 0, 0, &marks)) abort();

  const uint64_t hash = ((const TallyEntry*)body)->hash;
  for (int number = 0; number < kRecords; ++number) {
    if (size > sizeof(TallyEntry) || number == (int)(hash % kRecords))
      check_record(marks, number, contents[number]);
  }
  const uint8_t changed = (hash >> 32) % kRecords;
  write_record(marks, changed, contents[changed] = hash | 1);
  tercet_put(TERCET_TEXT("contents"), tercet_text_of((char*)contents, sizeof contents));
  if (tercet_commit() != 0 || __wasi_fd_close(marks) != 0) abort();
  tercet_reply(request, 200, TERCET_TEXT(""), tercet_text_of(body, size));
}
