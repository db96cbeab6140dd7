// ECDSA on P-256. A signature is r and s in 32 bytes each. Every key must have come from
// AsymmetricKey::parse().
#pragma once

#include "guest/crypto/hash.h"
#include "guest/crypto/key.h"

namespace tercet::crypto {

// Checks a key of either kind, and prints the public one.
Outcome<Bytes> p256_public_key(const AsymmetricKey& key);
// `hash` derives the nonce, by RFC 6979.
Outcome<Bytes> sign_p256(const AsymmetricKey& key, const HashFunction& hash, ByteView digest);
Outcome<> verify_p256(const AsymmetricKey& key, ByteView digest, ByteView signature);

}  // namespace tercet::crypto
