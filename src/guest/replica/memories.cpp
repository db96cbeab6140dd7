#include "guest/replica/memories.h"

#include "common/base/codec.h"
#include "common/model/replica_memory.h"
#include "guest/files/volume.h"
#include "guest/replica/key_table.h"

namespace tercet::replica {

static_assert(files::Volume::memory_for(1) <= ReplicaMemory::kFilePagesPerMib);

Result<Memories> Memories::reserve(const GuestSpec& spec) {
  constexpr PageId kFirstKeyPage = (size_t{kMaxGuestMebibytes} << 20) / kPageSize;
  constexpr PageId kFirstFilePage = 3 * kFirstKeyPage;
  const memory::PageHasher hasher(spec.seed);
  auto guest = memory::PagedMemory::reserve(ReplicaMemory(spec).guest, 0, hasher);
  TERCET_TRY(guest);
  auto keys = memory::PagedMemory::reserve(KeyTable::memory_for(spec), kFirstKeyPage, hasher);
  TERCET_TRY(keys);
  auto files = memory::PagedMemory::reserve(files::Volume::memory_for(spec.data_mib),
                                            kFirstFilePage, hasher);
  TERCET_TRY(files);
  return Memories{hasher, std::move(*guest), std::move(*keys), std::move(*files)};
}

Result<> Memories::apply(const Delta& delta) {
  size_t taken = 0;
  for (memory::PagedMemory* memory : all()) {
    const auto pages = memory->apply(delta);
    TERCET_TRY(pages);
    taken += *pages;
  }
  if (taken != delta.pages.size()) {
    return fail("the snapshot has a page that is outside the guest's memories");
  }
  return {};
}

Digest Memories::hash(ByteView core) const {
  return hasher.bytes(encode(hasher.bytes(core), guest->hash(), keys->hash(), files->hash()));
}

}  // namespace tercet::replica
