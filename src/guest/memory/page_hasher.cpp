#include "guest/memory/page_hasher.h"

#include <cstring>

#include "common/base/probe.h"
#include "common/base/xxh3.h"

namespace tercet::memory {

PageHasher::PageHasher(ByteView seed) {
  Bytes stream;
  while (stream.size() < secret_.size()) stream += sha256(stream + "page hash" + Bytes(seed));
  std::memcpy(secret_.data(), stream.data(), secret_.size());
}

Digest PageHasher::page(PageId id, const void* content) const {
  if (is_zero_page(content)) return {};
  // XXH3 takes a seed or a secret but not both, so the page's name goes in by a second round.
  const Digest unnamed = bytes({static_cast<const char*>(content), kPageSize});
  const uint64_t named[] = {unnamed.low, unnamed.high, id};
  return bytes({reinterpret_cast<const char*>(named), sizeof named});
}

Digest PageHasher::bytes(ByteView content) const {
  for (size_t left = content.size() >> 16; left > 0; --left)
    TERCET_PROBE("memory: hashed 64 KiB that are not paged");
  const XXH128_hash_t hash =
      XXH3_128bits_withSecret(content.data(), content.size(), secret_.data(), secret_.size());
  return {hash.low64, hash.high64};
}

}  // namespace tercet::memory
