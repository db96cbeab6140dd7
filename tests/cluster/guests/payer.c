// Charges by stored calls to BANK. A request's body names a payment, or a key.
//
//   /pay      stores the call, and awaits its booking     /store   only stores it
//   /doomed   stores it, and crashes                      /get     replies with that key, or 404
//   /await    awaits that key, with the status in the query as its own
//   /put      gives the key "late" that value             /flawed  does so, polls, and crashes
//   /crash    replies, and then crashes                   /fill    writes until it is refused
//   /dither   polls for 50 ms, and crashes                /empty   deletes what /fill wrote
//   /free     is /pay with Tercet-Needs-No-Room           /nowhere is /pay to a malformed URL
//   /hook     sends the body as a webhook                 /nap     replies once 10 ms have passed
//   /withdraw discards the waiting webhooks with that body, and replies with their ids
//   /resend   sends the webhook of that id at once
//   /plain    makes a plain call, and at its result does what /store does
//   /doomed?late  sleeps for 50 ms before it crashes, so the call has left
//
// A booking adds a line to the key "booked/NAME": VERSION, the outcome, the status, whether it is
// cut, the payload, the headers and the body. With VERSION=faulty it crashes instead.
#include <unistd.h>

#include "common/setting.h"
#include "tercet_timers.h"

#define T TERCET_TEXT
#define IS(path) (strncmp(request->target.data, path, strlen(path)) == 0)

static char key[600], text[300 << 10];

static tercet_text key_of(const char* prefix, tercet_text name) {
  return tercet_text_of(key, sprintf(key, "%s%.*s", prefix, (int)name.size, name.data));
}

static void book(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  const char* version = getenv("VERSION") ? getenv("VERSION") : "1";
  if (strcmp(version, "faulty") == 0) abort();
  const tercet_call_result* result = &timer.result;
  const char* outcomes[] = {"timer", "answered", "not-sent", "unknown"};
  tercet_text before = T("");
  tercet_get(key_of("booked/", timer.name), &before);
  sprintf(text, "%s%s %s %d %d [%.*s] [%.*s] %s\n", before.data, version, outcomes[result->outcome],
          result->status, result->is_cut, (int)timer.payload.size, timer.payload.data,
          (int)result->headers.size, result->headers.data,
          result->outcome ? result->body.data : "");
  tercet_put(key_of("booked/", timer.name), tercet_string(text));
  if (result->status == 402) tercet_put(key_of("status/", timer.name), T("402"));
  if (tercet_commit() != 0) printf("A booking found no room\n");
}

static int store_call(const tercet_event* request) {
  tercet_store_call(
      request->body,
      &(tercet_stored_call){
          .url = IS("/nowhere") ? T("http://a:b@c/") : tercet_string(getenv("BANK")),
          .headers = IS("/free") ? T("Tercet-Needs-No-Room: true\r\n") : T("Card: 4242\r\n"),
          .body = request->body,
          .payload = T("note"),
          .timeout_ms = setting("TIMEOUT_MS", 0, 0, 100000),
          .result_room = setting("ROOM", 0, 0, 1 << 20)});
  // Timers have names of their own, so this must not touch the call's result.
  tercet_cancel_timer(request->body);
  return tercet_commit();
}

static void fill(bool empties) {
  static int count;
  for (; empties && count > 0; --count) {
    tercet_delete(tercet_text_of(key, sprintf(key, "ballast/%d", count - 1)));
    if (tercet_commit() != 0) abort();
  }
  for (size_t size = empties ? 0 : 64 << 10; size > 0;) {
    tercet_put(tercet_text_of(key, sprintf(key, "ballast/%d", count)), tercet_text_of(text, size));
    tercet_commit() == 0 ? ++count : (size /= 2);
  }
}

static tercet_event asker;  // Of the plain call.

static void follow_plain_call(void) {
  if (asker.id == 0) abort();
  tercet_reply(asker.id, store_call(&asker) == 0 ? 200 : 503, T(""), T(""));
}

static void serve(const tercet_event* request) {
  if (IS("/plain")) {
    asker = (tercet_event){.id = request->id, .target = T("/store"), .body = T("later")};
    tercet_call(T("POST"), tercet_string(getenv("BANK")), T(""), T(""), 60000000000);
    return;
  }
  const char* name = request->body.data;
  int status = 200;
  tercet_text body = T(""), headers = T("");
  if (IS("/pay") || IS("/free") || IS("/store") || IS("/doomed") || IS("/nowhere")) {
    const int error = store_call(request);
    if (error) status = 503, body = tercet_string(tercet_store_describe(error));
  }
  if (status == 200 && (IS("/pay") || IS("/free"))) {
    sprintf(text, "Tercet-Await: booked/%s\r\nLocation: /%s\r\ntercet-await-status:status/%s\r\n",
            name, name, name);
    status = 202, headers = tercet_string(text), body = T("pending");
  }
  if (IS("/await")) {
    sprintf(text, "Tercet-Await: %s\r\n", name);
    status = atoi(request->target.data + strlen("/await?")), headers = tercet_string(text);
    body = T("pending");
  }
  if (IS("/get") && !tercet_get(request->body, &body)) status = 404;
  if (IS("/hook"))
    tercet_send_webhook(&(tercet_webhook){tercet_string(getenv("BANK")), .body = request->body});
  for (tercet_failed_webhook each = {.id = ""};
       IS("/withdraw") && tercet_next_waiting_webhook(&each);) {
    if (!tercet_equals(each.body, name)) continue;
    tercet_discard_webhook(tercet_string(each.id));
    body = tercet_text_of(text, body.size + sprintf(text + body.size, "%s", each.id));
  }
  if (IS("/resend")) tercet_resend_webhook(request->body);
  if (IS("/nap")) usleep(10000);
  if (IS("/doomed?late")) usleep(50000);
  if (IS("/put") || IS("/flawed")) tercet_put(T("late"), request->body);
  if (tercet_commit() != 0) abort();
  if (IS("/fill") || IS("/empty")) fill(IS("/empty"));
  const bool dithers = IS("/dither") || IS("/flawed"), crashes = IS("/crash");
  for (const int64_t end = tercet_now() + 50000000; dithers && tercet_now() < end;)
    tercet_host_wait(0);
  if (dithers || IS("/doomed")) abort();
  tercet_reply(request->id, status, headers, body);
  if (crashes) abort();
}

int main(void) {
  tercet_watch_timers();
  // It books all that is due, and then fails, so its upgrade is undone.
  if (getenv("BROKEN")) {
    for (int count = 0; count < 100; ++count) book();
    return 1;
  }
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_TIMER) book();
    if (event.kind == TERCET_CALL_RESULT) follow_plain_call();
    if (event.kind == TERCET_REQUEST) serve(&event);
  }
}
