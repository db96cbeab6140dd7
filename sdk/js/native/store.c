// The calls behind web/store.js. A key or a value is a string or an ArrayBuffer.
#include "runtime.h"
#include "tercet_store.h"

static JSValue throw_store_error(JSContext* js, int code) {
  const char* name = code == TERCET_STORE_TOO_LARGE     ? "TOO_LARGE"
                     : code == TERCET_STORE_FULL        ? "FULL"
                     : code == TERCET_STORE_BAD_WEBHOOK ? "BAD_WEBHOOK"
                     : code == TERCET_STORE_BAD_CALL    ? "BAD_CALL"
                                                        : "DAMAGED";
  const JSValue error = JS_NewError(js);
  JS_SetPropertyStr(js, error, "message", JS_NewString(js, tercet_store_describe(code)));
  JS_SetPropertyStr(js, error, "code", JS_NewString(js, name));
  return JS_Throw(js, error);
}

// The open Transaction, which store.js keeps alive, and how many there have been.
static const void* open_transaction;
static uint64_t transaction_number;
static JSValue checked;  // The function of store.js.

// Its result has a count of its own. A string of the open transaction needs no call.
static JSValue checked_argument(JSContext* js, JSValueConst transaction, JSValueConst value) {
  if (JS_IsString(value) && JS_IsObject(transaction) &&
      JS_VALUE_GET_PTR(transaction) == open_transaction) {
    return JS_DupValue(js, value);
  }
  const JSValue copy = JS_Call(js, checked, JS_UNDEFINED, 2, (JSValueConst[]){transaction, value});
  size_t size;
  if (JS_IsException(copy) || JS_GetArrayBuffer(js, &size, copy)) return copy;
  JS_FreeValue(js, copy);
  return JS_EXCEPTION;
}

// What Transaction.keys() gives. It reads keys and their values ahead, and any write outdates
// those.
typedef struct {
  uint64_t transaction_number;
  size_t writes_size;
  bool is_done;
  char prefix[TERCET_MAX_KEY];
  tercet_cursor cursor;
  char list[1024];
  tercet_text rest;  // Of that list.
  JSValue key;       // The last that it gave, if that is a string and its value was listed.
  tercet_text value;
} KeyIterator;

static JSClassID key_iterator_class;
static const KeyIterator* last_iterator;

static bool is_up_to_date(const KeyIterator* iterator) {
  return iterator->transaction_number == transaction_number &&
         iterator->writes_size == tercet_writes.size;
}

static int find_value(JSContext* js, JSValueConst checked_key, tercet_text* value) {
  if (last_iterator && is_up_to_date(last_iterator) && JS_IsString(last_iterator->key) &&
      JS_VALUE_GET_PTR(last_iterator->key) == JS_VALUE_GET_PTR(checked_key)) {
    *value = last_iterator->value;
    return 0;
  }
  BORROWED key = borrow_bytes(js, checked_key);
  return tercet_try_get(key.text, value);
}

static JSValue new_bytes(JSContext* js, tercet_text bytes) {
  return JS_NewUint8ArrayCopy(js, (const uint8_t*)bytes.data, bytes.size);
}

static JSValue get_as(JSContext* js, JSValueConst transaction, JSValueConst any_key,
                      JSValue (*convert)(JSContext*, tercet_text)) {
  const JSValue key = checked_argument(js, transaction, any_key);
  if (JS_IsException(key)) return key;
  tercet_text value;
  const int result = find_value(js, key, &value);
  JS_FreeValue(js, key);
  if (result == 0) return convert(js, value);
  return result == TERCET_STORE_NO_KEY ? JS_UNDEFINED : throw_store_error(js, result);
}

// These four are methods of a Transaction. tercet.d.ts describes them.

NATIVE(get) { return get_as(js, self, argv[0], new_string); }
NATIVE(get_bytes) { return get_as(js, self, argv[0], new_bytes); }

