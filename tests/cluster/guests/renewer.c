// A request whose body is a number plans a renewal for so many seconds on. Its timer then draws a
// key, and charges the renewal at ISSUER. Any other request changes nothing, and gets 404
// if no renewal is planned.
#include <stdio.h>
#include <unistd.h>

#include "tercet.h"

int main(void) {
  int64_t due = 0;
  for (tercet_event event;;) {
    const int64_t left = due - tercet_now();
    if (!tercet_next(&event, due == 0 ? TERCET_FOREVER : left < 0 ? 0 : left)) {
      unsigned long long key;
      char headers[64];
      getentropy(&key, sizeof key);
      snprintf(headers, sizeof headers, "Idempotency-Key: %llx\r\n", key);
      tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("ISSUER")), tercet_string(headers),
                  TERCET_TEXT("renewal"), 10000000000);
      due = 0;
    } else if (event.kind == TERCET_REQUEST) {
      if (event.body.size > 0) due = tercet_now() + atoi(event.body.data) * 1000000000LL;
      tercet_reply(event.id, due == 0 ? 404 : 200, TERCET_TEXT(""), TERCET_TEXT(""));
    }
  }
}
