// Reads keys as tenants keep them, in PEM or DER.
#pragma once

#include "common/base/bytes.h"
#include "guest/crypto/outcome.h"

namespace tercet::crypto {

// The values of tercet_key_format.
enum class KeyFormat : uint32_t { kPem, kSpki, kPkcs8 };

// Gives a printed AsymmetricKey, which public_key_of() accepts.
Outcome<Bytes> read_key(KeyFormat format, ByteView text);

}  // namespace tercet::crypto
