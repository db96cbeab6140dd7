// /charge posts ten times to $BANK. Only once it has every result does it book each receipt, and
// then it replies with how many it has booked.
#include <stdio.h>

#include "tercet_store.h"

enum { kCalls = 10 };

static char receipt[1 << 20];

int main(void) {
  uint64_t request = 0;
  int results = 0, booked = 0;
  tercet_put(TERCET_TEXT("opened"), TERCET_TEXT(""));
  if (tercet_commit() != 0) return 1;
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_REQUEST) {
      request = event.id;
      for (int call = 0; call < kCalls; ++call)
        tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("BANK")), TERCET_TEXT(""),
                    TERCET_TEXT(""), 60000000000);
    } else if (++results == kCalls) {
      char text[16];
      for (int call = 0; call < kCalls; ++call) {
        tercet_put(tercet_text_of(text, sprintf(text, "%d", call)),
                   tercet_text_of(receipt, event.body.size));
        booked += tercet_commit() == 0;
      }
      tercet_reply(request, 200, TERCET_TEXT(""),
                   tercet_text_of(text, sprintf(text, "%d", booked)));
    }
  }
}
