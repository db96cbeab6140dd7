// Strings to and from UTF-8, by the Encoding Standard. QuickJS's own conversions let surrogates by.
#define _GNU_SOURCE  // For memmem().
#include "ascii.h"
#include "runtime.h"

static const char kReplacement[3] = {0xef, 0xbf, 0xbd};

// How many bytes the character at `at` has, or, negated, how many one U+FFFD stands for.
static int measure_character(const char* at, const char* end) {
  const char lead = *at;
  if (lead < 0x80) return 1;
  if (lead < 0xc2 || lead > 0xf4) return -1;
  const int length = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
  char lowest = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
  char highest = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
  for (int taken = 1; taken < length; ++taken, lowest = 0x80, highest = 0xbf) {
    if (at + taken == end || at[taken] < lowest || at[taken] > highest) return -taken;
  }
  return length;
}

bool is_utf8(tercet_text text) {
  const char* end = text.data + text.size;
  for (const char* at = text.data; (at += ascii_prefix(at, end - at)) < end;) {
    const int length = measure_character(at, end);
    if (length < 0) return false;
    at += length;
  }
  return true;
}

JSValue new_string(JSContext* js, tercet_text text) {
  if (is_utf8(text)) return JS_NewStringLen(js, text.data, text.size);
  char* mended = js_malloc(js, text.size * sizeof kReplacement);
  size_t size = 0;
  for (const char *at = text.data, *end = at + text.size; at < end;) {
    const int length = measure_character(at, end);
    const tercet_text character =
        length > 0 ? tercet_text_of(at, length) : tercet_text_of(kReplacement, sizeof kReplacement);
    memcpy(mended + size, character.data, character.size);
    size += character.size;
    at += abs(length);
  }
  const JSValue string = JS_NewStringLen(js, mended, size);
  js_free(js, mended);
  return string;
}

Borrowed borrow_string(JSContext* js, JSValueConst value) {
  tercet_text text;
  text.data = JS_ToCStringLen(js, &text.size, value);
  // Only a string of ASCII is lent without a copy, so writing here harms none.
  for (size_t at = ascii_prefix(text.data, text.size); at < text.size; ++at) {
    const bool is_lone_surrogate = text.data[at] == 0xed && text.data[at + 1] >= 0xa0;
    if (is_lone_surrogate) memcpy((char*)text.data + at, kReplacement, sizeof kReplacement);
  }
  return (Borrowed){js, text};
}

JSValue new_header_lines(JSContext* js, tercet_text bytes) {
  if (ascii_prefix(bytes.data, bytes.size) == bytes.size)
    return JS_NewStringLen(js, bytes.data, bytes.size);
  char* utf8 = js_malloc(js, 2 * bytes.size);
  size_t size = 0;
  for (size_t at = 0; at < bytes.size; ++at) {
    const char byte = bytes.data[at];
    if (byte >= 0x80) utf8[size++] = 0xc0 | byte >> 6;
    utf8[size++] = byte >= 0x80 ? byte & 0xbf : byte;
  }
  const JSValue string = JS_NewStringLen(js, utf8, size);
  js_free(js, utf8);
  return string;
}

Borrowed borrow_header_lines(JSContext* js, JSValueConst lines) {
  size_t utf8_size;
  char* const data = (char*)JS_ToCStringLen(js, &utf8_size, lines);
  // As in borrow_string(), whatever is not ASCII is a copy.
  size_t size = ascii_prefix(data, utf8_size);
  for (size_t at = size; at < utf8_size; ++at) {
    const char lead = data[at];
    data[size++] = lead < 0x80 ? lead : lead << 6 | (data[++at] & 0x3f);
  }
  return (Borrowed){js, tercet_text_of(data, size)};
}

Borrowed borrow_bytes(JSContext* js, JSValueConst value) {
  if (JS_IsNull(value)) return (Borrowed){NULL, TERCET_TEXT("")};
  if (!JS_IsObject(value)) return borrow_string(js, value);
  tercet_text bytes;
  bytes.data = (const char*)JS_GetArrayBuffer(js, &bytes.size, value);
  return (Borrowed){NULL, bytes};
}

// encode(string or buffer): a new ArrayBuffer.
NATIVE(encode) {
  BORROWED bytes = borrow_bytes(js, argv[0]);
  return bytes.text.data ? new_buffer(js, bytes.text) : JS_EXCEPTION;
}

// decode(string or buffer, isFatal, keepsByteOrderMark)
NATIVE(decode) {
  BORROWED bytes = borrow_bytes(js, argv[0]);
  tercet_text text = bytes.text;
  if (!text.data) return JS_EXCEPTION;
  if (JS_ToBool(js, argv[1]) && !is_utf8(text)) return JS_ThrowTypeError(js, "This is not UTF-8");
  if (text.size >= 3 && memcmp(text.data, "\xef\xbb\xbf", 3) == 0 && !JS_ToBool(js, argv[2])) {
    text = tercet_text_of(text.data + 3, text.size - 3);
  }
  return new_string(js, text);
}

// parseJson(string or buffer): undefined if the host declines it.
NATIVE(parse_json) {
  BORROWED bytes = borrow_bytes(js, argv[0]);
  return bytes.text.data ? parse_json_by_host(js, bytes.text.data, bytes.text.size) : JS_EXCEPTION;
}

// indexOf(buffer, string, from): where its bytes next begin, or -1.
NATIVE(index_of) {
  uint32_t from;
  if (JS_ToUint32(js, &from, argv[2])) return JS_EXCEPTION;
  BORROWED wanted = borrow_string(js, argv[1]);
  BORROWED bytes = borrow_bytes(js, argv[0]);
  if (!wanted.text.data || !bytes.text.data) return JS_EXCEPTION;
  if (from > bytes.text.size) return JS_NewInt32(js, -1);
  const char* found =
      memmem(bytes.text.data + from, bytes.text.size - from, wanted.text.data, wanted.text.size);
  return JS_NewInt32(js, found ? found - bytes.text.data : -1);
}

void define_text_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("encode", 1, encode), JS_CFUNC_DEF("decode", 3, decode),
      JS_CFUNC_DEF("parseJson", 1, parse_json), JS_CFUNC_DEF("indexOf", 3, index_of)};
  DEFINE_NATIVES(js, native, functions);
}
