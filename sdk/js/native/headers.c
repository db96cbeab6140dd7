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
  if (left.size != right.size) return false;
  for (size_t at = 0; at < left.size; ++at) {
    const char c = left.data[at];
    if (c != right.data[at] && !((c ^ right.data[at]) == 0x20 && isalpha(c))) return false;
  }
  return true;
}

static bool has_line(tercet_text lines, tercet_text name) {
  for (Line line; take_line(&lines, &line);) {
    if (same_name(line.name, name)) return true;
  }
  return false;
}

// Throws unless it is one.
static bool check_name(JSContext* js, tercet_text name) {
  if (!name.data) return false;
  bool is_token = name.size > 0;
  for (size_t at = 0; at < name.size && is_token; ++at) {
    const char c = name.data[at];
    is_token = isalpha(c) || c == '-' || isdigit(c) || (c && strchr("!#$%&'*+.^_`|~", c));
  }
  if (!is_token) JS_ThrowTypeError(js, "\"%s\" cannot be a header's name", name.data);
  return is_token;
}

// Gives `lines` the room for it. The name has been checked. False if that has thrown.
static bool add_line(JSContext* js, Builder* lines, tercet_text name, JSValueConst any_value) {
  BORROWED padded = borrow_string(js, any_value);
  if (!padded.text.data) return false;
  const tercet_text value = trim(padded.text.data, padded.text.data + padded.text.size);
  for (size_t at = 0; at < value.size; ++at) {
    const char c = value.data[at];
    if (c <= '\r' && (c == '\0' || c == '\r' || c == '\n')) {
      JS_ThrowTypeError(js, "The header %s has a line break or a zero", name.data);
      return false;
    }
    if (c > 0xc3) {
      JS_ThrowTypeError(js, "The header %s has a character above U+00FF", name.data);
      return false;
    }
  }
  lines->data =
      js_realloc(js, lines->data, lines->size + name.size + value.size + strlen(": \r\n"));
  append(lines, name);
  append(lines, TERCET_TEXT(": "));
  append(lines, value);
  append(lines, TERCET_TEXT("\r\n"));
  return true;
}

// headerLine(name, value)
NATIVE(header_line) {
  BORROWED name = borrow_string(js, argv[0]);
  if (!check_name(js, name.text)) return JS_EXCEPTION;
  Builder line = {NULL, 0};
  return add_line(js, &line, name.text, argv[1]) ? finish(js, line) : JS_EXCEPTION;
}

static bool add_member(JSContext* js, Builder* lines, JSValueConst object, JSAtom key) {
  JSPropertyDescriptor member;
  const int found = JS_GetOwnProperty(js, &member, object, key);
  if (found <= 0) return found == 0;
  JS_FreeValue(js, member.value);
  JS_FreeValue(js, member.getter);
  JS_FreeValue(js, member.setter);
  if (!(member.flags & JS_PROP_ENUMERABLE)) return true;

  const JSValue string_or_symbol = JS_AtomToValue(js, key);
  BORROWED name = borrow_string(js, string_or_symbol);
  JS_FreeValue(js, string_or_symbol);
  if (!check_name(js, name.text)) return false;
  const JSValue value = JS_GetProperty(js, object, key);
  const bool is_added = !JS_IsException(value) && add_line(js, lines, name.text, value);
  JS_FreeValue(js, value);
  return is_added;
}

// linesOfMembers(object)
NATIVE(lines_of_members) {
  JSPropertyEnum* members;
  uint32_t count;
  if (JS_GetOwnPropertyNames(js, &members, &count, argv[0],
                             JS_GPN_STRING_MASK | JS_GPN_SYMBOL_MASK)) {
    return JS_EXCEPTION;
  }
  Builder lines = {NULL, 0};
  bool is_sound = true;
  for (uint32_t i = 0; i < count; ++i) {
    is_sound = is_sound && add_member(js, &lines, argv[0], members[i].atom);
    JS_FreeAtom(js, members[i].atom);
  }
  js_free(js, members);
  if (is_sound) return finish(js, lines);
  js_free(js, lines.data);
  return JS_EXCEPTION;
}

// withType(lines, type): those lines, with this Content-Type unless they have one.
NATIVE(with_type) {
  const tercet_text name = TERCET_TEXT("content-type");
  BORROWED lines = borrow_string(js, argv[0]);
  if (has_line(lines.text, name)) return JS_DupValue(js, argv[0]);
  Builder more = {js_malloc(js, lines.text.size + 1), 0};
  append(&more, lines.text);
  add_line(js, &more, name, argv[1]);
  return finish(js, more);
}

static tercet_text separator_for(tercet_text name) {
  return same_name(name, TERCET_TEXT("cookie")) ? TERCET_TEXT("; ") : TERCET_TEXT(", ");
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
      append(&values, separator_for(name.text));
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

// linesOfCall(lines): without the reserved headers, and with one line for each name. It also leaves
// Accept-Encoding out, since the gateway then decodes the answer, which no program here could.
NATIVE(lines_of_call) {
  const JSValue allowed = without_reserved_headers(js, JS_UNDEFINED, 1, argv);
  BORROWED lines = borrow_string(js, allowed);
  JS_FreeValue(js, allowed);
  Builder joined = {js_malloc(js, lines.text.size + 1), 0};
  Line line, later;
  for (tercet_text rest = lines.text; take_line(&rest, &line);) {
    if (same_name(line.name, TERCET_TEXT("accept-encoding"))) continue;
    if (has_line(tercet_text_of(joined.data, joined.size), line.name)) continue;
    append(&joined, tercet_text_of(line.whole.data, line.whole.size - strlen("\r\n")));
    for (tercet_text others = rest; take_line(&others, &later);) {
      if (!same_name(later.name, line.name)) continue;
      append(&joined, separator_for(line.name));
      append(&joined, later.value);
    }
    append(&joined, TERCET_TEXT("\r\n"));
  }
  return finish(js, joined);
}

void define_header_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("headerLine", 2, header_line),
      JS_CFUNC_DEF("headerValue", 2, header_value),
      JS_CFUNC_DEF("linesOfCall", 1, lines_of_call),
      JS_CFUNC_DEF("linesOfMembers", 1, lines_of_members),
      JS_CFUNC_DEF("withType", 2, with_type),
      JS_CFUNC_DEF("withoutHeader", 2, without_header),
      JS_CFUNC_DEF("withoutReservedHeaders", 1, without_reserved_headers)};
  DEFINE_NATIVES(js, native, functions);
}