NATIVE(put) {
  const JSValue key = checked_argument(js, self, argv[0]);
  const JSValue value = JS_IsException(key) ? key : checked_argument(js, self, argv[1]);
  if (!JS_IsException(value)) {
    BORROWED key_bytes = borrow_bytes(js, key);
    BORROWED value_bytes = borrow_bytes(js, value);
    tercet_put(key_bytes.text, value_bytes.text);
  }
  JS_FreeValue(js, key);
  JS_FreeValue(js, value);
  return JS_IsException(value) ? value : JS_UNDEFINED;
}

NATIVE(delete_key) {
  const JSValue key = checked_argument(js, self, argv[0]);
  if (JS_IsException(key)) return key;
  BORROWED bytes = borrow_bytes(js, key);
  tercet_delete(bytes.text);
  JS_FreeValue(js, key);
  return JS_UNDEFINED;
}

// storeCommitted(key), which has been checked: its bytes without the open transaction's writes.
NATIVE(store_committed) {
  BORROWED key = borrow_bytes(js, argv[0]);
  const size_t written = tercet_writes.size;
  tercet_writes.size = 0;
  tercet_text value;
  const int result = tercet_try_get(key.text, &value);
  tercet_writes.size = written;
  if (result == 0) return new_bytes(js, value);
  return result == TERCET_STORE_NO_KEY ? JS_UNDEFINED : throw_store_error(js, result);
}

// Takes the next key and its value off the list. The value's `data` is null if it was left out.
static tercet_text take_listed_key(KeyIterator* iterator) {
  uint32_t sizes[2];
  memcpy(sizes, iterator->rest.data, sizeof sizes);
  const tercet_text key = tercet_text_of(iterator->rest.data + sizeof sizes, sizes[0]);
  iterator->value = sizes[1] == UINT32_MAX ? tercet_text_of(NULL, 0)
                                           : tercet_text_of(key.data + key.size, sizes[1]);
  const size_t size = sizeof sizes + key.size + iterator->value.size;
  iterator->rest = tercet_text_of(iterator->rest.data + size, iterator->rest.size - size);
  // No key lies between this one and itself with a zero byte more.
  memcpy(iterator->cursor.from, key.data, key.size);
  iterator->cursor.from[key.size] = '\0';
  iterator->cursor.from_size = key.size + 1;
  return key;
}

// Its `next`, or if it `ends`, its `return`.
static JSValue next_key(JSContext* js, JSValueConst self, __attribute__((unused)) int argc,
                        __attribute__((unused)) JSValueConst* argv, int* is_done, int ends) {
  KeyIterator* const iterator = JS_GetOpaque2(js, self, key_iterator_class);
  *is_done = false;
  if (!iterator) return JS_EXCEPTION;
  JS_FreeValue(js, iterator->key);
  iterator->key = JS_UNDEFINED;
  if (iterator->is_done || ends) return *is_done = iterator->is_done = true, JS_UNDEFINED;
  if (iterator->transaction_number != transaction_number) {
    return JS_ThrowTypeError(js, "The transaction has ended");
  }
  if (iterator->rest.size == 0 || !is_up_to_date(iterator)) {
    iterator->writes_size = tercet_writes.size;
    const int size =
        tercet_host_store_scan(tercet_writes.data, tercet_writes.size, iterator->cursor.from,
                               iterator->cursor.from_size, iterator->list, sizeof iterator->list);
    iterator->rest = tercet_text_of(iterator->list, size < 0 ? 0 : size);
    if (size == TERCET_STORE_NO_KEY) return *is_done = iterator->is_done = true, JS_UNDEFINED;
    if (size < 0) return throw_store_error(js, size);
  }
  const tercet_text key = take_listed_key(iterator), prefix = iterator->cursor.prefix;
  if (key.size < prefix.size || memcmp(key.data, prefix.data, prefix.size) != 0) {
    return *is_done = iterator->is_done = true, JS_UNDEFINED;
  }
  if (!is_utf8(key)) return new_bytes(js, key);
  const JSValue string = JS_NewStringLen(js, key.data, key.size);
  if (iterator->value.data) iterator->key = JS_DupValue(js, string);
  last_iterator = iterator;
  return string;
}

