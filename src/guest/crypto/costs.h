// What cryptography costs a guest, in instructions. Each cost follows from sizes alone, so a
// guest's clock tells nothing of a secret. Replicas must agree on these, so one may change only for
// guests of a new Format. docs/partners.md lists them, and benchmarks/clock compares them with
// real time.
#pragma once

#include <cstdint>

#include "guest/crypto/key.h"

namespace tercet::crypto::cost {

// Enough for a processor with no instructions for SHA.
constexpr uint64_t of_hashing(size_t size) { return 200 + 2 * size; }
constexpr uint64_t kDigest = 300;
constexpr uint64_t of_hmac_key(size_t size) { return 1200 + 2 * size; }
constexpr uint64_t of_aes_gcm(size_t size) { return 2000 + size / 2; }

constexpr uint64_t kKeyParsing = 2000;
constexpr uint64_t kKeyCheck = 50'000;
constexpr uint64_t of_reading_key(size_t size) { return kKeyCheck + 20 * size; }

// Of one multiplication modulo a number of that many bytes. OpenSSL's fast code takes eight words
// at a time.
constexpr uint64_t of_multiplication(size_t size) {
  const uint64_t words = (size + 7) / 8;
  return (20 + words * words) * (words % 8 == 0 ? 1 : 2);
}
constexpr uint64_t of_rsa_public(const AsymmetricKey& key) {
  return 12'000 + (12 + 14 * key.e.size()) * of_multiplication(key.n.size());
}
constexpr uint64_t of_secret_power(size_t size) { return 14 * size * of_multiplication(size); }

// Of signing with a private key, or verifying with a public one.
constexpr uint64_t of_using(const AsymmetricKey& key, size_t input_size) {
  switch (key.kind) {
    case KeyKind::kRsaPublic:
      return of_rsa_public(key);
    case KeyKind::kRsaPrivate:
      return 20'000 + of_rsa_public(key) + of_secret_power(key.p.size()) +
             of_secret_power(key.q.size());
    case KeyKind::kP256Public:
      return 90'000;
    case KeyKind::kP256Private:
      return 45'000;
    case KeyKind::kEd25519Public:
      return 140'000 + of_hashing(input_size);
    default:
      return 120'000 + 2 * of_hashing(input_size);
  }
}

}  // namespace tercet::crypto::cost
