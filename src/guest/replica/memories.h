// A replica's paged state: the guest's own memory, the key table's, and that of its files.
#pragma once

#include <array>
#include <memory>

#include "common/base/result.h"
#include "common/model/spec.h"
#include "guest/memory/paged_memory.h"

namespace tercet::replica {

struct Memories {
  static constexpr uint32_t kMaxGuestMebibytes = 4096;

  static Result<Memories> reserve(const GuestSpec& spec);

  std::array<memory::PagedMemory*, 3> all() const { return {guest.get(), keys.get(), files.get()}; }

  Result<> apply(const Delta& delta);
  // Of the whole state: `core`, and the pages as their memories last hashed them.
  Digest hash(ByteView core) const;

  memory::PageHasher hasher;
  std::unique_ptr<memory::PagedMemory> guest;
  std::unique_ptr<memory::PagedMemory> keys;
  std::unique_ptr<memory::PagedMemory> files;
};

}  // namespace tercet::replica
