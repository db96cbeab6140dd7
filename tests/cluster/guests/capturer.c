// A POST reserves card 1 at $BANK. A second after that call's result, card 2 is captured. Any
// request is answered with the statuses of the two calls, or -1 for each that has not ended.
#include <stdio.h>

#include "tercet.h"

static int64_t post(const char* body) {
  return tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("BANK")), TERCET_TEXT(""),
                     tercet_string(body), 60000000000);
}

int main(void) {
  int64_t wait = TERCET_FOREVER;
  int reserved = -1, captured = -1;
  for (tercet_event event;;) {
    if (!tercet_next(&event, wait)) {
      post("{\"card\":2}");
      wait = TERCET_FOREVER;
    } else if (event.kind == TERCET_CALL_RESULT && reserved < 0) {
      reserved = (int)event.status;
      wait = 1000000000;
    } else if (event.kind == TERCET_CALL_RESULT) {
      captured = (int)event.status;
    } else {
      if (tercet_equals(event.method, "POST")) post("{\"card\":1}");
      char text[32];
      snprintf(text, sizeof text, "%d %d", reserved, captured);
      tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_string(text));
    }
  }
}
