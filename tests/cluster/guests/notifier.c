// Timers, webhooks and secrets. tests/languages has it in the other languages. The body of
// each request is its argument.
//
//   /set "NAME MS"   sets a timer. It adds one to the key NAME, and posts "NAME fired" to $HOOKS,
//                    signed with the secret "signing". For "brief", that is given up after 1 s.
//                    The timer "faulty" fails until there is a secret "mended".
//   /cancel NAME, /get KEY, /secret NAME, /resend ID, /discard ID
//   /failed          a line of "ID ATTEMPTS STATUS URL BODY" for each webhook that was given up
//   /send URL        commits a webhook, or replies 400
//   /sign URL        the same, with a signing key that is empty
//   /doomed URL      commits one, polls and crashes (only in C)
//   /charge URL      calls that, adds one to the key "charges", and replies "CHARGES $VERSION"
#include <time.h>

#include "tercet_timers.h"

enum { kMostCalls = 1 << 14 };

static uint64_t askers[kMostCalls];
static char text[32 << 10];

static void say(uint64_t request, int status, size_t size) {
  tercet_reply(request, status, TERCET_TEXT(""), tercet_text_of(text, size));
}

static long count_of(tercet_text key) {
  tercet_text value;
  return tercet_get(key, &value) ? strtol(value.data, NULL, 10) : 0;
}

static long add_one(tercet_text key) {
  const long count = count_of(key) + 1;
  tercet_put(key, tercet_text_of(text, sprintf(text, "%ld", count)));
  return count;
}

static void run_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  add_one(timer.name);
  if (tercet_equals(timer.name, "faulty") && tercet_secret("mended", NULL, 0) < 0) abort();
  const int size = tercet_secret("signing", text, sizeof text);
  tercet_send_webhook(
      &(tercet_webhook){.url = tercet_string(getenv("HOOKS")),
                        .body = timer.payload,
                        .signing_key = {size < 0 ? NULL : text, size < 0 ? 0 : size},
                        .retry_seconds = tercet_equals(timer.name, "brief")});
  if (tercet_commit() != 0) puts("a timer failed");
}

static void book(const tercet_event* result) {
  if (askers[result->id % kMostCalls] == 0) abort();
  const long count = add_one(TERCET_TEXT("charges"));
  const int status = tercet_commit() == 0 ? 200 : 507;
  say(askers[result->id % kMostCalls], status, sprintf(text, "%ld %s", count, getenv("VERSION")));
}

static void set_timer(const char* words) {
  const tercet_text name = {words, strcspn(words, " ")};
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  tercet_set_timer(
      name, now.tv_sec * 1000000000 + now.tv_nsec + strtoll(words + name.size, NULL, 10) * 1000000,
      tercet_text_of(text, sprintf(text, "%.*s fired", (int)name.size, words)));
}

static void serve(const tercet_event* request) {
  const tercet_text target = request->target, body = request->body;
  const bool is_doomed = tercet_equals(target, "/doomed");
  int size = 0;
  if (tercet_equals(target, "/charge")) {
    const int64_t call =
        tercet_call(TERCET_TEXT("POST"), body, TERCET_TEXT(""), TERCET_TEXT("{}"), 60000000000);
    if (call < 0) return say(request->id, 500, 0);
    askers[call % kMostCalls] = request->id;
    return;
  }
  if (tercet_equals(target, "/set")) set_timer(body.data);
  if (tercet_equals(target, "/cancel")) tercet_cancel_timer(body);
  if (tercet_equals(target, "/resend")) tercet_resend_webhook(body);
  if (tercet_equals(target, "/discard")) tercet_discard_webhook(body);
  if (tercet_equals(target, "/send") || is_doomed)
    tercet_send_webhook(&(tercet_webhook){.url = body});
  if (tercet_equals(target, "/sign"))
    tercet_send_webhook(&(tercet_webhook){.url = body, .signing_key = TERCET_TEXT("")});
  if (tercet_equals(target, "/get")) size = sprintf(text, "%ld", count_of(body));
  if (tercet_equals(target, "/secret")) size = tercet_secret(body.data, text, sizeof text);
  if (tercet_equals(target, "/failed")) {
    for (tercet_failed_webhook failed = {.id = ""}; tercet_next_failed_webhook(&failed);)
      size += sprintf(text + size, "%s %u %u %.*s %s\n", failed.id, failed.attempts,
                      failed.last_status, (int)failed.url.size, failed.url.data, failed.body.data);
  }
  const int error = tercet_commit();
  if (is_doomed) {
    tercet_host_wait(0);
    abort();
  }
  say(request->id, error ? 400 : size < 0 ? 404 : 200, size < 0 ? 0 : size);
}

int main(void) {
  if (!getenv("VERSION")) return 1;
  tercet_watch_timers();
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_TIMER) run_timer();
    if (event.kind == TERCET_CALL_RESULT) book(&event);
    if (event.kind == TERCET_REQUEST) serve(&event);
  }
}
