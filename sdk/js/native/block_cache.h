// ../speedups.mjs puts this into QuickJS's source, after its allocator.
//
// A request allocates and frees some hundreds of small blocks, and QuickJS takes about 150
// instructions for each. Here the latest that were freed wait in a list for each size. To QuickJS
// they are still allocated, so the lists are short.

enum { kMostCachedBlocks = 512, kLargestCachedBlock = 128 };

// By block_size_idx. Up to 128 bytes, the block at index i has room for i + 1 words of 8 bytes.
static struct {
  void* first;  // Each begins with the address of the next.
  uint32_t count;
} cached_blocks[kLargestCachedBlock / 8 - 1];

static size_t size_in_use(const JSRuntime* runtime) {
  size_t size = runtime->malloc_state.malloc_size;
  for (size_t index = 0; index < countof(cached_blocks); ++index) {
    size -= cached_blocks[index].count * (8 * (index + 1) + MALLOC_OVERHEAD);
  }
  return size;
}

void* js_malloc_rt(JSRuntime* runtime, size_t size) {
  const size_t index = (size - 1) / 8;
  if (index >= countof(cached_blocks) || !cached_blocks[index].first) {
    return js_malloc_uncached(runtime, size);
  }
  void** const block = cached_blocks[index].first;
  cached_blocks[index].first = *block;
  --cached_blocks[index].count;
  return block;
}

void js_free_rt(JSRuntime* runtime, void* block) {
  if (!block) return;
  // A large block has the index 0xff, and so has the one block of size zero.
  const size_t index = container_of(block, JSMallocBlockHeader, user_data)->block_size_idx;
  if (index >= countof(cached_blocks) || cached_blocks[index].count == kMostCachedBlocks) {
    return js_free_uncached(runtime, block);
  }
  *(void**)block = cached_blocks[index].first;
  cached_blocks[index].first = block;
  ++cached_blocks[index].count;
}
