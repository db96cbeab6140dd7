// A gateway takes a callers' token out of a request, so that no log has it. But a repeat must show
// its first try's credentials, and the check of that token may be turned on or off between the two.
// So in format 3, the key of such an input is followed by a line break, which no
// client's key can hold, and the token's SHA-256.
//
// Earlier formats recorded an unchecked token by a fingerprint of its header, which a replica
// cannot make from that hash. So if the guest may have such records, the gateway appends that
// print.
#pragma once

#include "common/base/bytes.h"
#include "common/base/hash.h"
#include "common/exchange/exchange.h"
#include "common/spec/spec.h"

namespace tercet {

struct CheckedKey {
  static constexpr size_t kHashSize = 32, kPrintSize = 8;

  ByteView key;    // As the client sent it.
  ByteView token;  // Its hash, and perhaps its print. Empty unless the gateway has checked one.

  // Of the Authorization in `headers`. Empty if the guest needs none, or a gateway cannot make it.
  static Bytes print_of(const GuestSpec& spec, ByteView headers);
  static bool lacks_token(const ClientInput& input) {
    return !input.caller && !input.key.empty() && split(input.key).token.empty();
  }
  // A replica takes format 4 a little later than the gateways do.
  static CheckedKey of(const ClientInput& input) {
    if (!input.caller) return split(input.key);
    return {input.key, input.caller->is_token_checked ? input.caller->token : ByteView()};
  }
  static ByteView hash_in(ByteView token) { return token.substr(0, kHashSize); }
  static bool is_token(ByteView bytes) {
    return bytes.size() == kHashSize || bytes.size() == kHashSize + kPrintSize;
  }

  static Bytes join(ByteView key, ByteView token, ByteView print = {}) {
    return Bytes(key) + '\n' + sha256(token) + Bytes(print);
  }
  static CheckedKey split(ByteView joined) {
    const size_t end = joined.find('\n');
    if (end == ByteView::npos) return {joined, {}};
    return {joined.substr(0, end), joined.substr(end + 1)};
  }
};

}  // namespace tercet
