// The calls behind the timers, webhooks and stored calls of web/store.js.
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

static JSValue new_result(JSContext* js, const tercet_call_result* result) {
  const char* outcome = result->outcome == TERCET_ANSWERED   ? "answered"
                        : result->outcome == TERCET_NOT_SENT ? "not-sent"
                                                             : "unknown";
  const JSValue made = JS_NewObject(js);
  JS_SetPropertyStr(js, made, "outcome", JS_NewString(js, outcome));
  JS_SetPropertyStr(js, made, "status", JS_NewInt32(js, result->status));
  JS_SetPropertyStr(js, made, "headers", new_header_lines(js, result->headers));
  JS_SetPropertyStr(js, made, "body", new_string_or_buffer(js, result->body));
  JS_SetPropertyStr(js, made, "isCut", JS_NewBool(js, result->is_cut));
  return made;
}

// takeTimer(): undefined, or its name, its payload and perhaps a result.
NATIVE(take_timer) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return JS_UNDEFINED;
  const JSValue taken = JS_NewObject(js);
  JS_SetPropertyStr(js, taken, "name", new_string_or_buffer(js, timer.name));
  JS_SetPropertyStr(js, taken, "payload", new_string_or_buffer(js, timer.payload));
  if (timer.result.outcome != TERCET_NO_CALL)
    JS_SetPropertyStr(js, taken, "result", new_result(js, &timer.result));
  return taken;
}

// storeCall(name, method, url, lines, body, payload, timeoutMs, resultRoom)
NATIVE(store_call) {
  uint32_t timeout, room;
  if (JS_ToUint32(js, &timeout, argv[6]) || JS_ToUint32(js, &room, argv[7])) return JS_EXCEPTION;
  BORROWED name = borrow_bytes(js, argv[0]);
  BORROWED method = borrow_string(js, argv[1]);
  BORROWED url = borrow_string(js, argv[2]);
  BORROWED lines = borrow_header_lines(js, argv[3]);
  BORROWED body = borrow_bytes(js, argv[4]);
  BORROWED payload = borrow_bytes(js, argv[5]);
  if (!name.text.data || !method.text.data || !url.text.data || !lines.text.data ||
      !body.text.data || !payload.text.data) {
    return JS_EXCEPTION;
  }
  tercet_store_call(name.text, &(tercet_stored_call){method.text, url.text, lines.text, body.text,
                                                     payload.text, timeout, room});
  return JS_UNDEFINED;
}

// sendWebhook(url, lines, body, signingKey, retrySeconds). An empty key is none.
NATIVE(send_webhook) {
  uint32_t seconds;
  if (JS_ToUint32(js, &seconds, argv[4])) return JS_EXCEPTION;
  BORROWED url = borrow_string(js, argv[0]);
  BORROWED lines = borrow_header_lines(js, argv[1]);
  BORROWED body = borrow_bytes(js, argv[2]);
  BORROWED key = borrow_bytes(js, argv[3]);
  if (!url.text.data || !lines.text.data || !body.text.data || !key.text.data) return JS_EXCEPTION;
  const tercet_text signing_key = key.text.size > 0 ? key.text : tercet_text_of(NULL, 0);
  tercet_send_webhook(&(tercet_webhook){url.text, lines.text, body.text, signing_key, seconds});
  return JS_UNDEFINED;
}

// nextWebhook(after, isWaiting): the next, or undefined.
NATIVE(next_webhook) {
  BORROWED after = borrow_string(js, argv[0]);
  if (!after.text.data) return JS_EXCEPTION;
  tercet_failed_webhook failed;
  snprintf(failed.id, sizeof failed.id, "%.*s", (int)after.text.size, after.text.data);
  const bool is_found = JS_ToBool(js, argv[1]) ? tercet_next_waiting_webhook(&failed)
                                               : tercet_next_failed_webhook(&failed);
  if (!is_found) return JS_UNDEFINED;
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
      JS_CFUNC_DEF("storeCall", 8, store_call),
      JS_CFUNC_DEF("nextWebhook", 2, next_webhook),
      JS_CFUNC_DEF("settleFailedWebhook", 2, settle_failed_webhook)};
  DEFINE_NATIVES(js, native, functions);
}
