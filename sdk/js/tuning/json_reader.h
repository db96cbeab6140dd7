// JSON.parse, quick for what is usual in a request: plain strings, small integers, and keys that
// earlier requests had. QuickJS's parser converts any other string or number, once it has been
// checked here, since that parser takes some that are not JSON.
#include <ctype.h>

enum { kKeyCount = 256, kDeepestJson = 1000, kLongestQuickInteger = 9 };

#define NOT_JSON JS_UNDEFINED

typedef struct {
  JSContext* js;
  const char* at;
  const char* end;  // A zero byte is there.
} JsonReader;

// Atoms, which are held so that they need not be made again.
static JSAtom known_keys[kKeyCount];

static inline char peek(JsonReader* reader) {
  while (*reader->at <= ' ' && (*reader->at == ' ' || *reader->at == '\n' || *reader->at == '\r' ||
                                *reader->at == '\t')) {
    ++reader->at;
  }
  return *reader->at;
}

static inline BOOL take(JsonReader* reader, char wanted) {
  return peek(reader) == wanted && ++reader->at;
}

// The first byte that is a quote, a backslash, a control character or not ASCII.
static inline const char* skip_plain(const char* at, const char* end) {
  const uint64_t ones = 0x0101010101010101;
  for (uint64_t word; at + sizeof word <= end; at += sizeof word) {
    memcpy(&word, at, sizeof word);
    const uint64_t stops = (word | (word - ones * ' ') | ((word ^ ones * '"') - ones) |
                            ((word ^ ones * '\\') - ones)) &
                           ones * 0x80;
    if (stops) return at + __builtin_ctzll(stops) / 8;
  }
  while (*at >= ' ' && *at < 0x80 && *at != '"' && *at != '\\') ++at;
  return at;
}

static no_inline JSValue read_slowly(JsonReader* reader, const char* end) {
  const size_t size = end - reader->at;
  char* token = js_strndup(reader->js, reader->at, size);
  const JSValue value = stock_JS_ParseJSON(reader->js, token, size, "");
  js_free(reader->js, token);
  reader->at = end;
  if (!JS_IsException(value)) return value;
  JS_FreeValue(reader->js, JS_GetException(reader->js));
  return NOT_JSON;
}

static JSValue read_string(JsonReader* reader) {
  const char* begin = reader->at + 1;
  const char* at = skip_plain(begin, reader->end);
  if (*at == '"') {
    reader->at = at + 1;
    return js_new_string8(reader->js, (const uint8_t*)begin, at - begin);
  }
  for (; *at != '"'; ++at) {
    if (*at < ' ') return NOT_JSON;
    if (*at != '\\') continue;
    const BOOL is_escape = *++at == 'u' ? isxdigit(at[1]) : *at && strchr("\"\\/bfnrt", *at);
    if (!is_escape) return NOT_JSON;
  }
  return read_slowly(reader, at + 1);
}

// Null if there are none.
static inline const char* skip_digits(const char* at) {
  if (!isdigit(*at)) return NULL;
  while (isdigit(*at)) ++at;
  return at;
}

static JSValue read_number(JsonReader* reader) {
  const char* first = reader->at + (*reader->at == '-');
  const char* end_of_whole = *first == '0' ? first + 1 : skip_digits(first);
  const char* end = end_of_whole;
  if (end && *end == '.') end = skip_digits(end + 1);
  if (end && (*end | 0x20) == 'e') end = skip_digits(end + 1 + (end[1] == '+' || end[1] == '-'));
  if (!end) return NOT_JSON;
  if (first != reader->at || end != end_of_whole || end - first > kLongestQuickInteger) {
    return read_slowly(reader, end);
  }
  int value = 0;
  while (reader->at < end) value = value * 10 + (*reader->at++ - '0');
  return JS_NewInt32(reader->js, value);
}

// JS_ATOM_NULL if there is none.
static JSAtom read_key(JsonReader* reader) {
  JSContext* js = reader->js;
  if (peek(reader) != '"') return JS_ATOM_NULL;
  const char* begin = reader->at + 1;
  const char* end = skip_plain(begin, reader->end);
  const size_t size = end - begin;
  JSAtom* known =
      &known_keys[(size * 131 + begin[0] * 31 + begin[size / 2] * 7 + end[-1]) % kKeyCount];
  if (*end == '"' && *known != JS_ATOM_NULL) {
    const JSString* name = js->rt->atom_array[*known];
    if (name->len == size && !name->is_wide_char && memcmp(name->u.str8, begin, size) == 0) {
      reader->at = end + 1;
      return JS_DupAtom(js, *known);
    }
  }
  const JSValue name = read_string(reader);
  if (!JS_IsString(name)) return JS_ATOM_NULL;
  const JSAtom key = JS_NewAtomStr(js, JS_VALUE_GET_STRING(name));
  if (*end == '"' && size <= 64 && !__JS_AtomIsTaggedInt(key)) {
    JS_FreeAtom(js, *known);
    *known = JS_DupAtom(js, key);
  }
  return key;
}

static JSValue read_value(JsonReader* reader, int depth);

static BOOL read_member(JsonReader* reader, JSValueConst object, int depth) {
  const JSAtom key = read_key(reader);
  const JSValue value =
      key != JS_ATOM_NULL && take(reader, ':') ? read_value(reader, depth) : NOT_JSON;
  if (!JS_IsUndefined(value)) JS_DefinePropertyValue(reader->js, object, key, value, JS_PROP_C_W_E);
  JS_FreeAtom(reader->js, key);
  return !JS_IsUndefined(value);
}

static BOOL read_element(JsonReader* reader, JSValueConst array, int depth) {
  const JSValue value = read_value(reader, depth);
  return !JS_IsUndefined(value) &&
         add_fast_array_element(reader->js, JS_VALUE_GET_OBJ(array), value, 0);
}

static JSValue read_container(JsonReader* reader, char closer, int depth) {
  const JSValue container = closer == '}' ? JS_NewObject(reader->js) : JS_NewArray(reader->js);
  ++reader->at;
  if (take(reader, closer)) return container;
  while (closer == '}' ? read_member(reader, container, depth)
                       : read_element(reader, container, depth)) {
    if (take(reader, ',')) continue;
    if (take(reader, closer)) return container;
    break;
  }
  JS_FreeValue(reader->js, container);
  return NOT_JSON;
}

#define READ_WORD(reader, word, value)                                                 \
  (reader->end - reader->at >= strlen(word) && !memcmp(reader->at, word, strlen(word)) \
       ? (reader->at += strlen(word), value)                                           \
       : NOT_JSON)

static JSValue read_value(JsonReader* reader, int depth) {
  const char first = peek(reader);
  if (first == '"') return read_string(reader);
  if (first == '{' || first == '[') {
    return depth < kDeepestJson ? read_container(reader, first == '{' ? '}' : ']', depth + 1)
                                : NOT_JSON;
  }
  if (first == 't') return READ_WORD(reader, "true", JS_TRUE);
  if (first == 'f') return READ_WORD(reader, "false", JS_FALSE);
  return first == 'n' ? READ_WORD(reader, "null", JS_NULL) : read_number(reader);
}

REPLACES(JS_ParseJSON)
JSValue JS_ParseJSON(JSContext* js, const char* text, size_t size, const char* file_name) {
  JsonReader reader = {js, text, text + size};
  const JSValue value = read_value(&reader, 0);
  if (!JS_IsUndefined(value) && !peek(&reader) && reader.at == reader.end) return value;
  JS_FreeValue(js, value);
  return JS_ThrowSyntaxError(js, "This is not JSON, at byte %d", (int)(reader.at - text));
}
