// Parses JSON for a guest, whose own parser would be interpreted. See sdk/tercet_json.h.
//
// Replicas must agree on the result, whatever their processors and their releases of simdjson. So
// the scanner declines all that RFC 8259 leaves to the parser, such as a lone surrogate or a number
// out of range, and says nothing of where or why. The guest's own parser then decides.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/bytes.h"

namespace tercet::guest {

constexpr size_t kMaxScannedJson = 256 << 10;
constexpr int kMaxJsonDepth = 128;

// One value, or one member's name, as it lies in the guest's memory.
struct JsonToken {
  enum Kind : uint32_t {
    kNull,
    kFalse,
    kTrue,
    kInteger,  // `value` is an int64_t. It has no fraction or exponent, and is not -0.
    kNumber,   // `value` is the nearest double.
    kAscii,    // A string with no escape. `value` is its first eight bytes, padded with zeros.
    kString,   // `value` is a range of JsonScan::strings: its start, plus its size times 2^32.
    kArray,    // `value` counts its elements.
    kObject,   // `value` counts its members, each of which is a string and then a value.
  };

  Kind kind = kNull;
  uint32_t next = 0;   // The token after this one and all that it holds.
  uint32_t start = 0;  // In the text, with any quotes or brackets.
  uint32_t size = 0;
  uint64_t value = 0;

  bool operator==(const JsonToken&) const = default;
};

struct JsonScan {
  std::vector<JsonToken> tokens;  // In the order in which they begin.
  Bytes strings;                  // In UTF-8, with their escapes decoded.
};

// Overwrites `scan`, whose memory it reuses. False if the text is not JSON, or is declined.
bool scan_json(ByteView text, JsonScan& scan);

}  // namespace tercet::guest
