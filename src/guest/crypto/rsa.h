// RSA signatures, by RFC 8017. Every key must have come from AsymmetricKey::parse(), and every
// digest must have its hash's size.
#pragma once

#include <optional>

#include "guest/crypto/hash.h"
#include "guest/crypto/key.h"

namespace tercet::crypto {

// The modulus and the exponent are odd, the exponent is not 1, and any primes give the modulus.
// Other flaws of a private key show when it signs.
bool is_rsa_key(const AsymmetricKey& key);

// These four require is_rsa_key().
Outcome<Bytes> sign_pkcs1(const AsymmetricKey& key, const HashFunction& hash, ByteView digest);
bool verify_pkcs1(const AsymmetricKey& key, const HashFunction& hash, ByteView digest,
                  ByteView signature);
Outcome<Bytes> sign_pss(const AsymmetricKey& key, const HashFunction& hash, ByteView digest,
                        ByteView salt);
// With no `salt_size`, any will do.
bool verify_pss(const AsymmetricKey& key, const HashFunction& hash, ByteView digest,
                ByteView signature, std::optional<size_t> salt_size);

}  // namespace tercet::crypto
