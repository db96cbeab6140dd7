// POST /bill makes as many calls at once as its body says. Any request is answered with the number
// of results that had status 200, of the others, and of the requests so far.
#include "tercet_store.h"

static long count_request(void) {
  static char text[32];
  tercet_text stored;
  const long count =
      1 + (tercet_get(TERCET_TEXT("requests"), &stored) ? strtol(stored.data, NULL, 10) : 0);
  tercet_put(TERCET_TEXT("requests"), tercet_text_of(text, sprintf(text, "%ld", count)));
  return count;
}

int main(void) {
  const tercet_text none = TERCET_TEXT("");
  long approved = 0, others = 0;
  char text[80];
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_CALL_RESULT) {
      ++*(event.status == 200 ? &approved : &others);
      continue;
    }
    const long cards = tercet_equals(event.target, "/bill") ? strtol(event.body.data, NULL, 10) : 0;
    for (long card = 1; card <= cards; ++card) {
      tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("BANK")), none,
                  tercet_text_of(text, sprintf(text, "{\"card\":%ld}", card)), 60000000000);
    }
    sprintf(text, "%ld %ld %ld", approved, others, count_request());
    tercet_reply(event.id, tercet_commit() == 0 ? 200 : 507, none, tercet_string(text));
  }
}
