#include "guest/replica/memories.h"

#include "common/base/codec.h"
#include "common/model/replica_memory.h"
#include "guest/replica/key_table.h"

namespace tercet::replica {

Result<Memories> Memories::reserve(const GuestSpec& spec) {
  constexpr PageId kFirstKeyPage = (size_t{kMaxGuestMebibytes} << 20) / kPageSize;
  const memory::PageHasher hasher(spec.seed);
  auto guest = memory::PagedMemory::reserve(ReplicaMemory(spec).guest, 0, hasher);
  TERCET_TRY(guest);
  auto keys = memory::PagedMemory::reserve(KeyTable::memory_for(spec), kFirstKeyPage, hasher);
  TERCET_TRY(keys);
  return Memories{hasher, std::move(*guest), std::move(*keys)};
}

Result<> Memories::apply(const Delta& delta) {
  const auto guest_pages = guest->apply(delta);
  TERCET_TRY(guest_pages);
  const auto key_pages = keys->apply(delta);
  TERCET_TRY(key_pages);
  if (*guest_pages + *key_pages != delta.pages.size()) {
    return fail("the snapshot has a page that is outside the guest's memories");
  }
  return {};
}

Digest Memories::hash(ByteView core) const {
  return hasher.bytes(encode(hasher.bytes(core), guest->hash(), keys->hash()));
}

}  // namespace tercet::replica
