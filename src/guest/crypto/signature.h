// Signing and verifying by any scheme. All the arguments are a guest's, and may be anything, but
// that every key must have come from AsymmetricKey::parse().
#pragma once

#include <optional>

#include "guest/crypto/key.h"

namespace tercet::crypto {

// The values of tercet_scheme.
enum class SignatureScheme : uint32_t { kRsaPkcs1 = 1, kRsaPss, kEcdsa, kEd25519 };

struct SignedInput {
  SignatureScheme scheme;
  uint32_t hash;   // Its tercet_hash_kind. Ed25519 ignores it.
  ByteView bytes;  // A digest, or for Ed25519 the message.
};

// Checks a key of any kind, and prints its public part.
Outcome<Bytes> public_key_of(const AsymmetricKey& key);

// Schemes other than PSS ignore the salt. With no `salt_size`, any will do.
Outcome<Bytes> sign(const AsymmetricKey& key, const SignedInput& input, ByteView salt = {});
Outcome<> verify(const AsymmetricKey& key, const SignedInput& input, ByteView signature,
                 std::optional<size_t> salt_size = {});

}  // namespace tercet::crypto
