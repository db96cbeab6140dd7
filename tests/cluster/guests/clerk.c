// Counts payments. /closed turns away every payment until /open, and says that it did nothing,
// in the words of both format 4 and format 5.
#include <stdio.h>

#include "tercet.h"

int main(void) {
  int payments = 0;
  int is_closed = 0;
  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER)) {
    if (!tercet_equals(event.target, "/pay")) {
      is_closed = tercet_equals(event.target, "/closed");
    } else if (is_closed) {
      tercet_reply(event.id, 503,
                   TERCET_TEXT("Retry-After: 1\r\nCache-Control: no-store\r\n"
                               "Tercet-Nothing-Done: true\r\n"),
                   TERCET_TEXT("closed"));
      continue;
    } else {
      ++payments;
    }
    char count[16];
    const int size = snprintf(count, sizeof count, "%d", payments);
    tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_text_of(count, size));
  }
}
