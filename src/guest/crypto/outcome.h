// The cryptography that a host does for its guests: the host's side of sdk/tercet_crypto.h.
//
// Three replicas must get the same bytes and the same refusals, though their hosts may have
// different processors and versions of OpenSSL. So every function here is pure, and OpenSSL is
// given only arguments for which mathematics fixes the result. Which keys, sizes and encodings are
// accepted is decided here, since OpenSSL's own parsers and policies change between versions.
// A change to any of that needs a new Format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <tl/expected.hpp>

namespace tercet::crypto {

// The values of tercet_crypto_error.
enum class CryptoError : int32_t {
  kMismatch = -1,
  kBadKey = -2,
  kBadArgument = -3,
  kTooLarge = -4
};

template <class T = void>
using Outcome = tl::expected<T, CryptoError>;

constexpr tl::unexpected kMismatch{CryptoError::kMismatch};
constexpr tl::unexpected kBadKey{CryptoError::kBadKey};
constexpr tl::unexpected kBadArgument{CryptoError::kBadArgument};
constexpr tl::unexpected kTooLarge{CryptoError::kTooLarge};

// A call cannot be interrupted, so these bound its real time.
constexpr size_t kMaxHashedAtOnce = 256 << 10;
constexpr size_t kMaxMessage = 1 << 20;  // For AES-GCM and Ed25519.
constexpr size_t kMaxKeyText = 32 << 10;

}  // namespace tercet::crypto
