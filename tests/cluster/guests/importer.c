// A job on one large file. A request's path is /STEP/FIRST/COUNT/BYTE, in MiB of that file:
//
//   write   fills them with BYTE
//   crash   does the same, and then traps
//   check   answers 200 if they are all BYTE and the file ends there, and else 409
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "tercet.h"

enum { kMib = 1 << 20 };
static char wanted[kMib], found[kMib];

static int carry_out(int file, const char* path) {
  char step[8];
  long long first, count;
  int byte;
  if (sscanf(path, "/%7[a-z]/%lld/%lld/%d", step, &first, &count, &byte) != 4) return 400;
  memset(wanted, byte, kMib);
  const int checks = strcmp(step, "check") == 0;
  for (off_t at = first * kMib; at < (first + count) * kMib; at += kMib) {
    if (!checks && pwrite(file, wanted, kMib, at) != kMib) return 507;
    if (checks && (pread(file, found, kMib, at) != kMib || memcmp(found, wanted, kMib) != 0))
      return 409;
  }
  if (strcmp(step, "crash") == 0) __builtin_trap();
  return checks && lseek(file, 0, SEEK_END) != (first + count) * kMib ? 409 : 200;
}

int main(void) {
  const int file = open("/data/book", O_RDWR | O_CREAT, 0600);
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    char path[64];
    snprintf(path, sizeof path, "%.*s", (int)event.target.size, event.target.data);
    tercet_reply(event.id, carry_out(file, path), TERCET_TEXT(""), TERCET_TEXT(""));
  }
}
