// A fast checksum against accidents, and SHA-256 against people.
#pragma once

#include <compare>
#include <cstdint>

#include "common/base/bytes.h"
#include "common/base/fields.h"

namespace tercet {

struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  auto operator<=>(const Digest&) const = default;
  TERCET_FIELDS(low, high)
};

// Finds accidents. A tenant can forge it, so it must decide nothing about a tenant's bytes.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);

// 32 raw bytes.
Bytes sha256(ByteView bytes);
// HMAC-SHA-256: only those who have the key can make it.
Bytes keyed_hash(ByteView key, ByteView bytes);

}  // namespace tercet
