// Ids in hex, of which a request has several. A formatter's padding costs ten times as much.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace tercet::load {

// The last `digits` digits of `number`, of which it has 16.
inline void append_hex(Bytes& text, uint64_t number, size_t digits = 16) {
  char all[16];
  for (size_t at = sizeof all; at-- > 0; number >>= 4) all[at] = "0123456789abcdef"[number & 15];
  text.append(all + sizeof all - digits, digits);
}

}  // namespace tercet::load
