#include "guest/files/node_table.h"

#include <algorithm>
#include <bit>

#include "guest/files/costs.h"

namespace tercet::files {
namespace {

uint64_t blocks_for(uint64_t size) { return size / kBlockSize + (size % kBlockSize != 0 ? 1 : 0); }

}  // namespace

NodeTable::NodeTable(Volume& volume, uint32_t quota_mib)
    : volume_(volume), quota_mib_(quota_mib), slots_(Volume::slots_for(quota_mib)) {}

Result<> NodeTable::load() {
  TERCET_TRY(load_nodes());
  return load_blocks();
}

Result<> NodeTable::load_nodes() {
  for (NodeId id = 0; id < std::max(volume_.extent(), 1U); ++id) {
    const NodeType type = type_of(id);
    if (type == NodeType::kFree) continue;
    const uint64_t blocks = blocks_for(volume_.get<Inode>(id).size);
    const bool has_bytes = type == NodeType::kFile || type == NodeType::kSymbolicLink;
    if (!has_bytes && (type != NodeType::kDirectory || blocks > 0)) {
      return fail("the guest's files are damaged: node {} is of no known kind", id);
    }
    if (node_slots_.used() == slots_ || blocks > slots_ - blocks_counted_) {
      return fail("the guest's files take more than {} MiB: raise --data-mib", quota_mib_);
    }
    node_slots_.mark_used(id);
    indexes_.resize(id + 1);
    indexes_[id].blocks.assign(blocks, kHole);
    blocks_counted_ += blocks;
  }
  return {};
}

Result<> NodeTable::load_blocks() {
  for (uint32_t slot = 0; slot < volume_.extent(); ++slot) {
    const auto [id, place] = volume_.get<BlockOwner>(slot);
    if (id == kRoot) continue;
    if (id >= end() || place >= indexes_[id].blocks.size() || indexes_[id].blocks[place] != kHole) {
      return fail("the guest's files are damaged: block {} has no place in a file", slot);
    }
    indexes_[id].blocks[place] = slot;
    block_slots_.mark_used(slot);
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

size_t NodeTable::available_blocks() const {
  return unused_blocks() - std::min(kept_free_, unused_blocks());
}

bool NodeTable::has_room(uint64_t size) const {
  return node_slots_.used() < slots_ && blocks_for(size) <= available_blocks();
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
  if (blocks_for(size) > available_blocks() + indexes_[id].blocks.size()) return refuse(kNoSpace);
  return resize_within_quota(id, size, now);
}

Outcome<> NodeTable::resize_within_quota(NodeId id, uint64_t size, Timestamp now) {
  const std::vector<uint32_t>& blocks = indexes_[id].blocks;
  if (blocks_for(size) > slots_ - blocks_counted_ + blocks.size()) return refuse(kNoSpace);
  Inode node = get(id);
  set_block_count(id, blocks_for(size));
  // What is cut off must read as zeros if the file grows again.
  if (const size_t kept = size % kBlockSize;
      size < node.size && kept > 0 && blocks.back() != kHole) {
    volume_.charge(cost::kNewBlock);
    std::memset(volume_.writable_block(blocks.back()) + kept, 0, kBlockSize - kept);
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
  blocks.resize(count, kHole);
  blocks_counted_ = blocks_counted_ - before + count;

  // The list is copied only as it crosses a power of two, and never takes twice what it needs.
  const bool crosses = std::bit_ceil(count) != std::bit_ceil(before);
  if (crosses && count < before) blocks.shrink_to_fit();
  const auto [fewer, more] = std::minmax(count, before);
  volume_.charge(cost::of_block_list(crosses ? more : more - fewer));
}

ByteView NodeTable::block(NodeId id, uint32_t place) const {
  static constexpr std::array<char, kBlockSize> kZeros{};
  volume_.charge(cost::kBlock);
  const uint32_t slot = indexes_[id].blocks.at(place);
  return slot == kHole ? ByteView(kZeros.data(), kZeros.size()) : volume_.block(slot);
}

void NodeTable::read(NodeId id, uint64_t offset, std::span<char> out) const {
  while (!out.empty()) {
    const size_t length =
        block(id, offset / kBlockSize).copy(out.data(), out.size(), offset % kBlockSize);
    offset += length;
    out = out.subspan(length);
  }
}

void NodeTable::write(NodeId id, uint64_t offset, ByteView bytes) {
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
  uint32_t& slot = indexes_[id].blocks.at(place);
  if (slot != kHole) return volume_.writable_block(slot);
  volume_.charge(cost::kNewBlock);
  slot = block_slots_.take();
  volume_.put(slot, BlockOwner{id, place});
  return static_cast<char*>(std::memset(volume_.writable_block(slot), 0, kBlockSize));
}

}  // namespace tercet::files
