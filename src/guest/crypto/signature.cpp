#include "guest/crypto/signature.h"

#include "common/base/result.h"
#include "guest/crypto/ed25519.h"
#include "guest/crypto/p256.h"
#include "guest/crypto/rsa.h"

namespace tercet::crypto {
namespace {

// Gives the hash, which is null for Ed25519.
Outcome<const HashFunction*> check_signed_input(const AsymmetricKey& key, const SignedInput& input,
                                                bool signs) {
  switch (input.scheme) {
    case SignatureScheme::kRsaPkcs1:
    case SignatureScheme::kRsaPss:
      if (key.kind != (signs ? KeyKind::kRsaPrivate : KeyKind::kRsaPublic)) return kBadKey;
      if (!is_rsa_key(key)) return kBadKey;
      break;
    case SignatureScheme::kEcdsa:
      if (key.kind != (signs ? KeyKind::kP256Private : KeyKind::kP256Public)) return kBadKey;
      break;
    case SignatureScheme::kEd25519:
      if (key.kind != (signs ? KeyKind::kEd25519Private : KeyKind::kEd25519Public)) return kBadKey;
      if (input.bytes.size() > kMaxMessage) return kTooLarge;
      return nullptr;
    default:
      return kBadArgument;
  }
  const HashFunction* const hash = find_hash(input.hash);
  if (!hash || input.bytes.size() != hash->digest_size) return kBadArgument;
  return hash;
}

Outcome<> require_match(bool matches) { return matches ? Outcome<>() : kMismatch; }

}  // namespace

Outcome<Bytes> public_key_of(const AsymmetricKey& key) {
  switch (key.kind) {
    case KeyKind::kRsaPublic:
    case KeyKind::kRsaPrivate:
      if (!is_rsa_key(key)) return kBadKey;
      return AsymmetricKey{KeyKind::kRsaPublic, key.n, key.e}.print();
    case KeyKind::kP256Public:
    case KeyKind::kP256Private:
      return p256_public_key(key);
    default:
      return ed25519_public_key(key);
  }
}

Outcome<Bytes> sign(const AsymmetricKey& key, const SignedInput& input, ByteView salt) {
  const auto hash = check_signed_input(key, input, true);
  TERCET_TRY(hash);
  switch (input.scheme) {
    case SignatureScheme::kRsaPkcs1:
      return sign_pkcs1(key, **hash, input.bytes);
    case SignatureScheme::kRsaPss:
      return sign_pss(key, **hash, input.bytes, salt);
    case SignatureScheme::kEcdsa:
      return sign_p256(key, **hash, input.bytes);
    default:
      return sign_ed25519(key, input.bytes);
  }
}

Outcome<> verify(const AsymmetricKey& key, const SignedInput& input, ByteView signature,
                 std::optional<size_t> salt_size) {
  const auto hash = check_signed_input(key, input, false);
  TERCET_TRY(hash);
  switch (input.scheme) {
    case SignatureScheme::kRsaPkcs1:
      return require_match(verify_pkcs1(key, **hash, input.bytes, signature));
    case SignatureScheme::kRsaPss:
      return require_match(verify_pss(key, **hash, input.bytes, signature, salt_size));
    case SignatureScheme::kEcdsa:
      return verify_p256(key, input.bytes, signature);
    default:
      return verify_ed25519(key, input.bytes, signature);
  }
}

}  // namespace tercet::crypto
