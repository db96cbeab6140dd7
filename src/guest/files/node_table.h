// Files, directories and symbolic links without their names: their attributes and their bytes.
//
// A file takes quota for its whole size, so only a call that makes it longer can find no space.
// It takes memory only for the blocks that have been written.
//
// Under a quota that is kept on disk, new blocks are ColdBlocks, and sizes count in whole extents.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/result.h"
#include "guest/files/cold_blocks.h"
#include "guest/files/errors.h"
#include "guest/files/slot_pool.h"
#include "guest/files/volume.h"

namespace tercet::files {

class NodeTable {
 public:
  // `volume` must outlive it.
  NodeTable(Volume& volume, uint32_t quota_mib);
  // Builds its index from the volume, which need not be trusted. Call it first, and once. It takes
  // all that a guest can have written under this quota, which may be more than check_quota() does.
  Result<> load();
  // Whether the files fit the quota, if each counts in blocks and not in whole extents.
  Result<> check_quota() const;
  // Whole extents can overfill a quota that files were not written under. Without this, such files
  // may still grow to the ends of their last extents.
  void bound_last_extents() { bounds_last_extents_ = true; }

  // No node's id is as high as this.
  NodeId end() const { return indexes_.size(); }
  // For any number. It is free of charge.
  NodeType type_of(NodeId id) const;
  Inode get(NodeId id) const;
  void put(NodeId id, const Inode& node);

  bool is_on_disk() const { return keeps_data_on_disk(quota_mib_); }
  size_t quota_blocks() const { return slots_; }
  size_t used_blocks() const { return blocks_counted_; }
  size_t unused_blocks() const { return slots_ - std::min(slots_, blocks_counted_); }
  // No file grows into this many unused blocks. See store_reserve.h.
  void keep_free(size_t blocks) { kept_free_ = blocks; }
  size_t kept_free() const { return kept_free_; }
  // Whether there is room for one more node, of this size.
  bool has_room(uint64_t size) const;
  NodeId create(NodeType type, Timestamp now);
  void destroy(NodeId id);
  // Marks it as modified.
  void touch(NodeId id, Timestamp now);

  // Of a file or a symbolic link.
  Outcome<> resize(NodeId id, uint64_t size, Timestamp now);
  // Likewise, for the store, which counts its own free pages towards kept_free().
  Outcome<> resize_within_quota(NodeId id, uint64_t size, Timestamp now);
  // Both need a range that lies within the node's size.
  void read(NodeId id, uint64_t offset, std::span<char> out) const;
  void write(NodeId id, uint64_t offset, ByteView bytes);
  // One block within the node's size, without a copy. The view is good until any file is changed.
  ByteView block(NodeId id, uint32_t place) const;
  // These two are as ColdBlocks's. The places must be within the node's size.
  void prefetch(NodeId id, std::span<const uint32_t> places) const;
  void release_views() const;

  // What keeps a node alive. These are not stored, as they follow from names and descriptors.
  struct References {
    uint32_t names = 0;
    uint32_t descriptors = 0;
    NodeId parent = kRoot;  // Of a directory that has a name.
  };
  References& references(NodeId id) { return indexes_[id].references; }
  const References& references(NodeId id) const { return indexes_[id].references; }

 private:
  static constexpr uint32_t kHole = UINT32_MAX;

  struct Index {
    // Their slots, or kHole. Under a quota that is kept on disk, it has only those from before.
    std::vector<uint32_t> blocks;
    std::vector<uint32_t> extents;  // Likewise, and only under such a quota.
    References references;
  };

  // Against the quota.
  uint64_t counted_blocks(uint64_t size) const;
  size_t counted_blocks_of(NodeId id) const;
  size_t available_blocks() const;
  Result<> load_nodes();
  Result<> load_blocks();
  Result<> load_extents();
  void set_block_count(NodeId id, size_t count);
  void set_extent_count(NodeId id, size_t count);
  // Each is kHole unless the block lies there.
  uint32_t slot_in_memory(NodeId id, uint32_t place) const;
  uint32_t cold_block(NodeId id, uint32_t place) const;
  void prefetch_range(NodeId id, uint64_t offset, size_t size) const;
  char* writable_block(NodeId id, uint32_t place);

  Volume& volume_;
  ColdBlocks cold_{volume_};
  const uint32_t quota_mib_;
  const size_t slots_;
  std::vector<Index> indexes_;
  SlotPool node_slots_;
  SlotPool block_slots_;
  SlotPool extent_slots_;
  size_t blocks_counted_ = 0;   // Against the quota, holes included.
  size_t blocks_of_files_ = 0;  // The same, but never rounded up to extents.
  size_t kept_free_ = 0;
  bool bounds_last_extents_ = false;
};

}  // namespace tercet::files
