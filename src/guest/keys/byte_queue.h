// A first-in, first-out run of bytes in paged memory. Nearly all writes are at its end, so a
// snapshot's delta is as small as what was appended. It is a chain of blocks that are reused, not
// one ring, so it takes memory for what it holds rather than for its capacity.
#pragma once

#include <cstdint>
#include <cstring>
#include <vector>

#include "guest/memory/paged_memory.h"
#include "guest/memory/working_set.h"

namespace tercet::replica {

class ByteQueue {
 public:
  struct State {
    // Positions count every byte ever appended.
    uint64_t begin = 0;
    uint64_t end = 0;
    std::vector<uint32_t> blocks;  // Those that hold [begin, end), in order.
    std::vector<uint32_t> spare_blocks;

    TERCET_FIELDS(begin, end, blocks, spare_blocks)
  };

  // The capacity that a memory needs for two partners that hold `size` bytes between them.
  static constexpr size_t memory_for(size_t size) { return size + 4 * kBlockSize; }

  static size_t memory_in_use(const State& state) {
    return (state.blocks.size() + state.spare_blocks.size()) * kBlockSize;
  }

  // If there is a `partner`, the two share `memory`, and reuse each other's blocks.
  ByteQueue(memory::PagedMemory& memory, State state, ByteQueue* partner = nullptr);
  ByteQueue(const ByteQueue&) = delete;

  uint64_t begin() const { return state_.begin; }
  uint64_t end() const { return state_.end; }
  size_t size() const { return end() - begin(); }
  const State& state() const { return state_; }

  // These two are inline, since most sizes are constants, and few ranges pass the end of a block.
  void append(const void* bytes, size_t size) {
    const ByteView all(static_cast<const char*>(bytes), size);
    if (end() % kBlockSize == 0 || !is_in_one_block(end(), size)) [[unlikely]]
      return append_in_pieces(all);
    memory_.write(offset_of(end()), all);
    state_.end += size;
  }
  void read(uint64_t position, void* out, size_t size) const {
    TERCET_CHECK(position >= begin() && position + size <= end());
    if (size == 0 || !is_in_one_block(position, size)) [[unlikely]]
      return read_in_pieces(position, out, size);
    std::memcpy(out, memory_.read(offset_of(position), size).data(), size);
  }
  void overwrite(uint64_t position, char byte) {
    TERCET_CHECK(position >= begin() && position < end());
    memory_.write(offset_of(position), ByteView(&byte, 1));
  }
  void drop(size_t size);
  // Frees the pages of the blocks that hold nothing.
  void discard_spare_blocks();
  // Gives back the memory of the blocks that end between these positions. They then read as zeros.
  void discard(uint64_t from, uint64_t to) const;

  // Asks the processor for a few lines: from `position` on, which may be end().
  void prefetch(uint64_t position) const {
    if (block_index(position) >= state_.blocks.size()) return;
    const size_t offset = offset_of(position);
    memory::prefetch(memory_.page_states() + offset / kPageSize);
    for (size_t line = 0; line < 3; ++line) {
      memory::prefetch(memory_.unchecked_data() + offset + line * memory::WorkingSet::kLineSize);
    }
  }
  void add_to(memory::WorkingSet::Builder& set) const;

 private:
  static constexpr size_t kBlockSize = 64 << 10;

  static bool is_in_one_block(uint64_t position, size_t size) {
    return position % kBlockSize + size <= kBlockSize;
  }
  [[gnu::noinline]] void append_in_pieces(ByteView rest);
  [[gnu::noinline]] void read_in_pieces(uint64_t position, void* out, size_t size) const;
  void add_block();
  [[gnu::noinline]] void drop_blocks(size_t count);
  void cover_blocks();
  size_t shared_memory_in_use() const;
  size_t block_index(uint64_t position) const {
    return position / kBlockSize - begin() / kBlockSize;
  }
  size_t offset_of(uint64_t position) const {
    return state_.blocks[block_index(position)] * kBlockSize + position % kBlockSize;
  }

  memory::PagedMemory& memory_;
  State state_;
  ByteQueue* partner_;
};

}  // namespace tercet::replica
