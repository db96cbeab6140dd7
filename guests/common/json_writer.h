// Builds small JSON replies. Each function returns the new end of the text, and may scribble on the
// eight bytes after it.
#pragma once

#include "common/words.h"
#include "tercet.h"

#define PUT(at, literal) ((char*)memcpy(at, literal, sizeof(literal) - 1) + sizeof(literal) - 1)

// One decimal digit per byte, first digit lowest: splits all lanes in two, three times over.
static inline uint64_t eight_digits(uint32_t number) {
  const uint64_t halves = number / 10000 | (uint64_t)(number % 10000) << 32;
  const uint64_t hundreds = (halves * 10486 >> 20) & 0x7f0000007f;
  const uint64_t pairs = hundreds | (halves - hundreds * 100) << 16;
  const uint64_t tens = (pairs * 103 >> 10) & 0x000f000f000f000f;
  return tens | (pairs - tens * 10) << 8;
}

static inline char* put_number(char* at, uint64_t number) {
  if (number >= 100000000) {
    at = put_number(at, number / 100000000);
    store_word(at, eight_digits(number % 100000000) | EVERY_BYTE('0'));
    return at + 8;
  }
  const uint64_t digits = eight_digits(number);
  const unsigned leading_zeros = __builtin_ctzll(digits | (uint64_t)1 << 56) / 8;
  store_word(at, (digits | EVERY_BYTE('0')) >> 8 * leading_zeros);
  return at + 8 - leading_zeros;
}

// Any field but an object's first.
#define PUT_FIELD(at, name, number) put_number(PUT(at, ",\"" name "\":"), number)

// Closes the object in [begin, end) and sends it.
static inline void reply_json(uint64_t request, int status, char* begin, char* end) {
  *end++ = '}';
  tercet_reply(request, status, TERCET_TEXT("Content-Type: application/json\r\n"),
               tercet_text_of(begin, end - begin));
}
