// Folds a delivery or an output into the digest of all that came before it.
#pragma once

#include "common/base/time.h"
#include "guest/memory/page_hasher.h"

namespace tercet::replica {

inline uint64_t nanoseconds_of(VirtualTime time) { return time.time_since_epoch().count(); }

template <class... Numbers>
void fold(const memory::PageHasher& hasher, Digest& digest, ByteView bytes, Numbers... numbers) {
  const Digest content = hasher.bytes(bytes);
  const uint64_t words[] = {digest.low, digest.high, content.low, content.high, numbers...};
  digest = hasher.bytes({reinterpret_cast<const char*>(words), sizeof words});
}

}  // namespace tercet::replica
