// ../speedups.mjs puts this into QuickJS's source, ahead of JS_NewStringLen().
//
// QuickJS converts strings of 8 bits to and from UTF-8 a byte at a time, in two passes. These copy
// each run of ASCII whole.
#include "ascii.h"

// Null if the text has a character above U+00FF, or is not UTF-8, or is too long.
static JSString* latin1_of_utf8(JSContext* js, const char* text, size_t size) {
  const size_t first_run = ascii_prefix(text, size);
  size_t length = size;
  for (size_t at = first_run; at < size; --length) {
    if ((text[at] & 0xfe) != 0xc2 || at + 1 == size || (text[at + 1] & 0xc0) != 0x80) return NULL;
    at += 2;
    at += ascii_prefix(text + at, size - at);
  }
  if (length > JS_STRING_LEN_MAX) return NULL;
  JSString* const string = js_alloc_string(js, length, false);
  uint8_t* out = str8(string);
  for (size_t at = 0, run = first_run;; run = ascii_prefix(text + at, size - at)) {
    out = (uint8_t*)memcpy(out, text + at, run) + run;
    if ((at += run) == size) break;
    *out++ = text[at] << 6 | (text[at + 1] & 0x3f);
    at += 2;
  }
  *out = 0;
  return string;
}

// It takes over the count on `string`. The result's bytes are UTF-8, and end in a zero.
static JSString* utf8_of_latin1(JSContext* js, JSString* string) {
  const char* const text = (const char*)str8(string);
  const size_t length = string->len, first_run = ascii_prefix(text, length);
  if (first_run == length && string->kind == JS_STRING_KIND_NORMAL) return string;
  size_t size = length;
  for (size_t at = first_run; at++ < length; ++size) at += ascii_prefix(text + at, length - at);
  JSString* const converted = js_alloc_string(js, size, false);
  uint8_t* out = str8(converted);
  for (size_t at = 0, run = first_run;; run = ascii_prefix(text + at, length - at)) {
    out = (uint8_t*)memcpy(out, text + at, run) + run;
    if ((at += run) == length) break;
    *out++ = 0xc0 | text[at] >> 6;
    *out++ = text[at++] & 0xbf;
  }
  *out = 0;
  JS_FreeValue(js, JS_MKPTR(JS_TAG_STRING, string));
  return converted;
}
