#include "common/base/bytes.h"

namespace tercet {

std::string to_hex(ByteView bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text(2 * bytes.size(), '\0');
  char* next = text.data();
  for (const unsigned char byte : bytes) {
    *next++ = kDigits[byte >> 4];
    *next++ = kDigits[byte & 15];
  }
  return text;
}

Bytes from_hex(ByteView text) {
  const auto value_of = [](char digit) { return (digit & 0xf) + 9 * (digit >> 6 & 1); };
  Bytes bytes;
  for (size_t at = 0; at + 2 <= text.size(); at += 2) {
    bytes += static_cast<char>(value_of(text[at]) * 16 + value_of(text[at + 1]));
  }
  return bytes;
}

}  // namespace tercet
