// The calls behind the timers and webhooks of web/store.js.
#include "runtime.h"
#include "tercet_timers.h"

NATIVE(watch_timers) {
  (void)js;
  tercet_watch_timers();
  return JS_UNDEFINED;
}

// setTimer(name, milliseconds, payload): with no time, it cancels the timer.
NATIVE(set_timer) {
  const int64_t latest = INT64_MAX / 1000000;
  int64_t time;
  BORROWED name = borrow_bytes(js, argv[0]);
  BORROWED payload = borrow_bytes(js, argv[2]);
  if (!name.text.data || !payload.text.data || JS_ToInt64(js, &time, argv[1])) return JS_EXCEPTION;
  time = time < 0 ? 0 : time > latest ? latest : time;
  JS_IsUndefined(argv[1]) ? tercet_cancel_timer(name.text)
                          : tercet_set_timer(name.text, time * 1000000, payload.text);
  return JS_UNDEFINED;
}

static JSValue new_string_or_buffer(JSContext* js, tercet_text text) {
  return is_utf8(text) ? new_string(js, text) : new_buffer(js, text);
}

// takeTimer(): undefined, or its name and payload.
NATIVE(take_timer) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return JS_UNDEFINED;
  const JSValue taken = JS_NewObject(js);
  JS_SetPropertyStr(js, taken, "name", new_string_or_buffer(js, timer.name));
  JS_SetPropertyStr(js, taken, "payload", new_string_or_buffer(js, timer.payload));
  return taken;
}

// sendWebhook(url, lines, body, signingKey, retrySeconds)
NATIVE(send_webhook) {
  uint32_t seconds;
  if (JS_ToUint32(js, &seconds, argv[4])) return JS_EXCEPTION;
  BORROWED url = borrow_string(js, argv[0]);
  BORROWED lines = borrow_header_lines(js, argv[1]);
  BORROWED body = borrow_bytes(js, argv[2]);
  BORROWED key = borrow_bytes(js, argv[3]);
  if (!url.text.data || !lines.text.data || !body.text.data || !key.text.data) return JS_EXCEPTION;
  tercet_send_webhook(&(tercet_webhook){url.text, lines.text, body.text, key.text, seconds});
  return JS_UNDEFINED;
}

// failedWebhook(after): the next, or undefined.
NATIVE(failed_webhook) {
  BORROWED after = borrow_string(js, argv[0]);
  if (!after.text.data) return JS_EXCEPTION;
  tercet_failed_webhook failed;
  snprintf(failed.id, sizeof failed.id, "%.*s", (int)after.text.size, after.text.data);
  if (!tercet_next_failed_webhook(&failed)) return JS_UNDEFINED;
  const JSValue found = JS_NewObject(js);
  JS_SetPropertyStr(js, found, "id", JS_NewString(js, failed.id));
  JS_SetPropertyStr(js, found, "attempts", JS_NewInt64(js, failed.attempts));
  JS_SetPropertyStr(js, found, "lastStatus", JS_NewInt64(js, failed.last_status));
  JS_SetPropertyStr(js, found, "url", new_string(js, failed.url));
  JS_SetPropertyStr(js, found, "body", new_string_or_buffer(js, failed.body));
  return found;
}

// settleFailedWebhook(id, resends)
NATIVE(settle_failed_webhook) {
  BORROWED id = borrow_bytes(js, argv[0]);
  if (!id.text.data) return JS_EXCEPTION;
  JS_ToBool(js, argv[1]) ? tercet_resend_webhook(id.text) : tercet_discard_webhook(id.text);
  return JS_UNDEFINED;
}

void define_timer_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("watchTimers", 0, watch_timers),
      JS_CFUNC_DEF("setTimer", 3, set_timer),
      JS_CFUNC_DEF("takeTimer", 0, take_timer),
      JS_CFUNC_DEF("sendWebhook", 5, send_webhook),
      JS_CFUNC_DEF("failedWebhook", 1, failed_webhook),
      JS_CFUNC_DEF("settleFailedWebhook", 2, settle_failed_webhook)};
  DEFINE_NATIVES(js, native, functions);
}
