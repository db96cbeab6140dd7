// Each skip_ function returns the position after what it skipped, or null if that is malformed.
// None checks for the end of the text: the zero byte there is valid nowhere in JSON.
#include "common/json_reader.h"

#include <ctype.h>

#include "common/words.h"

#define ALWAYS_INLINE static inline __attribute__((always_inline))
#define RARELY(condition) __builtin_expect(condition, 0)

enum { kMaxDepth = 128, kMaxDigits = 18 };

ALWAYS_INLINE bool is_digit(char c) { return (unsigned)(c - '0') < 10; }

static const char* skip_space(const char* at) {
  while (*at == ' ' || *at == '\n' || *at == '\r' || *at == '\t') ++at;
  return at;
}

// Steps over `token` and any space before it. Most bodies have no space, so it looks for that last.
ALWAYS_INLINE bool take(const char** at, char token) {
  if (RARELY(**at != token)) {
    *at = skip_space(*at);
    if (**at != token) return false;
  }
  ++*at;
  return true;
}

// The first quote, backslash, control character or byte beyond ASCII. Flipping bit 1 puts the quote
// just above the control characters, so that one subtraction finds both.
ALWAYS_INLINE const char* find_special(const char* at) {
  for (;; at += 8) {
    const uint64_t word = load_word(at);
    const uint64_t found = (((word ^ EVERY_BYTE(2)) - EVERY_BYTE(0x21)) |
                            ((word ^ EVERY_BYTE('\\')) - EVERY_BYTE(1))) &
                           EVERY_BYTE(0x80);
    if (found) return at + ((unsigned)__builtin_ctzll(found) >> 3);
  }
}

static const char* skip_escape(const char* at) {
  if (at[1] != 'u') return at[1] && strchr("\"\\/bfnrt", at[1]) ? at + 2 : NULL;
  return isxdigit(at[2]) && isxdigit(at[3]) && isxdigit(at[4]) && isxdigit(at[5]) ? at + 6 : NULL;
}

// By the table of well-formed sequences in Unicode's chapter 3.
static const char* skip_multibyte(const char* at) {
  const unsigned lead = at[0], second = at[1];
  if (lead < 0xc2 || lead > 0xf4) return NULL;
  if (second < (lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80)) return NULL;
  if (second > (lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf)) return NULL;
  if (lead < 0xe0) return at + 2;
  if ((at[2] & 0xc0) != 0x80) return NULL;
  if (lead < 0xf0) return at + 3;
  return (at[3] & 0xc0) == 0x80 ? at + 4 : NULL;
}

__attribute__((noinline)) static const char* skip_unusual_string(const char* at) {
  while (*at != '"') {
    at = *at == '\\' ? skip_escape(at) : skip_multibyte(at);
    if (!at) return NULL;
    at = find_special(at);
  }
  return at + 1;
}

// From just after the opening quote.
ALWAYS_INLINE const char* skip_string(const char* at) {
  at = find_special(at);
  return RARELY(*at != '"') ? skip_unusual_string(at) : at + 1;
}

ALWAYS_INLINE const char* skip_digits(const char* at) {
  if (!is_digit(*at)) return NULL;
  while (is_digit(*++at)) continue;
  return at;
}

static const char* skip_number(const char* at) {
  if (*at == '-') ++at;
  at = *at == '0' ? at + 1 : skip_digits(at);
  if (at && *at == '.') at = skip_digits(at + 1);
  if (at && (*at | 0x20) == 'e') at = skip_digits(at + 1 + (at[1] == '+' || at[1] == '-'));
  return at;
}

static const char* skip_other_value(const char* at, int depth);

ALWAYS_INLINE const char* skip_value(const char* at, int depth) {
  return *at == '"' ? skip_string(at + 1) : skip_other_value(at, depth);
}

ALWAYS_INLINE const char* read_integer(const char* start, uint64_t* value) {
  if (*start <= ' ') start = skip_space(start);
  const char* at = start;
  uint64_t number = 0;
  for (; is_digit(*at); ++at) number = number * 10 + (unsigned)(*at - '0');
  const size_t digits = at - start;
  if (RARELY(digits - 1 >= (*start == '0' ? 1 : kMaxDigits) || *at == '.' || (*at | 0x20) == 'e')) {
    *value = JSON_NOT_INTEGER;
    return skip_other_value(start, 1);
  }
  *value = number;
  return at;
}

// The WORD() of a valid name that has escapes, or 0 if it is not 1 to 8 printable ASCII characters.
__attribute__((noinline)) static uint64_t unescape_name(const char* at) {
  uint64_t name = 0;
  for (int shift = 0; *at != '"'; shift += 8) {
    uint64_t code = *at++;
    if (code == '\\' && *at == 'u') {
      const char hex[] = {at[1], at[2], at[3], at[4], '\0'};
      code = strtoul(hex, NULL, 16);
      at += 5;
    } else if (code == '\\') {
      code = isalpha(*at) ? 0 : *at++;
    }
    if (shift == 64 || code < ' ' || code > '~') return 0;
    name |= code << shift;
  }
  return name;
}

// From just after the opening brace. Inlined twice: with `find` for the top level, and without.
ALWAYS_INLINE const char* read_members(const char* at, int depth, json_field_finder* find,
                                       void* context) {
  if (*at != '"' && take(&at, '}')) return at;
  do {
    if (!take(&at, '"')) return NULL;
    const char* const name = at;
    uint64_t* field = NULL;
    at = find_special(name);
    if (RARELY(*at != '"')) {
      if (!(at = skip_unusual_string(at))) return NULL;
      if (find) field = find(unescape_name(name), context);
    } else {
      const size_t size = at++ - name;
      if (find && size - 1 < 8) field = find(load_prefix(name, size), context);
    }
    if (!take(&at, ':')) return NULL;
    if (!(at = field ? read_integer(at, field) : skip_value(at, depth))) return NULL;
  } while (take(&at, ','));
  return *at == '}' ? at + 1 : NULL;
}

ALWAYS_INLINE const char* skip_elements(const char* at, int depth) {
  if (take(&at, ']')) return at;
  do {
    if (!(at = skip_value(at, depth))) return NULL;
  } while (take(&at, ','));
  return *at == ']' ? at + 1 : NULL;
}

// `depth` counts the arrays and objects around the value.
static const char* skip_other_value(const char* at, int depth) {
  if (*at <= ' ') at = skip_space(at);
  if (*at <= '9') return *at == '"' ? skip_string(at + 1) : skip_number(at);
  if (*at == '{') return depth < kMaxDepth ? read_members(at + 1, depth + 1, NULL, NULL) : NULL;
  if (*at == '[') return depth < kMaxDepth ? skip_elements(at + 1, depth + 1) : NULL;
  if (load_prefix(at, 4) == WORD("true") || load_prefix(at, 4) == WORD("null")) return at + 4;
  return load_prefix(at, 5) == WORD("false") ? at + 5 : NULL;
}

// Inlined at link time, which turns `find` into a few comparisons.
__attribute__((always_inline)) bool json_read_object(tercet_text text, json_field_finder* find,
                                                     void* context) {
  const char* at = text.data;
  if (!take(&at, '{') || !(at = read_members(at, 1, find, context))) return false;
  const char* const end = text.data + text.size;
  return at == end || skip_space(at) == end;
}
