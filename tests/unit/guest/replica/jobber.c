// Replies at once, and works afterwards. It logs "booked" at the end of each chain of calls.
//
//   /chain N  makes N calls, one after another    /timer N  logs "fired" in N seconds
//   /hook     sends a webhook                     /keep N   takes N MiB for good, or crashes
//   /put      stores a key
//
// With RUNTIME it says that it has nothing to save, and with SAVES it asks to stop, as the SDKs do.
// With LOOKS it looks for a timer each millisecond, and with DEAF never.
#include <time.h>

#include "tercet_timers.h"

static long links_left[1 << 16];
static void* volatile kept;

static void go_on(long links) {
  const tercet_text none = TERCET_TEXT("");
  if (links == 0) return (void)dprintf(1, "booked\n");
  const int64_t call =
      tercet_call(TERCET_TEXT("POST"), TERCET_TEXT("http://bank/"), none, none, 60000000000);
  if (call < 0) abort();
  links_left[call] = links;
}

static void run_timer(void) {
  tercet_timer timer;
  if (tercet_take_timer(&timer) && tercet_commit() == 0) dprintf(1, "fired\n");
}

static void serve(const tercet_event* request) {
  const long number = strtol(request->body.data, NULL, 10);
  if (tercet_equals(request->target, "/chain")) go_on(number);
  if (tercet_equals(request->target, "/keep")) {
    kept = malloc(number << 20);
    if (!kept) abort();
  }
  if (tercet_equals(request->target, "/timer"))
    tercet_set_timer(request->body, (time(NULL) + number) * 1000000000, request->body);
  if (tercet_equals(request->target, "/hook"))
    tercet_send_webhook(&(tercet_webhook){.url = TERCET_TEXT("http://merchant/")});
  if (tercet_equals(request->target, "/put")) tercet_put(request->target, request->body);
  tercet_reply(request->id, tercet_commit() == 0 ? 200 : 507, TERCET_TEXT(""), TERCET_TEXT(""));
}

int main(void) {
  if (getenv("RUNTIME")) tercet_nothing_to_save();
  if (getenv("SAVES")) tercet_ask_to_stop();
  if (!getenv("DEAF")) tercet_watch_timers();
  for (tercet_event event;;) {
    if (!tercet_next(&event, getenv("LOOKS") ? 1000000 : TERCET_FOREVER)) event.kind = TERCET_TIMER;
    if (event.kind == TERCET_SAVE) return 0;
    if (event.kind == TERCET_TIMER) run_timer();
    if (event.kind == TERCET_REQUEST) serve(&event);
    if (event.kind == TERCET_CALL_RESULT && links_left[event.id]) go_on(links_left[event.id] - 1);
  }
}
