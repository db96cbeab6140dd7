// POST /order charges at ORIGIN after as many milliseconds as its body says, and cancels the order
// if that has no result within PATIENCE_MS. POST /nap replies after 10 ms. Every reply says how the
// order stands, but that to /result is the status of the last call, even of a cancelled order.
#include <stdio.h>

#include "common/setting.h"
#include "tercet.h"

static enum { kNone, kDue, kCharging, kPaid, kUnknown, kCancelled } order;
static int64_t order_timer = INT64_MAX, nap_timer = INT64_MAX;

static int64_t in_ms(int64_t span) { return tercet_now() + span * 1000000; }

static void reply(uint64_t request) {
  static const char* const names[] = {"none", "due", "charging", "paid", "unknown", "cancelled"};
  tercet_reply(request, 200, TERCET_TEXT(""), tercet_string(names[order]));
}

static void on_order_timer(void) {
  order = order == kDue ? kCharging : kCancelled;
  order_timer = INT64_MAX;
  if (order == kCancelled) return;
  order_timer = in_ms(setting("PATIENCE_MS", 400, 1, 60000));
  tercet_call(TERCET_TEXT("POST"), tercet_string(getenv("ORIGIN")), TERCET_TEXT(""),
              TERCET_TEXT(""), 3000000000);
}

int main(void) {
  uint64_t napper = 0;
  char last_status[16] = "";
  for (tercet_event event;;) {
    const int64_t now = in_ms(0), next = order_timer < nap_timer ? order_timer : nap_timer;
    if (order_timer <= now) {
      on_order_timer();
    } else if (nap_timer <= now) {
      reply(napper);
      nap_timer = INT64_MAX;
    } else if (!tercet_next(&event, next == INT64_MAX ? TERCET_FOREVER : next - now)) {
      continue;
    } else if (event.kind == TERCET_CALL_RESULT) {
      sprintf(last_status, "%d", event.status);
      if (order != kCharging) continue;
      order = event.status == 200 ? kPaid : kUnknown;
      order_timer = INT64_MAX;
    } else if (tercet_equals(event.target, "/result")) {
      tercet_reply(event.id, 200, TERCET_TEXT(""), tercet_string(last_status));
    } else if (tercet_equals(event.target, "/nap")) {
      napper = event.id;
      nap_timer = in_ms(10);
    } else {
      if (tercet_equals(event.target, "/order")) {
        order = kDue;
        last_status[0] = '\0';
        order_timer = in_ms(atoll(event.body.data));
      }
      reply(event.id);
    }
  }
}
