// Tells the URLs that are in their normal form already, which is nearly all that a guest sees. Any
// other goes to a whole parser: see web/url.js.
#include "runtime.h"

typedef enum {
  kDigit = 1,
  kInLabel = 2,
  kInPath = 4,
  kInQuery = 8,
} LetterClass;

static uint8_t classes[256];

static void add_to_class(LetterClass added, char first, char last, const char* except) {
  for (char letter = first; letter <= last; ++letter) {
    if (!strchr(except, letter)) classes[(uint8_t)letter] |= added;
  }
}

// A borrowed string ends in a zero, which is in no class.
static const char* skip(const char* at, LetterClass skipped) {
  while (classes[(uint8_t)*at] & skipped) ++at;
  return at;
}

// Each of these gives the end of its part, or null if that is not normal.

static const char* skip_number(const char* at, int most, int* number) {
  const char* const end = skip(at, kDigit);
  if (end == at || end - at > 5 || (*at == '0' && end - at > 1)) return NULL;
  for (*number = 0; at < end; ++at) *number = 10 * *number + *at - '0';
  return *number <= most ? end : NULL;
}

static const char* skip_address(const char* at) {
  for (int parts = 1, byte; (at = skip_number(at, 255, &byte)); ++parts) {
    if (parts == 4) return at;
    if (*at++ != '.') break;
  }
  return NULL;
}

// It is in lower case, and does not end in a number.
static const char* skip_name(const char* at) {
  for (const char* end; (end = skip(at, kInLabel)) > at; at = end + 1) {
    if (*at == 'x' && strncmp(at, "xn--", 4) == 0) break;
    if (*end != '.') return *at >= 'a' ? end : NULL;
  }
  return NULL;
}

// No segment of it can mean "." or "..".
static const char* skip_path(const char* at) {
  if (*at != '/') return NULL;
  for (; *at == '/'; at = skip(at + 1, kInPath)) {
    if (at[1] == '.' || (at[1] == '%' && at[2] == '2')) return NULL;
  }
  return at;
}

static const char* skip_query(const char* at) {
  return *at == '?' && at[1] ? skip(at + 1, kInQuery) : at;
}

// Where each part begins.
typedef struct {
  const char *host, *port, *path, *query;
} UrlParts;

static bool cut_url(tercet_text url, UrlParts* parts) {
  const size_t scheme = url.size > 4 && url.data[4] == 's' ? 5 : 4;
  if (url.size < 9 || memcmp(url.data, "http", 4) != 0 ||
      memcmp(url.data + scheme, "://", 3) != 0) {
    return false;
  }
  parts->host = url.data + scheme + 3;
  parts->port = skip_name(parts->host);
  if (!parts->port) parts->port = skip_address(parts->host);
  if (!parts->port) return false;
  int port = 1;
  parts->path = *parts->port == ':' ? skip_number(parts->port + 1, 65535, &port) : parts->port;
  if (!parts->path || port == 0 || port == 80 || port == 443) return false;
  parts->query = skip_path(parts->path);
  return parts->query && skip_query(parts->query) == url.data + url.size;
}

// isNormalTarget(string): whether a path and its query are normal.
NATIVE(is_normal_target) {
  BORROWED target = borrow_string(js, argv[0]);
  if (!target.text.data) return JS_EXCEPTION;
  const char* const query = skip_path(target.text.data);
  return JS_NewBool(js, query && skip_query(query) == target.text.data + target.text.size);
}

// cutIfNormal(string): null, or where its host, port, path and query begin.
NATIVE(cut_if_normal) {
  BORROWED url = borrow_string(js, argv[0]);
  const char* const start = url.text.data;
  if (!start) return JS_EXCEPTION;
  UrlParts parts;
  if (!cut_url(url.text, &parts)) return JS_NULL;
  const JSValue starts[] = {
      JS_NewInt32(js, parts.host - start), JS_NewInt32(js, parts.port - start),
      JS_NewInt32(js, parts.path - start), JS_NewInt32(js, parts.query - start)};
  return JS_NewArrayFrom(js, 4, starts);
}

void define_url_functions(JSContext* js, JSValueConst native) {
  add_to_class(kDigit, '0', '9', "");
  add_to_class(kInLabel, '-', '9', "./");
  add_to_class(kInLabel, 'a', 'z', "");
  add_to_class(kInPath, '!', '~', "\"#/<>?\\^`{|}");
  add_to_class(kInQuery, '!', '~', "\"#'<>");
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("isNormalTarget", 1, is_normal_target),
      JS_CFUNC_DEF("cutIfNormal", 1, cut_if_normal)};
  DEFINE_NATIVES(js, native, functions);
}
