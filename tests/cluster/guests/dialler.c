// POST /dial calls ORIGIN/slow once, and ORIGIN/fast CALLS times, a few at a time. Every reply
// says how many calls have been answered, and how many have failed.
#include "common/setting.h"
#include "tercet.h"

enum { kAtOnce = 32 };

static void call(const char* path) {
  char url[128];
  snprintf(url, sizeof url, "%s%s", getenv("ORIGIN"), path);
  if (tercet_call(TERCET_TEXT("POST"), tercet_string(url), TERCET_TEXT(""), TERCET_TEXT(""),
                  60000000000) < 0) {
    abort();
  }
}

int main(void) {
  unsigned owed = 0, open = 0, answered = 0, failed = 0;
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_CALL_RESULT) {
      --open;
      ++*(event.status == 200 ? &answered : &failed);
    } else {
      if (tercet_equals(event.target, "/dial")) {
        call("/slow");
        ++open;
        owed = setting("CALLS", 0, 0, 1000000);
      }
      char reply[64];
      snprintf(reply, sizeof reply, "{\"answered\":%u,\"failed\":%u}", answered, failed);
      tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_string(reply));
    }
    for (; owed > 0 && open < kAtOnce; --owed, ++open) call("/fast");
  }
}
