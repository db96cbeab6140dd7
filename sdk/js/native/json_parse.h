// ../speedups.mjs puts this into QuickJS's source, ahead of JSON.parse.
//
// It builds values from the tokens that the host has listed. Nothing here runs the program's code,
// or can fail: a lack of memory is a trap.
#include "tercet_json.h"

static struct {
  const char* text;
  tercet_json_token* tokens;
  size_t capacity;
} scanned;

static JSValue string_of_token(JSContext* js, const tercet_json_token* token) {
  if (token->kind == TERCET_JSON_ASCII) {
    return js_new_string8_len(js, scanned.text + token->start + 1, token->size - 2);
  }
  const char* const decoded = (const char*)(scanned.tokens + scanned.tokens->next);
  return JS_NewStringLen(js, decoded + token->decoded.start, token->decoded.size);
}

// The atom is borrowed until the next call.
static JSAtom name_of_token(JSContext* js, const tercet_json_token* token) {
  enum { kPrefixSize = 8, kQuotes = 2 };
  static struct RecentName {
    uint64_t prefix;
    uint32_t size;  // Of its token. Zero unless the entry has all of the name.
    JSAtom atom;
    char rest[16];
  } recent[256];
  struct RecentName* const name = &recent[(token->prefix + token->size) * 0x9e3779b97f4a7c15 >> 56];
  const char* const rest = scanned.text + token->start + 1 + kPrefixSize;
  const int rest_size = token->size - kQuotes - kPrefixSize;
  if (name->size == token->size && name->prefix == token->prefix &&
      token->kind == TERCET_JSON_ASCII &&
      (rest_size <= 0 || !memcmp(name->rest, rest, rest_size))) {
    return name->atom;
  }
  JS_FreeAtom(js, name->atom);
  name->atom = JS_NewAtomStr(js, JS_VALUE_GET_STRING(string_of_token(js, token)));
  name->prefix = token->prefix;
  const bool fits = token->kind == TERCET_JSON_ASCII && rest_size <= (int)sizeof name->rest;
  name->size = fits ? token->size : 0;
  if (fits && rest_size > 0) memcpy(name->rest, rest, rest_size);
  return name->atom;
}

static JSValue array_of_token(JSContext* js, const tercet_json_token* token);
static JSValue object_of_token(JSContext* js, const tercet_json_token* token);

static inline JSValue value_of_token(JSContext* js, const tercet_json_token* token) {
  switch (token->kind) {
    case TERCET_JSON_NULL:
      return JS_NULL;
    case TERCET_JSON_FALSE:
      return JS_FALSE;
    case TERCET_JSON_TRUE:
      return JS_TRUE;
    case TERCET_JSON_INTEGER:
      return js_int64(token->integer);
    case TERCET_JSON_NUMBER:
      return js_number(token->number);
    case TERCET_JSON_ARRAY:
      return array_of_token(js, token);
    case TERCET_JSON_OBJECT:
      return object_of_token(js, token);
    default:
      return string_of_token(js, token);
  }
}

static no_inline JSValue array_of_token(JSContext* js, const tercet_json_token* token) {
  const JSValue result = JS_NewArray(js);
  if (token->count == 0) return result;
  JSValue* const values = js_malloc_rt(js->rt, token->count * sizeof(JSValue));
  const tercet_json_token* element = token + 1;
  for (uint32_t i = 0; i < token->count; ++i, element = scanned.tokens + element->next) {
    values[i] = value_of_token(js, element);
  }
  JSObject* const array = JS_VALUE_GET_OBJ(result);
  array->u.array.u.values = values;
  array->u.array.count = array->u.array.u1.size = token->count;
  array->prop[0].u.value = js_int32(token->count);
  return result;
}

static no_inline JSValue object_of_token(JSContext* js, const tercet_json_token* token) {
  const JSValue object = JS_NewObject(js);
  const tercet_json_token* name = token + 1;
  for (uint32_t left = token->count; left > 0; --left, name = scanned.tokens + name[1].next) {
    const JSValue value = value_of_token(js, name + 1);
    JS_DefinePropertyValue(js, object, name_of_token(js, name), value, JS_PROP_C_W_E);
  }
  return object;
}

JSValue parse_json_by_host(JSContext* js, const char* text, size_t size) {
  for (;;) {
    const int32_t needed = tercet_json_scan(text, size, scanned.tokens, scanned.capacity);
    if (needed == TERCET_JSON_DECLINED) return JS_UNDEFINED;
    if (needed <= scanned.capacity) break;
    js_free_rt(js->rt, scanned.tokens);
    scanned.capacity = needed + needed / 4;
    scanned.tokens = js_malloc_rt(js->rt, scanned.capacity);
  }
  scanned.text = text;
  return value_of_token(js, scanned.tokens);
}
