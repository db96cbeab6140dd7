// A guest that reads random bytes as a program for Unix does. A request's body is a path, and the
// reply has 16 bytes of that file, or the name of the step that failed.
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#include "tercet.h"

static const char* draw(const tercet_event* event, char bytes[16]) {
  static int kept;
  const char* const path = event->body.data;
  if (tercet_equals(event->target, "/kept")) {
    if (!kept) kept = open(path, O_RDONLY);
    return read(kept, bytes, 16) == 16 ? NULL : "read";
  }
  if (tercet_equals(event->target, "/write")) {
    FILE* const file = fopen(path, "w");
    return file && fputs("sixteen bytes...", file) >= 0 && fclose(file) == 0 ? "written" : "write";
  }
  if (tercet_equals(event->target, "/folder")) return mkdir(path, 0700) == 0 ? "made" : "mkdir";
  struct stat status;
  if (stat(path, &status) != 0) return "stat";
  if (tercet_equals(event->target, "/kind")) return S_ISCHR(status.st_mode) ? "device" : "other";
  FILE* const file = fopen(path, "r");
  return file && fread(bytes, 16, 1, file) == 1 && fclose(file) == 0 ? NULL : "fread";
}

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    char bytes[16] = "";
    const char* const word = draw(&event, bytes);
    tercet_reply(event.id, 200, TERCET_TEXT(""),
                 word ? tercet_string(word) : tercet_text_of(bytes, sizeof bytes));
  }
}
