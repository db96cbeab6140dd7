// The file system's four tables, as they lie in paged memory: nodes, names, blocks, and whose each
// block is. A free slot is all zeros, so memory that was never written is an empty file system.
//
// The tables are interleaved in groups of 64 slots. So a small file system is small, and where a
// slot lies does not depend on the quota. docs/formats.md has the layout.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <utility>

#include "common/spec/data_quota.h"
#include "guest/memory/paged_memory.h"

namespace tercet::files {

using NodeId = uint32_t;
constexpr NodeId kRoot = 0;

constexpr size_t kBlockSize = kPageSize;
constexpr size_t kMaxName = 255;

// The numbers are those of WASI.
enum class NodeType : uint64_t { kFree = 0, kDirectory = 3, kFile = 4, kSymbolicLink = 7 };

// Nanoseconds since 1970, by the guest's calendar.
using Timestamp = uint64_t;

struct Inode {
  static constexpr size_t kTableOffset = 0;

  NodeType type = NodeType::kFree;
  uint64_t size = 0;
  Timestamp accessed = 0;
  Timestamp modified = 0;
  Timestamp changed = 0;
};

struct BlockOwner {
  static constexpr size_t kTableOffset = 3 << 10;

  NodeId node = kRoot;  // The root has no blocks, so that stands for nobody.
  uint32_t place = 0;   // Among the node's blocks.
};

struct Name {
  static constexpr size_t kTableOffset = kPageSize;

  NodeId directory = kRoot;
  NodeId node = kRoot;  // The root has no name, so that stands for a free slot.
  uint8_t length = 0;
  std::array<char, kMaxName> text{};
};

class Volume {
 public:
  // A quota allows this many blocks,
  static constexpr size_t slots_for(uint32_t quota_mib) {
    return (size_t{quota_mib} << 20) / kBlockSize;
  }
  // and this many nodes and names.
  static constexpr size_t nodes_for(uint32_t quota_mib) {
    return slots_for(data_mib_in_memory(quota_mib));
  }
  // The capacity that its memory needs.
  static constexpr size_t memory_for(uint32_t quota_mib) {
    return nodes_for(quota_mib) / kSlotsPerGroup * kGroupSize;
  }

  // `memory` must outlive it.
  explicit Volume(memory::PagedMemory& memory) : memory_(memory) {
    memory_.grow_to((memory_.size() + kGroupSize - 1) / kGroupSize * kGroupSize);
  }

  memory::PagedMemory& memory() { return memory_; }

  // All slots from here on are free. It differs between replicas, so nothing may depend on it.
  uint32_t extent() const { return memory_.size() / kGroupSize * kSlotsPerGroup; }

  template <class Record>
  Record get(uint32_t slot) const {
    Record record;
    if (slot < extent()) {
      std::memcpy(&record, memory_.read(offset_of<Record>(slot), sizeof record).data(),
                  sizeof record);
    }
    return record;
  }
  template <class Record>
  void put(uint32_t slot, const Record& record) {
    static_assert(std::has_unique_object_representations_v<Record>);
    cover(slot);
    ++writes_;
    std::memcpy(memory_.write(offset_of<Record>(slot), sizeof record), &record, sizeof record);
  }

  // Of a slot that is in use. The view is good until the slot is next written.
  ByteView name_text(uint32_t slot) const {
    const ByteView name = memory_.read(offset_of<Name>(slot), sizeof(Name));
    return name.substr(offsetof(Name, text), static_cast<uint8_t>(name[offsetof(Name, length)]));
  }
  ByteView block(uint32_t slot) const { return memory_.read(block_offset(slot), kBlockSize); }
  char* writable_block(uint32_t slot) {
    cover(slot);
    ++writes_;
    return memory_.write(block_offset(slot), kBlockSize);
  }
  static constexpr bool is_block(size_t page) {
    return page * kPageSize % kGroupSize >= kBlocksOffset;
  }
  // The pages of tables that can be in use, however far apart a larger quota has left the slots. A
  // node and a block's owner each lie in one, and a name in two at most.
  static constexpr size_t table_pages_for(uint32_t quota_mib) { return 4 * nodes_for(quota_mib); }
  // False for a block that is free, whatever a deleted file has left in it.
  bool is_in_use(size_t page) const {
    if (!is_block(page)) return true;
    const size_t offset = page * kPageSize % kGroupSize;
    const size_t first_slot = page * kPageSize / kGroupSize * kSlotsPerGroup;
    return get<BlockOwner>(first_slot + (offset - kBlocksOffset) / kBlockSize).node != kRoot;
  }

  // Since this object was made, which differs between replicas: only a change in it means anything.
  uint64_t writes() const { return writes_; }
  void count_write() { ++writes_; }

  // The instructions that work on it has cost since they were last taken.
  void charge(uint64_t instructions) const { cost_ += instructions; }
  uint64_t take_cost() { return std::exchange(cost_, 0); }
  // While the host reads it for purposes of its own, which must leave no trace.
  void set_inspected(bool is_inspected) { is_inspected_ = is_inspected; }
  bool is_inspected() const { return is_inspected_; }

 private:
  static constexpr size_t kSlotsPerGroup = 64;
  static constexpr size_t kBlocksOffset = 6 * kPageSize;
  static constexpr size_t kGroupSize = kBlocksOffset + kSlotsPerGroup * kBlockSize;
  static_assert(Inode::kTableOffset + kSlotsPerGroup * sizeof(Inode) <= BlockOwner::kTableOffset);
  static_assert(BlockOwner::kTableOffset + kSlotsPerGroup * sizeof(BlockOwner) <= kPageSize);
  static_assert(Name::kTableOffset + kSlotsPerGroup * sizeof(Name) <= kBlocksOffset);

  static size_t group_of(uint32_t slot) { return slot / kSlotsPerGroup * kGroupSize; }
  template <class Record>
  static size_t offset_of(uint32_t slot) {
    return group_of(slot) + Record::kTableOffset + slot % kSlotsPerGroup * sizeof(Record);
  }
  static size_t block_offset(uint32_t slot) {
    return group_of(slot) + kBlocksOffset + slot % kSlotsPerGroup * kBlockSize;
  }
  void cover(uint32_t slot) { memory_.grow_to(group_of(slot) + kGroupSize); }

  memory::PagedMemory& memory_;
  mutable uint64_t cost_ = 0;
  uint64_t writes_ = 0;
  bool is_inspected_ = false;
};

}  // namespace tercet::files
