// Tenants choose their pages' bytes, so pages are hashed under a secret that they never see.
// Seats do see it, so this finds accidents on a host, and is no proof against one: see PageTree.
#pragma once

#include <array>
#include <cstdint>

#include "common/base/bytes.h"
#include "common/base/hash.h"
#include "common/model/snapshot.h"

namespace tercet::memory {

class PageHasher {
 public:
  // `seed` is any secret string. Hashers of the same seed agree.
  explicit PageHasher(ByteView seed);

  // Of kPageSize bytes. A page of zeros gives the zero digest, so unused pages count for nothing.
  Digest page(PageId id, const void* content) const;

  // Of state that is not paged.
  Digest bytes(ByteView content) const;

 private:
  std::array<uint8_t, 192> secret_;
};

}  // namespace tercet::memory
