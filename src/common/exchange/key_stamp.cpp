#include "common/exchange/key_stamp.h"

namespace tercet {
namespace {

// Without a branch or a table, so that a loop over it is done sixteen characters at a time.
bool is_hex_digit(uint8_t c) {
  return static_cast<uint8_t>(c - '0') < 10 || static_cast<uint8_t>((c | 0x20) - 'a') < 6;
}

int value_of_digit(char c) { return (c & 0xf) + 9 * (c >> 6 & 1); }

}  // namespace

// The form is TTTTTTTT-TTTT-7xxx-Vxxx-xxxxxxxxxxxx, where T is the timestamp and V the variant.
Stamp stamp_of(ByteView key) {
  constexpr size_t kSize = 36, kDashes = 4, kStampEnd = 13;
  if (key.size() != kSize || key[8] != '-' || key[13] != '-' || key[14] != '7' || key[18] != '-' ||
      value_of_digit(key[19]) >> 2 != 0b10 || key[23] != '-') {
    return kNoStamp;
  }
  uint8_t digits = 0;
  for (size_t i = 0; i < 32; ++i) digits += is_hex_digit(key[i]) ? 1 : 0;
  for (size_t i = 32; i < kSize; ++i) digits += is_hex_digit(key[i]) ? 1 : 0;
  if (digits != kSize - kDashes) return kNoStamp;

  Stamp stamp = 0;
  for (size_t i = 0; i < kStampEnd; ++i) {
    if (i != 8) stamp = stamp << 4 | value_of_digit(key[i]);
  }
  return stamp;
}

}  // namespace tercet
