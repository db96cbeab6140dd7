#include <stdio.h>

#include "payments.h"
#include "tercet_timers.h"

// A crash or an upgrade empties the variables. What must last goes in the store.
static void issue(const tercet_event* request) {
  tercet_text issued;
  const long long number =
      (tercet_get(TERCET_TEXT("issued"), &issued) ? atoll(issued.data) : 0) + 1;
  char text[32];
  snprintf(text, sizeof text, "%lld", number);
  tercet_put(TERCET_TEXT("issued"), tercet_string(text));

  const tercet_text headers = TERCET_TEXT("Content-Type: text/plain\r\n");
  const int error = tercet_commit();
  if (error) {
    tercet_reply(request->id, 500, headers, tercet_string(tercet_store_describe(error)));
    return;
  }
  printf("Issued number %lld\n", number);
  snprintf(text, sizeof text, "Ticket %lld\n", number);
  tercet_reply(request->id, 200, headers, tercet_string(text));
}

int main(void) {
  tercet_watch_timers();
  // If a new program fails before this, its upgrade is undone.
  tercet_ready();
  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER)) {
    if (event.kind == TERCET_TIMER) book();
    if (event.kind != TERCET_REQUEST) continue;
    const bool is_payment = tercet_equals(event.method, "POST") &&
                            strncmp(event.target.data, "/payments/", strlen("/payments/")) == 0;
    is_payment ? pay(&event) : issue(&event);
  }
}