static void free_key_iterator(JSRuntime* runtime, JSValueConst self) {
  KeyIterator* const iterator = JS_GetOpaque(self, key_iterator_class);
  if (last_iterator == iterator) last_iterator = NULL;
  JS_FreeValueRT(runtime, iterator->key);
  js_free_rt(runtime, iterator);
}

// storeKeys(prefix, from), which have been checked.
NATIVE(store_keys) {
  BORROWED prefix = borrow_bytes(js, argv[0]);
  BORROWED from = borrow_bytes(js, argv[1]);
  KeyIterator* const iterator = js_mallocz(js, sizeof *iterator);
  iterator->transaction_number = transaction_number;
  iterator->key = JS_UNDEFINED;
  iterator->is_done = prefix.text.size > sizeof iterator->prefix;
  if (!iterator->is_done) {
    memcpy(iterator->prefix, prefix.text.data, prefix.text.size);
    iterator->cursor = tercet_keys(tercet_text_of(iterator->prefix, prefix.text.size), from.text);
  }
  const JSValue object = JS_NewObjectClass(js, key_iterator_class);
  JS_SetOpaque(object, iterator);
  return object;
}

// storeSetUp(prototype of a Transaction, prototype of its keys(), checked)
NATIVE(store_set_up) {
  static const JSCFunctionListEntry of_transaction[] = {
      JS_CFUNC_DEF("get", 1, get), JS_CFUNC_DEF("getBytes", 1, get_bytes),
      JS_CFUNC_DEF("put", 2, put), JS_CFUNC_DEF("delete", 1, delete_key)};
  static const JSCFunctionListEntry of_iterator[] = {
      JS_ITERATOR_NEXT_DEF("next", 0, next_key, false),
      JS_ITERATOR_NEXT_DEF("return", 0, next_key, true)};
  DEFINE_NATIVES(js, argv[0], of_transaction);
  DEFINE_NATIVES(js, argv[1], of_iterator);
  JS_NewClass(JS_GetRuntime(js), JS_NewClassID(JS_GetRuntime(js), &key_iterator_class),
              &(JSClassDef){.class_name = "Key Iterator", .finalizer = free_key_iterator});
  JS_SetClassProto(js, key_iterator_class, JS_DupValue(js, argv[1]));
  checked = JS_DupValue(js, argv[2]);
  return JS_UNDEFINED;
}

// storeBegin(transaction)
NATIVE(store_begin) {
  (void)js;
  open_transaction = JS_VALUE_GET_PTR(argv[0]);
  return JS_UNDEFINED;
}

NATIVE(store_commit) {
  const int result = tercet_commit();
  return result == 0 ? JS_UNDEFINED : throw_store_error(js, result);
}

// storeHasWritten(count, bytes): whether the open transaction's writes have reached either.
NATIVE(store_has_written) {
  uint32_t count, bytes;
  if (JS_ToUint32(js, &count, argv[0]) || JS_ToUint32(js, &bytes, argv[1])) return JS_EXCEPTION;
  for (size_t at = 0; at + 8 <= tercet_writes.size && count > 0; --count) {
    uint32_t sizes[2];
    memcpy(sizes, tercet_writes.data + at, sizeof sizes);
    at += sizeof sizes + (sizes[0] & 0xffffff) + (sizes[1] == UINT32_MAX ? 0 : sizes[1]);
  }
  return JS_NewBool(js, count == 0 || tercet_writes.size >= bytes);
}

// It drops whatever has not been committed.
NATIVE(store_end) {
  (void)js;
  tercet_rollback();
  open_transaction = NULL;
  ++transaction_number;
  return JS_UNDEFINED;
}

void define_store_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("storeSetUp", 3, store_set_up),
      JS_CFUNC_DEF("storeKeys", 2, store_keys),
      JS_CFUNC_DEF("storeBegin", 1, store_begin),
      JS_CFUNC_DEF("storeCommit", 0, store_commit),
      JS_CFUNC_DEF("storeCommitted", 1, store_committed),
      JS_CFUNC_DEF("storeHasWritten", 2, store_has_written),
      JS_CFUNC_DEF("storeEnd", 0, store_end)};
  DEFINE_NATIVES(js, native, functions);
}
