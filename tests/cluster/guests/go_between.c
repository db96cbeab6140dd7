// Posts each request's body to BANK, and replies with the bank's answer. If the outcome is unknown
// it says 502 and why, and if it can make no call, 500.
#include "tercet.h"

enum { kRemembered = 1 << 16 };

int main(void) {
  static uint64_t requests[kRemembered];  // By their calls.
  const tercet_text none = TERCET_TEXT("");
  const char* bank = getenv("BANK");
  for (tercet_event event; bank && tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_CALL_RESULT) {
      tercet_reply(requests[event.id % kRemembered], event.status ? event.status : 502, none,
                   event.body);
      continue;
    }
    const int64_t call =
        tercet_call(TERCET_TEXT("POST"), tercet_string(bank), none, event.body, 60000000000);
    if (call < 0) {
      tercet_reply(event.id, 500, none, none);
    } else {
      requests[call % kRemembered] = event.id;
    }
  }
}
