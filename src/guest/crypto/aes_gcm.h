// AES-GCM. A sealed text ends with its tag.
#pragma once

#include "common/base/bytes.h"
#include "guest/crypto/outcome.h"

namespace tercet::crypto {

struct GcmParameters {
  ByteView key;    // 16, 24 or 32 bytes.
  ByteView nonce;  // 1 to 128 bytes.
  ByteView associated;
  size_t tag_size = 16;  // 4, 8, or 12 to 16.
};

Outcome<Bytes> aes_gcm_seal(const GcmParameters& parameters, ByteView plain);
Outcome<Bytes> aes_gcm_open(const GcmParameters& parameters, ByteView sealed);

}  // namespace tercet::crypto
