// The blocks of a file system that is larger than memory, as they lie in cold pages.
//
// They are given out in extents of 16. So the table of their owners is small, 1 MiB for 8 GiB, and
// mounting reads nothing else.
//
// No guest may learn from a read how busy a disk is, nor what its host has cached. So a table in
// the replicated state says which blocks count as resident, and any other costs a fixed time. A
// host whose disk takes longer is a slow host like any other.
//
//   page 0             how many extents have ever been in use
//   pages 1 to 32      the resident blocks: 4,096 sets of 8, each the newest first
//   pages 64 on        a BlockOwner for each extent
//   pages 4,096 on     the extents
#pragma once

#include <span>

#include "guest/files/volume.h"

namespace tercet::files {

class ColdBlocks {
 public:
  static constexpr uint32_t kBlocksPerExtent = 16;
  // Beyond the quota, each file that it found in memory may have a last extent.
  static constexpr uint32_t kMaxExtents =
      Volume::slots_for(kMaxDataMib) / kBlocksPerExtent + Volume::slots_for(kMaxDataMibInMemory);
  static constexpr uint32_t kFirstBlockPage = cold::ColdPages::kPinnedPages;
  static constexpr uint32_t kEndPage = kFirstBlockPage + kMaxExtents * kBlocksPerExtent;

  // `volume` must outlive it, and is charged.
  explicit ColdBlocks(Volume& volume) : volume_(volume), memory_(volume.memory()) {}

  // All from here on are free. It need not be trusted.
  uint32_t extent_count() const;
  BlockOwner owner_of(uint32_t extent) const;
  void set_owner(uint32_t extent, BlockOwner owner);
  // False for a page of a free extent, whatever a deleted file has left in it.
  bool is_in_use(uint32_t page) const;

  // Blocks are numbered across the extents. The view is good until release_views(), or until the
  // guest's step ends.
  ByteView read(uint32_t block) const;
  char* write(uint32_t block);
  void clear(uint32_t first_block, uint32_t end);
  // Makes them resident. A disk reads many at once, so that costs less than to miss them in turn.
  void prefetch(std::span<const uint32_t> blocks) const;
  void release_views() const { memory_.cold().trim(); }

 private:
  // True if it was not resident.
  bool make_resident(uint32_t page) const;

  Volume& volume_;
  memory::PagedMemory& memory_;
};

}  // namespace tercet::files
