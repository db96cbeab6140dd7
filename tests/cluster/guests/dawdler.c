// A POST is answered after as many milliseconds as its body says. Card 1 is then charged, if there
// is a $BANK. A GET is answered with the number of POSTs and the call's status, or -1 for none yet.
#include <stdio.h>

#include "tercet.h"

int main(void) {
  const tercet_text none = TERCET_TEXT("");
  const char* bank = getenv("BANK");
  uint64_t order = 0;
  int64_t due = 0;
  int orders = 0, status = -1;
  for (tercet_event event;;) {
    const int64_t left = due - tercet_now();
    if (!tercet_next(&event, due == 0 ? TERCET_FOREVER : left > 0 ? left : 0)) {
      if (bank) {
        tercet_call(TERCET_TEXT("POST"), tercet_string(bank), none, TERCET_TEXT("{\"card\":1}"),
                    60000000000);
      }
      tercet_reply(order, 200, none, none);
      due = 0;
    } else if (event.kind == TERCET_CALL_RESULT) {
      status = (int)event.status;
    } else if (tercet_equals(event.method, "POST")) {
      ++orders;
      order = event.id;
      due = tercet_now() + strtoll(event.body.data, NULL, 10) * 1000000;
    } else {
      char text[32];
      snprintf(text, sizeof text, "%d %d", orders, status);
      tercet_reply(event.id, 200, none, tercet_string(text));
    }
  }
}
