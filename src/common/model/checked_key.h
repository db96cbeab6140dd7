// A gateway takes a callers' token out of a request, so that no log has it. But a repeat must show
// its first try's credentials, and the check of that token may be turned on or off between the two.
// So from Format::kThird on, the key of such an input is followed by a line break, which no
// client's key can hold, and the token's SHA-256.
#pragma once

#include "common/base/bytes.h"
#include "common/base/hash.h"

namespace tercet {

// For Arrival::token, from the hash that a spec has.
inline uint64_t mark_of_token(ByteView hex_hash) { return checksum(hex_hash) | 1; }

struct CheckedKey {
  ByteView key;         // As the client sent it.
  ByteView token_hash;  // Empty unless the gateway has checked a token.

  static Bytes join(ByteView key, ByteView token) { return Bytes(key) + '\n' + sha256(token); }
  static CheckedKey split(ByteView joined) {
    const size_t end = joined.find('\n');
    if (end == ByteView::npos) return {joined, {}};
    return {joined.substr(0, end), joined.substr(end + 1)};
  }
};

}  // namespace tercet
