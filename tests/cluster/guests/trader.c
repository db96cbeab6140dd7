// Both ends of a call.
//
//   POST /call      posts to the URL in the body, and replies as that did. Status 0 becomes 599.
//   POST /time      the same, and adds its own clock to the reply
//   POST /book/N    books order N, and replies "N HOW-OFTEN CALLER CLOCK"
//   /books          "ONCE MORE": how many orders were booked once, and how many more often
//   /large, /never  reply with 600,000 bytes, and not at all
#include <stdio.h>

#include "tercet.h"

enum { kOrders = 1 << 16, kLarge = 600000 };

static struct {
  uint32_t request;
  bool wants_time;
} askers[kOrders];
static uint8_t booked[kOrders];
static char text[kLarge];

static void say(uint64_t request, int status, size_t size) {
  tercet_reply(request, status, TERCET_TEXT(""), tercet_text_of(text, size));
}

static void pass_on(const tercet_event* result) {
  size_t size = result->body.size < kLarge ? result->body.size : kLarge;
  memcpy(text, result->body.data, size);
  if (askers[result->id % kOrders].wants_time) size += sprintf(text + size, " %lld", tercet_now());
  say(askers[result->id % kOrders].request, result->status ? result->status : 599, size);
}

static void serve(const tercet_event* request) {
  const bool wants_time = tercet_equals(request->target, "/time");
  if (wants_time || tercet_equals(request->target, "/call")) {
    const int64_t call =
        tercet_call(TERCET_TEXT("POST"), request->body, TERCET_TEXT("Tercet-Caller: forged\r\n"),
                    TERCET_TEXT("{}"), 60000000000);
    if (call < 0) return say(request->id, 500, sprintf(text, "error %lld", call));
    askers[call % kOrders].request = request->id;
    askers[call % kOrders].wants_time = wants_time;
  } else if (strncmp(request->target.data, "/book/", 6) == 0) {
    const unsigned long order = strtoul(request->target.data + 6, NULL, 10) % kOrders;
    const tercet_text caller = tercet_header(request, "Tercet-Caller");
    say(request->id, 200,
        sprintf(text, "%lu %d %.*s %lld", order, ++booked[order], (int)caller.size,
                caller.size ? caller.data : "", tercet_now()));
  } else if (tercet_equals(request->target, "/books")) {
    int once = 0, more = 0;
    for (int order = 0; order < kOrders; ++order) {
      once += booked[order] == 1;
      more += booked[order] > 1;
    }
    say(request->id, 200, sprintf(text, "%d %d", once, more));
  } else if (tercet_equals(request->target, "/large")) {
    memset(text, 'x', kLarge);
    say(request->id, 200, kLarge);
  }
}

int main(void) {
  tercet_event event;
  while (tercet_next(&event, TERCET_FOREVER))
    (event.kind == TERCET_CALL_RESULT ? pass_on : serve)(&event);
}
