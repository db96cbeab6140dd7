// Answers from its files, so that a reply shows whether /data holds all earlier requests and
// nothing else. checks/diary.py is its model. It keeps one number in memory as well, and saves it
// when told.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <wasi/api.h>

#include "common/setting.h"
#include "tercet.h"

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

int main(void) {
  const int diary = open_log("/data/diary"), starts = open_log("/data/starts");
  const int saved = open_log("/data/saved");
  const uint32_t edition = setting("EDITION", 0, 0, UINT32_MAX);
  uint32_t kept = number_at(saved, count_of(saved) - 1);
  append(starts, edition);
  if (getenv("FAULTY")) {
    append(diary, 0);
    abort();
  }

  tercet_ask_to_save();
  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER) && event.kind != TERCET_SAVE) {
    const uint32_t word = strtoul(event.body.data, NULL, 10), seq = count_of(diary) + 1;
    const uint32_t chain = number_at(diary, seq - 2) * 1000003 + word;
    append(diary, chain);
    ++kept;
    if (tercet_equals(event.target, "/crash")) abort();

    uint32_t drawn = 0;
    if (tercet_equals(event.target, "/draw") && __wasi_random_get((uint8_t*)&drawn, 4)) abort();
    __wasi_timestamp_t now;
    if (__wasi_clock_time_get(__WASI_CLOCKID_MONOTONIC, 1, &now)) abort();
    char reply[200];
    const int size = snprintf(
        reply, sizeof reply,
        "{\"seq\":%u,\"chain\":%u,\"recalled\":%u,\"kept\":%u,\"edition\":%u,\"starts\":%u,"
        "\"drawn\":%u,\"now_ns\":%llu}",
        seq, chain, number_at(diary, word % seq), kept, edition, count_of(starts), drawn, now);
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of(reply, size));
    if (tercet_equals(event.target, "/fall")) abort();  // Too late to be undone.
  }
  append(saved, kept);
}
