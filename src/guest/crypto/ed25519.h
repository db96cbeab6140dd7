// Ed25519, by RFC 8032. Libraries differ in what they accept, so this follows the Web Cryptography
// API: the key and R must be canonical and not of small order, S must be reduced, and the equation
// has no cofactor. Every key must have come from AsymmetricKey::parse().
#pragma once

#include "guest/crypto/key.h"

namespace tercet::crypto {

// Checks a key of either kind, and prints the public one. One that is not on the curve passes, and
// verifies nothing.
Outcome<Bytes> ed25519_public_key(const AsymmetricKey& key);
Bytes sign_ed25519(const AsymmetricKey& key, ByteView message);
Outcome<> verify_ed25519(const AsymmetricKey& key, ByteView message, ByteView signature);

}  // namespace tercet::crypto
