// The calls behind web/store.js. A key or a value is a string or an ArrayBuffer.
#include "runtime.h"
#include "tercet_store.h"

static JSValue throw_store_error(JSContext* js, int code) {
  const char* name = code == TERCET_STORE_TOO_LARGE     ? "TOO_LARGE"
                     : code == TERCET_STORE_FULL        ? "FULL"
                     : code == TERCET_STORE_BAD_WEBHOOK ? "BAD_WEBHOOK"
                                                        : "DAMAGED";
  const JSValue error = JS_NewError(js);
  JS_SetPropertyStr(js, error, "message", JS_NewString(js, tercet_store_describe(code)));
  JS_SetPropertyStr(js, error, "code", JS_NewString(js, name));
  return JS_Throw(js, error);
}

// storeGet(key, asText): a string, an ArrayBuffer or undefined.
NATIVE(store_get) {
  BORROWED key = borrow_bytes(js, argv[0]);
  if (!key.text.data) return JS_EXCEPTION;
  tercet_text value;
  const int result = tercet_try_get(key.text, &value);
  if (result < 0)
    return result == TERCET_STORE_NO_KEY ? JS_UNDEFINED : throw_store_error(js, result);
  return JS_ToBool(js, argv[1]) ? new_string(js, value) : new_buffer(js, value);
}

// storeNextKey(prefix, from): undefined, or the key and where to go on from. The second is bytes,
// and so is a key that is not UTF-8.
NATIVE(store_next_key) {
  BORROWED prefix = borrow_bytes(js, argv[0]);
  BORROWED from = borrow_bytes(js, argv[1]);
  if (!prefix.text.data || !from.text.data) return JS_EXCEPTION;
  tercet_cursor cursor = tercet_keys(prefix.text, from.text);
  tercet_text key;
  const int result = tercet_try_next_key(&cursor, &key);
  if (result < 0)
    return result == TERCET_STORE_NO_KEY ? JS_UNDEFINED : throw_store_error(js, result);
  const JSValue pair = JS_NewArray(js);
  JS_SetPropertyUint32(js, pair, 0, is_utf8(key) ? new_string(js, key) : new_buffer(js, key));
  JS_SetPropertyUint32(js, pair, 1, new_buffer(js, tercet_text_of(cursor.from, cursor.from_size)));
  return pair;
}

// storeWrite(key, value): with undefined, it deletes the key.
NATIVE(store_write) {
  const bool deletes = JS_IsUndefined(argv[1]);
  BORROWED key = borrow_bytes(js, argv[0]);
  BORROWED value = borrow_bytes(js, deletes ? JS_NULL : argv[1]);
  if (!key.text.data || !value.text.data) return JS_EXCEPTION;
  deletes ? tercet_delete(key.text) : tercet_put(key.text, value.text);
  return JS_UNDEFINED;
}

NATIVE(store_commit) {
  const int result = tercet_commit();
  return result == 0 ? JS_UNDEFINED : throw_store_error(js, result);
}

NATIVE(store_rollback) {
  (void)js;
  tercet_rollback();
  return JS_UNDEFINED;
}

void define_store_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("storeGet", 2, store_get), JS_CFUNC_DEF("storeNextKey", 2, store_next_key),
      JS_CFUNC_DEF("storeWrite", 2, store_write), JS_CFUNC_DEF("storeCommit", 0, store_commit),
      JS_CFUNC_DEF("storeRollback", 0, store_rollback)};
  DEFINE_NATIVES(js, native, functions);
}
