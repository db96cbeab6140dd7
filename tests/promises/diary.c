// Answers from its files and from its store, so that a reply shows whether each holds all earlier
// requests and nothing else. checks/diary.py is its model. It keeps one number in memory as well,
// and saves it when told.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <wasi/api.h>

#include "common/setting.h"
#include "tercet_store.h"

static uint32_t count_of(int file) {
  struct stat status;
  if (fstat(file, &status) != 0) abort();
  return status.st_size / sizeof(uint32_t);
}

// 0 if the file has no such number.
static uint32_t number_at(int file, uint32_t place) {
  uint32_t number = 0;
  if (place >= count_of(file)) return 0;
  if (pread(file, &number, sizeof number, (off_t)place * sizeof number) != sizeof number) abort();
  return number;
}

static void append(int file, uint32_t number) {
  if (write(file, &number, sizeof number) != sizeof number) abort();
}

static int open_log(const char* path) { return open(path, O_RDWR | O_CREAT | O_APPEND, 0600); }

// In the store, 0 is the key of the count of entries, and each later number that of an entry.
static uint32_t stored(uint32_t key) {
  uint32_t number = 0;
  tercet_text value;
  if (tercet_get(tercet_text_of((char*)&key, sizeof key), &value)) memcpy(&number, value.data, 4);
  return number;
}

static void put(uint32_t key, uint32_t number) {
  tercet_put(tercet_text_of((char*)&key, sizeof key), tercet_text_of((char*)&number, 4));
}

// Returns the entry's number.
static uint32_t commit_entry(uint32_t word) {
  const uint32_t count = stored(0);
  put(count + 1, (count ? stored(count) : 0) * 1000003 + word);
  put(0, count + 1);
  if (tercet_commit() != 0) abort();
  return count + 1;
}

int main(void) {
  const int diary = open_log("/data/diary"), starts = open_log("/data/starts");
  const int saved = open_log("/data/saved");
  const uint32_t edition = setting("EDITION", 0, 0, UINT32_MAX);
  uint32_t kept = number_at(saved, count_of(saved) - 1);
  append(starts, edition);
  if (getenv("FAULTY")) {
    append(diary, 0);
    commit_entry(0);
    abort();
  }

  tercet_ask_to_save();
  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER) && event.kind != TERCET_SAVE) {
    const uint32_t word = strtoul(event.body.data, NULL, 10), seq = count_of(diary) + 1;
    const uint32_t chain = number_at(diary, seq - 2) * 1000003 + word;
    append(diary, chain);
    const uint32_t entry = commit_entry(word);
    ++kept;
    if (tercet_equals(event.target, "/crash")) abort();

    uint32_t drawn = 0;
    if (tercet_equals(event.target, "/draw") && __wasi_random_get((uint8_t*)&drawn, 4)) abort();
    __wasi_timestamp_t now;
    if (__wasi_clock_time_get(__WASI_CLOCKID_MONOTONIC, 1, &now)) abort();
    char reply[300];
    const int size = snprintf(
        reply, sizeof reply,
        "{\"seq\":%u,\"chain\":%u,\"recalled\":%u,\"kept\":%u,\"edition\":%u,\"starts\":%u,"
        "\"drawn\":%u,\"now_ns\":%llu,\"stored\":[%u,%u,%u]}",
        seq, chain, number_at(diary, word % seq), kept, edition, count_of(starts), drawn, now,
        stored(0), stored(entry), stored(1 + word % entry));
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of(reply, size));
    if (tercet_equals(event.target, "/fall")) {
      put(0, 0);  // This transaction must be dropped, though the request is too late to be undone.
      abort();
    }
  }
  append(saved, kept);
}
