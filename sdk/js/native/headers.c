// A Headers object keeps its lines as Tercet gives and takes them: "Name: value\r\n". So a request
// pays only for the headers that its handler asks about, and a response for none.
#include <ctype.h>

#include "runtime.h"

typedef struct {
  tercet_text whole, name, value;
} Line;

// A string that is being built, in memory that is known to be large enough.
typedef struct {
  char* data;
  size_t size;
} Builder;

static void append(Builder* builder, tercet_text text) {
  memcpy(builder->data + builder->size, text.data, text.size);
  builder->size += text.size;
}

static JSValue finish(JSContext* js, Builder builder) {
  const JSValue string = JS_NewStringLen(js, builder.data, builder.size);
  js_free(js, builder.data);
  return string;
}

static bool is_blank(char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; }

static tercet_text trim(const char* begin, const char* end) {
  while (begin < end && is_blank(*begin)) ++begin;
  while (begin < end && is_blank(end[-1])) --end;
  return tercet_text_of(begin, end - begin);
}

static bool take_line(tercet_text* lines, Line* line) {
  const char* begin = lines->data;
  const char* end = memchr(begin, '\n', lines->size);
  if (!end++) return false;
  const char* colon = memchr(begin, ':', end - begin);
  *line = (Line){tercet_text_of(begin, end - begin), tercet_text_of(begin, colon - begin),
                 trim(colon + 1, end)};
  *lines = tercet_text_of(end, lines->size - line->whole.size);
  return true;
}

static bool same_name(tercet_text left, tercet_text right) {
  return left.size == right.size && strncasecmp(left.data, right.data, left.size) == 0;
}

// Throws unless it is one.
static bool check_name(JSContext* js, tercet_text name) {
  if (!name.data) return false;
  bool is_token = name.size > 0;
  for (size_t at = 0; at < name.size && is_token; ++at) {
    const char c = name.data[at];
    is_token = isalpha(c) || isdigit(c) || (c && strchr("-!#$%&'*+.^_`|~", c));
  }
  if (!is_token) JS_ThrowTypeError(js, "\"%s\" cannot be a header's name", name.data);
  return is_token;
}

// headerLine(name, value)
NATIVE(header_line) {
  BORROWED name = borrow_string(js, argv[0]);
  if (!check_name(js, name.text)) return JS_EXCEPTION;
  BORROWED padded = borrow_string(js, argv[1]);
  if (!padded.text.data) return JS_EXCEPTION;
  const tercet_text value = trim(padded.text.data, padded.text.data + padded.text.size);
  for (size_t at = 0; at < value.size; ++at) {
    const char c = value.data[at];
    if (c <= '\r' && (c == '\0' || c == '\r' || c == '\n')) {
      return JS_ThrowTypeError(js, "The header %s has a line break or a zero", name.text.data);
    }
  }
  Builder line = {js_malloc(js, name.text.size + value.size + strlen(": \r\n")), 0};
  append(&line, name.text);
  append(&line, TERCET_TEXT(": "));
  append(&line, value);
  append(&line, TERCET_TEXT("\r\n"));
  return finish(js, line);
}

// headerValue(lines, name): the values of that name, joined, or null.
NATIVE(header_value) {
  BORROWED name = borrow_string(js, argv[1]);
  if (!check_name(js, name.text)) return JS_EXCEPTION;
  BORROWED lines = borrow_string(js, argv[0]);
  Builder values = {NULL, 0};
  Line line;
  for (tercet_text rest = lines.text; take_line(&rest, &line);) {
    if (!same_name(line.name, name.text)) continue;
    if (values.data) {
      append(&values,
             same_name(name.text, TERCET_TEXT("cookie")) ? TERCET_TEXT("; ") : TERCET_TEXT(", "));
    } else {
      values.data = js_malloc(js, lines.text.size);
    }
    append(&values, line.value);
  }
  return values.data ? finish(js, values) : JS_NULL;
}

static JSValue remove_lines(JSContext* js, JSValueConst string, const tercet_text* names,
                            size_t count) {
  BORROWED lines = borrow_string(js, string);
  Builder kept = {js_malloc(js, lines.text.size + 1), 0};
  Line line;
  for (tercet_text rest = lines.text; take_line(&rest, &line);) {
    size_t match = 0;
    while (match < count && !same_name(line.name, names[match])) ++match;
    if (match == count) append(&kept, line.whole);
  }
  return finish(js, kept);
}

// withoutHeader(lines, name)
NATIVE(without_header) {
  BORROWED name = borrow_string(js, argv[1]);
  return check_name(js, name.text) ? remove_lines(js, argv[0], &name.text, 1) : JS_EXCEPTION;
}

// withoutReservedHeaders(lines): handlers set these out of habit, or pass on those that they got.
NATIVE(without_reserved_headers) {
  const tercet_text reserved[] = {
      TERCET_TEXT("connection"), TERCET_TEXT("content-length"),      TERCET_TEXT("expect"),
      TERCET_TEXT("host"),       TERCET_TEXT("idempotent-replayed"), TERCET_TEXT("keep-alive"),
      TERCET_TEXT("te"),         TERCET_TEXT("proxy-connection"),    TERCET_TEXT("trailer"),
      TERCET_TEXT("upgrade"),    TERCET_TEXT("transfer-encoding")};
  return remove_lines(js, argv[0], reserved, sizeof reserved / sizeof reserved[0]);
}

void define_header_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("headerLine", 2, header_line), JS_CFUNC_DEF("headerValue", 2, header_value),
      JS_CFUNC_DEF("withoutHeader", 2, without_header),
      JS_CFUNC_DEF("withoutReservedHeaders", 1, without_reserved_headers)};
  DEFINE_NATIVES(js, native, functions);
}
