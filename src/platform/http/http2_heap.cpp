#include "platform/http/http2_heap.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "common/base/check.h"
#include "common/base/sanitizer.h"

namespace tercet::http {
namespace {

constexpr size_t kBlockGrain = 32;
// A sanitizer must see each block's true size, and its end.
constexpr size_t kLargestKeptBlock = kIsSanitized ? 0 : 512;
constexpr size_t kMostKeptBytes = 512 << 10;

// What precedes the memory that nghttp2 gets.
struct alignas(std::max_align_t) HeapBlock {
  size_t size;  // With this.
  HeapBlock* next_free;
};

// It has no destructor, since a connection may end after its thread's objects have.
struct FreeBlocks {
  std::array<HeapBlock*, kLargestKeptBlock / kBlockGrain + 1> by_size;
  size_t room;
};
constinit thread_local FreeBlocks free_blocks{};

// Blocks are kept only while their thread's one of these lasts.
struct BlockKeeper {
  BlockKeeper() { free_blocks.room = kMostKeptBytes; }
  BlockKeeper(const BlockKeeper&) = delete;
  ~BlockKeeper() {
    for (HeapBlock* next : std::exchange(free_blocks, {}).by_size) {
      while (next) std::free(std::exchange(next, next->next_free));
    }
  }
};

HeapBlock* make_block(size_t size) {
  thread_local const BlockKeeper keeper;
  auto* block = static_cast<HeapBlock*>(std::malloc(size));
  TERCET_CHECK(block);
  block->size = size;
  return block;
}

HeapBlock* take_block(size_t size) {
  if (size > kLargestKeptBlock) return make_block(size);
  const size_t grains = (size + kBlockGrain - 1) / kBlockGrain;
  HeapBlock*& first = free_blocks.by_size[grains];
  if (!first) return make_block(grains * kBlockGrain);
  free_blocks.room += first->size;
  // The next one is then fetched while nghttp2 fills this one.
  __builtin_prefetch(first->next_free, 1);
  return std::exchange(first, first->next_free);
}

HeapBlock* block_of(void* memory) { return static_cast<HeapBlock*>(memory) - 1; }

}  // namespace

void* Http2Heap::allocate(size_t size) {
  HeapBlock* block = take_block(sizeof(HeapBlock) + size);
  bytes_in_use_ += block->size;
  return block + 1;
}

void* Http2Heap::resize(void* memory, size_t size) {
  void* resized = allocate(size);
  if (memory)
    std::memcpy(resized, memory, std::min(size, block_of(memory)->size - sizeof(HeapBlock)));
  release(memory);
  return resized;
}

void Http2Heap::release(void* memory) {
  if (!memory) return;
  HeapBlock* block = block_of(memory);
  bytes_in_use_ -= block->size;
  if (block->size > std::min(kLargestKeptBlock, free_blocks.room)) return std::free(block);
  free_blocks.room -= block->size;
  block->next_free = std::exchange(free_blocks.by_size[block->size / kBlockGrain], block);
}

}  // namespace tercet::http
