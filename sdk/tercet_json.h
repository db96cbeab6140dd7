// JSON that the host parses for a guest. The SDKs for Go and JavaScript use it behind encoding/json
// and JSON.parse. See docs/guest-interface.md#json.
#ifndef TERCET_JSON_H
#define TERCET_JSON_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// The text is not JSON, or it is JSON that the host leaves to the guest's own parser.
#define TERCET_JSON_DECLINED (-1)

typedef enum {
  TERCET_JSON_NULL,
  TERCET_JSON_FALSE,
  TERCET_JSON_TRUE,
  TERCET_JSON_INTEGER,  // It fits `integer`, has no fraction or exponent, and is not -0.
  TERCET_JSON_NUMBER,   // Any other. `number` is the nearest.
  TERCET_JSON_ASCII,    // A string with no escape, so its bytes stand between its quotes.
  TERCET_JSON_STRING,   // Any other. `decoded` is its UTF-8.
  TERCET_JSON_ARRAY,    // Its elements follow it.
  TERCET_JSON_OBJECT,   // Its members follow it, each as a string and a value.
} tercet_json_kind;

typedef struct {
  tercet_json_kind kind;
  uint32_t next;         // The token after this one and all that it holds.
  uint32_t start, size;  // In the text, with any quotes or brackets.
  union {
    int64_t integer;
    double number;
    uint64_t prefix;  // The first eight bytes of ASCII, padded with zeros.
    struct {
      uint32_t start, size;  // Counted from the end of the last token.
    } decoded;
    uint32_t count;  // Of elements or members.
  };
} tercet_json_token;

// Lists the text's values in the order in which they begin, and after them the decoded strings. So
// the first token's `next` says how many there are. Returns the size of all that in bytes, and has
// written it if that is within `capacity`. Or else it returns TERCET_JSON_DECLINED.
__attribute__((import_module("tercet"), import_name("json_scan"))) int32_t tercet_json_scan(
    const char* text, size_t size, tercet_json_token* tokens, size_t capacity);

#ifdef __cplusplus
}
#endif

#endif  // TERCET_JSON_H
