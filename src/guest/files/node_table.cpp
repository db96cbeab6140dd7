#include "guest/files/node_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "guest/files/costs.h"

namespace tercet::files {
namespace {

uint64_t blocks_for(uint64_t size) { return size / kBlockSize + (size % kBlockSize != 0 ? 1 : 0); }

constexpr uint32_t kPerExtent = ColdBlocks::kBlocksPerExtent;
uint64_t extents_for(uint64_t blocks) { return (blocks + kPerExtent - 1) / kPerExtent; }

// Of the smallest file that has as many extents.
uint64_t fewest_blocks_like(uint64_t blocks) {
  return blocks == 0 ? 0 : (extents_for(blocks) - 1) * kPerExtent + 1;
}

Result<> refuse_as_over(uint32_t quota_mib) {
  return fail("the guest's files take more than {} MiB: raise --data-mib", quota_mib);
}

// The list is copied only as it crosses a power of two, and never takes twice what it needs.
uint64_t resize_slot_list(std::vector<uint32_t>& slots, size_t count, uint32_t filler) {
  const size_t before = slots.size();
  slots.resize(count, filler);
  const bool crosses = std::bit_ceil(count) != std::bit_ceil(before);
  if (crosses && count < before) slots.shrink_to_fit();
  const auto [fewer, more] = std::minmax(count, before);
  return cost::of_block_list(crosses ? more : more - fewer);
}

}  // namespace

NodeTable::NodeTable(Volume& volume, uint32_t quota_mib)
    : volume_(volume), quota_mib_(quota_mib), slots_(Volume::slots_for(quota_mib)) {}

Result<> NodeTable::load() {
  TERCET_TRY(load_nodes());
  TERCET_TRY(load_blocks());
  return load_extents();
}

// Files that fitted a smaller quota must mount, even if whole extents take them past this one, and
// even if they have filled those since.
Result<> NodeTable::load_nodes() {
  uint64_t all_fitted = 0;
  for (NodeId id = 0; id < std::max(volume_.extent(), 1U); ++id) {
    const NodeType type = type_of(id);
    if (type == NodeType::kFree) continue;
    const uint64_t blocks = blocks_for(volume_.get<Inode>(id).size);
    const bool has_bytes = type == NodeType::kFile || type == NodeType::kSymbolicLink;
    if (!has_bytes && (type != NodeType::kDirectory || blocks > 0)) {
      return fail("the guest's files are damaged: node {} is of no known kind", id);
    }
    const uint64_t fitted = is_on_disk() ? fewest_blocks_like(blocks) : blocks;
    if (node_slots_.used() == Volume::nodes_for(quota_mib_) || fitted > slots_ - all_fitted)
      return refuse_as_over(quota_mib_);
    node_slots_.mark_used(id);
    indexes_.resize(id + 1);
    is_on_disk() ? indexes_[id].extents.assign(extents_for(blocks), kHole)
                 : indexes_[id].blocks.assign(blocks, kHole);
    all_fitted += fitted;
    blocks_of_files_ += blocks;
    blocks_counted_ += counted_blocks_of(id);
  }
  return {};
}

Result<> NodeTable::check_quota() const {
  return blocks_of_files_ <= slots_ ? Result<>() : refuse_as_over(quota_mib_);
}

Result<> NodeTable::load_blocks() {
  for (uint32_t slot = 0; slot < volume_.extent(); ++slot) {
    const auto [id, place] = volume_.get<BlockOwner>(slot);
    if (id == kRoot) continue;
    if (is_on_disk() && id < end() && place >= indexes_[id].blocks.size() &&
        place < std::min(counted_blocks_of(id), blocks_for(volume_.get<Inode>(id).size))) {
      indexes_[id].blocks.resize(place + 1, kHole);
    }
    if (id >= end() || place >= indexes_[id].blocks.size() || indexes_[id].blocks[place] != kHole) {
      return fail("the guest's files are damaged: block {} has no place in a file", slot);
    }
    indexes_[id].blocks[place] = slot;
    block_slots_.mark_used(slot);
  }
  return {};
}

Result<> NodeTable::load_extents() {
  const uint32_t count = cold_.extent_count();
  if (count > 0 && !is_on_disk()) {
    return fail("the guest's files are kept on disk, so its --data-mib must stay above {}",
                kMaxDataMibInMemory);
  }
  if (count > ColdBlocks::kMaxExtents) return fail("the guest's files have too many extents");
  for (uint32_t extent = 0; extent < count; ++extent) {
    const auto [id, place] = cold_.owner_of(extent);
    if (id == kRoot) continue;
    if (id >= end() || place >= indexes_[id].extents.size() ||
        std::exchange(indexes_[id].extents[place], extent) != kHole) {
      return fail("the guest's files are damaged: extent {} has no place in a file", extent);
    }
    extent_slots_.mark_used(extent);
  }
  return {};
}

NodeType NodeTable::type_of(NodeId id) const {
  return id == kRoot ? NodeType::kDirectory : volume_.get<Inode>(id).type;
}

Inode NodeTable::get(NodeId id) const {
  volume_.charge(cost::kNode);
  Inode node = volume_.get<Inode>(id);
  node.type = type_of(id);
  return node;
}

void NodeTable::put(NodeId id, const Inode& node) { volume_.put(id, node); }

uint64_t NodeTable::counted_blocks(uint64_t size) const {
  return is_on_disk() ? extents_for(blocks_for(size)) * kPerExtent : blocks_for(size);
}

size_t NodeTable::counted_blocks_of(NodeId id) const {
  return is_on_disk() ? indexes_[id].extents.size() * kPerExtent : indexes_[id].blocks.size();
}

size_t NodeTable::available_blocks() const {
  return unused_blocks() - std::min(kept_free_, unused_blocks());
}

bool NodeTable::has_room(uint64_t size) const {
  return node_slots_.used() < Volume::nodes_for(quota_mib_) &&
         counted_blocks(size) <= available_blocks();
}

NodeId NodeTable::create(NodeType type, Timestamp now) {
  TERCET_CHECK(has_room(0));
  volume_.charge(cost::kNode);
  const NodeId id = node_slots_.take();
  if (id >= end()) indexes_.resize(id + 1);
  put(id, {.type = type, .accessed = now, .modified = now, .changed = now});
  return id;
}

void NodeTable::destroy(NodeId id) {
  volume_.charge(cost::kNode);
  blocks_of_files_ -= blocks_for(volume_.get<Inode>(id).size);
  set_block_count(id, 0);
  indexes_[id] = {};
  put(id, {});
  node_slots_.give_back(id);
}

void NodeTable::touch(NodeId id, Timestamp now) {
  Inode node = get(id);
  node.modified = node.changed = now;
  put(id, node);
}

Outcome<> NodeTable::resize(NodeId id, uint64_t size, Timestamp now) {
  if (counted_blocks(size) > available_blocks() + counted_blocks_of(id)) return refuse(kNoSpace);
  return resize_within_quota(id, size, now);
}

Outcome<> NodeTable::resize_within_quota(NodeId id, uint64_t size, Timestamp now) {
  if (counted_blocks(size) > unused_blocks() + counted_blocks_of(id)) return refuse(kNoSpace);
  Inode node = get(id);
  const size_t all_blocks = blocks_of_files_ - blocks_for(node.size) + blocks_for(size);
  if (bounds_last_extents_ && all_blocks > std::max(slots_, blocks_of_files_))
    return refuse(kNoSpace);
  blocks_of_files_ = all_blocks;
  set_block_count(id, blocks_for(size));
  // What is cut off must read as zeros if the file grows again.
  if (const size_t kept = size % kBlockSize; size < node.size && kept > 0) {
    if (const uint32_t slot = slot_in_memory(id, size / kBlockSize); slot != kHole) {
      volume_.charge(cost::kNewBlock);
      std::memset(volume_.writable_block(slot) + kept, 0, kBlockSize - kept);
    } else if (const uint32_t block = cold_block(id, size / kBlockSize); block != kHole) {
      std::memset(cold_.write(block) + kept, 0, kBlockSize - kept);
    }
  }
  if (const size_t kept = blocks_for(size) % kPerExtent;
      size < node.size && is_on_disk() && kept > 0 && indexes_[id].extents.back() != kHole) {
    const uint32_t first = indexes_[id].extents.back() * kPerExtent;
    cold_.clear(first + kept, first + kPerExtent);
  }
  node.size = size;
  node.modified = node.changed = now;
  put(id, node);
  return {};
}

void NodeTable::set_block_count(NodeId id, size_t count) {
  std::vector<uint32_t>& blocks = indexes_[id].blocks;
  const size_t before = blocks.size();
  for (size_t place = count; place < before; ++place) {
    if (blocks[place] == kHole) continue;
    volume_.charge(cost::kFreedBlock);
    volume_.put(blocks[place], BlockOwner{});
    block_slots_.give_back(blocks[place]);
  }
  blocks_counted_ -= counted_blocks_of(id);
  if (is_on_disk()) {
    // How far this list reaches depends on when it was loaded, so it costs nothing.
    blocks.resize(std::min(count, before));
    set_extent_count(id, extents_for(count));
  } else {
    volume_.charge(resize_slot_list(blocks, count, kHole));
  }
  blocks_counted_ += counted_blocks_of(id);
}

void NodeTable::set_extent_count(NodeId id, size_t count) {
  std::vector<uint32_t>& extents = indexes_[id].extents;
  for (size_t place = count; place < extents.size(); ++place) {
    if (extents[place] == kHole) continue;
    volume_.charge(cost::kFreedBlock);
    cold_.set_owner(extents[place], {});
    extent_slots_.give_back(extents[place]);
  }
  volume_.charge(resize_slot_list(extents, count, kHole));
}

uint32_t NodeTable::slot_in_memory(NodeId id, uint32_t place) const {
  const std::vector<uint32_t>& blocks = indexes_[id].blocks;
  return is_on_disk() && place >= blocks.size() ? kHole : blocks.at(place);
}

uint32_t NodeTable::cold_block(NodeId id, uint32_t place) const {
  if (!is_on_disk() || slot_in_memory(id, place) != kHole) return kHole;
  const uint32_t extent = indexes_[id].extents.at(place / kPerExtent);
  return extent == kHole ? kHole : extent * kPerExtent + place % kPerExtent;
}

void NodeTable::prefetch(NodeId id, std::span<const uint32_t> places) const {
  std::vector<uint32_t> blocks;
  for (const uint32_t place : places) {
    if (const uint32_t block = cold_block(id, place); block != kHole) blocks.push_back(block);
  }
  cold_.prefetch(blocks);
}

void NodeTable::prefetch_range(NodeId id, uint64_t offset, size_t size) const {
  if (!is_on_disk() || size <= kBlockSize) return;
  std::vector<uint32_t> places(blocks_for(offset + size) - offset / kBlockSize);
  std::iota(places.begin(), places.end(), offset / kBlockSize);
  prefetch(id, places);
}

void NodeTable::release_views() const {
  if (is_on_disk()) cold_.release_views();
}

ByteView NodeTable::block(NodeId id, uint32_t place) const {
  static constexpr std::array<char, kBlockSize> kZeros{};
  volume_.charge(cost::kBlock);
  if (const uint32_t slot = slot_in_memory(id, place); slot != kHole) return volume_.block(slot);
  const uint32_t block = cold_block(id, place);
  return block == kHole ? ByteView(kZeros.data(), kZeros.size()) : cold_.read(block);
}

void NodeTable::read(NodeId id, uint64_t offset, std::span<char> out) const {
  prefetch_range(id, offset, out.size());
  while (!out.empty()) {
    const size_t length =
        block(id, offset / kBlockSize).copy(out.data(), out.size(), offset % kBlockSize);
    offset += length;
    out = out.subspan(length);
  }
}

void NodeTable::write(NodeId id, uint64_t offset, ByteView bytes) {
  prefetch_range(id, offset, bytes.size());
  while (!bytes.empty()) {
    const size_t length = std::min(bytes.size(), kBlockSize - offset % kBlockSize);
    std::memcpy(writable_block(id, offset / kBlockSize) + offset % kBlockSize, bytes.data(),
                length);
    offset += length;
    bytes.remove_prefix(length);
  }
}

char* NodeTable::writable_block(NodeId id, uint32_t place) {
  volume_.charge(cost::kBlock);
  if (const uint32_t slot = slot_in_memory(id, place); slot != kHole)
    return volume_.writable_block(slot);
  if (is_on_disk()) {
    if (uint32_t& extent = indexes_[id].extents.at(place / kPerExtent); extent == kHole) {
      extent = extent_slots_.take();
      cold_.set_owner(extent, {id, place / kPerExtent});
      cold_.clear(extent * kPerExtent, (extent + 1) * kPerExtent);
    }
    return cold_.write(cold_block(id, place));
  }
  volume_.charge(cost::kNewBlock);
  const uint32_t slot = indexes_[id].blocks[place] = block_slots_.take();
  volume_.put(slot, BlockOwner{id, place});
  return static_cast<char*>(std::memset(volume_.writable_block(slot), 0, kBlockSize));
}

}  // namespace tercet::files
