// Crashes some time after a commit, and sends nothing in between.
//
//   /pay     stores a call to BANK, and replies.
//   /doomed  commits, and crashes at its next input.
//   /write   commits, and crashes 2 s later.
//
// Every reply says whether such a commit has stayed.
#include "tercet_timers.h"

int main(void) {
  const tercet_text mark = TERCET_TEXT("half done");
  const char* bank = getenv("BANK");
  tercet_watch_timers();
  for (tercet_event event; bank && tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind != TERCET_REQUEST) continue;
    const bool has_timeout = tercet_equals(event.target, "/write");
    const bool crashes = has_timeout || tercet_equals(event.target, "/doomed");
    if (tercet_equals(event.target, "/pay")) {
      tercet_store_call(TERCET_TEXT("pay"),
                        &(tercet_stored_call){.url = tercet_string(bank), .timeout_ms = 60000});
    }
    if (crashes) tercet_put(mark, mark);
    if (tercet_commit() != 0) abort();
    if (crashes) {
      tercet_host_wait(has_timeout ? 2000000000 : TERCET_FOREVER);
      abort();
    }
    tercet_text value;
    tercet_reply(event.id, 200, TERCET_TEXT(""),
                 tercet_get(mark, &value) ? mark : TERCET_TEXT("clean"));
  }
}
