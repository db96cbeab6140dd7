// From its first request on, it keeps as many calls to URL open as it may. With NAP_SECONDS it
// first sleeps for that long, and takes no result meanwhile. Every reply says how many calls have
// been answered, how many have failed, and how many results were waiting after the nap.
#include <unistd.h>

#include "common/setting.h"
#include "tercet.h"

static unsigned answered, failed, hoarded;

static void call_all(void) {
  while (tercet_call(TERCET_TEXT("GET"), tercet_string(getenv("URL")), TERCET_TEXT(""),
                     TERCET_TEXT(""), 60000000000) > 0) {
  }
}

static void take(const tercet_event* event) {
  if (event->kind == TERCET_CALL_RESULT) {
    ++*(event->status == 200 ? &answered : &failed);
    return;
  }
  char reply[96];
  snprintf(reply, sizeof reply, "{\"answered\":%u,\"failed\":%u,\"hoarded\":%u}", answered, failed,
           hoarded);
  tercet_reply(event->id, 200, TERCET_TEXT(""), tercet_string(reply));
}

int main(void) {
  tercet_event event;
  tercet_next(&event, TERCET_FOREVER);
  take(&event);
  call_all();
  sleep(setting("NAP_SECONDS", 0, 0, 1000));
  while (tercet_next(&event, 0)) take(&event);
  for (hoarded = answered; tercet_next(&event, TERCET_FOREVER); call_all()) take(&event);
}
