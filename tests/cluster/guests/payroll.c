// After a request it pays two people at $BANK, and rests for 4 s before each.
#include <stdio.h>

#include "tercet.h"

int main(void) {
  const int64_t second = 1000000000;
  tercet_event event;
  tercet_next(&event, TERCET_FOREVER);
  tercet_reply(event.id, 200, TERCET_TEXT(""), TERCET_TEXT(""));
  if (getenv("DAWDLES")) tercet_next(&event, 4 * second);
  for (char payee = '1'; payee <= '2'; ++payee) {
    tercet_next(&event, 4 * second);
    tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("BANK")), TERCET_TEXT(""),
                tercet_text_of(&payee, 1), 30 * second);
    tercet_next(&event, TERCET_FOREVER);
  }
  fputs("all are paid\n", stderr);
  tercet_next(&event, TERCET_FOREVER);
}
