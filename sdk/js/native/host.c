// Tercet's own calls, as JavaScript functions. Times are in milliseconds.
#include <stdio.h>
#include <unistd.h>
#include <wasi/api.h>
#include <wasi/libc-environ.h>

#include "runtime.h"
#include "tercet_store.h"

bool has_made_call;

// reply(request, status, lines, body): 0 or a tercet_error.
NATIVE(reply) {
  int64_t request;
  int32_t status;
  if (JS_ToInt64(js, &request, argv[0]) || JS_ToInt32(js, &status, argv[1])) return JS_EXCEPTION;
  BORROWED lines = borrow_header_lines(js, argv[2]);
  BORROWED body = borrow_bytes(js, argv[3]);
  if (!lines.text.data || !body.text.data) return JS_EXCEPTION;
  return JS_NewInt32(js, tercet_reply(request, status, lines.text, body.text));
}

// call(method, url, lines, body, timeout): the call's id, or a tercet_error.
NATIVE(call) {
  int32_t timeout;
  if (JS_ToInt32(js, &timeout, argv[4])) return JS_EXCEPTION;
  BORROWED method = borrow_string(js, argv[0]);
  BORROWED url = borrow_string(js, argv[1]);
  BORROWED lines = borrow_header_lines(js, argv[2]);
  BORROWED body = borrow_bytes(js, argv[3]);
  if (!method.text.data || !url.text.data || !lines.text.data || !body.text.data) {
    return JS_EXCEPTION;
  }
  const int64_t id =
      tercet_call(method.text, url.text, lines.text, body.text, timeout * INT64_C(1000000));
  has_made_call |= id >= 0;
  return JS_NewInt64(js, id);
}

NATIVE(now) { return JS_NewFloat64(js, tercet_now() / 1e6); }

// log(line)
NATIVE(log_line) {
  BORROWED line = borrow_string(js, argv[0]);
  if (!line.text.data) return JS_EXCEPTION;
  fwrite(line.text.data, 1, line.text.size, stdout);
  fflush(stdout);
  return JS_UNDEFINED;
}

// fillRandomly(buffer)
NATIVE(fill_randomly) {
  size_t size;
  uint8_t* bytes = JS_GetArrayBuffer(js, &size, argv[0]);
  if (!bytes) return JS_EXCEPTION;
  if (__wasi_random_get(bytes, size) != 0) abort();
  return JS_UNDEFINED;
}

// environment(): an array of "NAME=value".
NATIVE(environment) {
  const JSValue variables = JS_NewArray(js);
  char** entries = __wasilibc_get_environ();
  for (uint32_t i = 0; entries[i]; ++i) {
    JS_SetPropertyUint32(js, variables, i, new_string(js, tercet_string(entries[i])));
  }
  return variables;
}

// secret(name, asText): a string, an ArrayBuffer or undefined.
NATIVE(secret) {
  BORROWED name = borrow_string(js, argv[0]);
  if (!name.text.data) return JS_EXCEPTION;
  static tercet_buffer value;
  int size = 0;
  do {
    tercet_reserve(&value, (size_t)size + 1);
    size = tercet_host_secret(name.text.data, name.text.size, value.data, value.capacity);
    if (size < 0) return JS_UNDEFINED;
  } while ((size_t)size > value.capacity);
  return (JS_ToBool(js, argv[1]) ? new_string : new_buffer)(js, tercet_text_of(value.data, size));
}

// exit(status)
NATIVE(exit_with) {
  int32_t status;
  if (JS_ToInt32(js, &status, argv[0])) return JS_EXCEPTION;
  _exit(status);
}

NATIVE(nothing_to_save) {
  (void)js;
  tercet_nothing_to_save();
  return JS_UNDEFINED;
}

// reportWork(hasWork)
NATIVE(report_work) {
  tercet_report_work(JS_ToBool(js, argv[0]));
  return JS_UNDEFINED;
}

// markWork(hasWork)
NATIVE(mark_work) {
  tercet_mark_work(JS_ToBool(js, argv[0]));
  return JS_UNDEFINED;
}

NATIVE(saved) {
  (void)js;
  tercet_saved();
  return JS_UNDEFINED;
}

void define_host_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("reply", 4, reply),
      JS_CFUNC_DEF("call", 5, call),
      JS_CFUNC_DEF("now", 0, now),
      JS_CFUNC_DEF("log", 1, log_line),
      JS_CFUNC_DEF("fillRandomly", 1, fill_randomly),
      JS_CFUNC_DEF("environment", 0, environment),
      JS_CFUNC_DEF("secret", 2, secret),
      JS_CFUNC_DEF("exit", 1, exit_with),
      JS_CFUNC_DEF("nothingToSave", 0, nothing_to_save),
      JS_CFUNC_DEF("markWork", 1, mark_work),
      JS_CFUNC_DEF("reportWork", 1, report_work),
      JS_CFUNC_DEF("saved", 0, saved)};
  DEFINE_NATIVES(js, native, functions);
}
