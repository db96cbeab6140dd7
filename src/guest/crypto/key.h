// Keys in the form in which guests hold them: see tercet_key_kind in sdk/tercet_crypto.h. A key is
// checked on every use, since the host keeps nothing between calls.
#pragma once

#include "common/base/bytes.h"
#include "guest/crypto/outcome.h"

namespace tercet::crypto {

enum class KeyKind : uint8_t {
  kRsaPublic = 1,
  kRsaPrivate,
  kP256Public,
  kP256Private,
  kEd25519Public,
  kEd25519Private,
};

constexpr size_t kCurveSize = 32;  // Of each member of a key on either curve.

// Its members are named as in a JWK. It has only those of its kind.
struct AsymmetricKey {
  // Checks the sizes, and only those, so that a call can be priced before it does any work. RSA's
  // numbers lose their leading zeros. The result views `bytes`.
  static Outcome<AsymmetricKey> parse(ByteView bytes);
  // Requires: no member has 64 KiB.
  Bytes print() const;

  KeyKind kind;
  ByteView n, e, d, p, q, dp, dq, qi, x, y;
};

// Of a big-endian number without leading zeros.
size_t bit_count(ByteView number);

}  // namespace tercet::crypto
