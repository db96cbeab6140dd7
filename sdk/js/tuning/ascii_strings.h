// A body goes between bytes and a string several times, and QuickJS looked at each byte to see that
// it was ASCII. These look at eight at once.
#include "../native/ascii.h"

REPLACES(JS_NewStringLen) JSValue JS_NewStringLen(JSContext* js, const char* text, size_t size) {
  if (size > JS_STRING_LEN_MAX || ascii_prefix(text, size) < size) {
    return stock_JS_NewStringLen(js, text, size);
  }
  return js_new_string8(js, (const uint8_t*)text, size);
}

REPLACES(JS_ToCStringLen2)
const char* JS_ToCStringLen2(JSContext* js, size_t* size, JSValueConst value, BOOL is_cesu) {
  JSString* string = JS_VALUE_GET_STRING(value);
  if (!JS_IsString(value) || string->is_wide_char ||
      ascii_prefix((const char*)string->u.str8, string->len) < string->len) {
    return stock_JS_ToCStringLen2(js, size, value, is_cesu);
  }
  ++string->header.ref_count;
  if (size) *size = string->len;
  return (const char*)string->u.str8;
}
