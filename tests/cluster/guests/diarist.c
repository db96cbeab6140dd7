// Stores each request's body under its target, and logs the target. /env/NAME gives a variable.
#include <stdio.h>

#include "tercet_store.h"

int main(void) {
  const tercet_text none = TERCET_TEXT("");
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    char target[4096];
    snprintf(target, sizeof target, "%.*s", (int)event.target.size, event.target.data);
    if (strncmp(target, "/env/", 5) == 0) {
      const char* value = getenv(target + 5);
      tercet_reply(event.id, value ? 200 : 404, none, value ? tercet_string(value) : none);
      continue;
    }
    printf("%s\n", target);
    fflush(stdout);
    tercet_put(event.target, event.body);
    const int error = tercet_commit();
    tercet_reply(event.id, error == 0 ? 200 : 507, none, none);
  }
}
