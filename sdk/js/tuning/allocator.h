// A request makes and drops hundreds of small objects. Lists of free blocks, one for each size,
// serve those in a fraction of malloc's instructions, and from lines that are still in the cache.
//
// Nothing here fails. Running out of memory is a trap, so that Tercet takes the request back: an
// exception would leave it half done.

// QuickJS forbids itself these two.
#undef malloc
#undef free

enum { kGrain = 8, kLargestSmall = 512, kSlabSize = 16 << 10 };

static void* free_blocks[kLargestSmall / kGrain + 1];
static char* slab;
static size_t slab_left;

// It is in the word before the block.
static inline size_t* capacity_of(const void* block) { return (size_t*)block - 1; }
static inline BOOL is_small(size_t size) { return size <= kLargestSmall - sizeof(size_t); }
static inline size_t grains_for(size_t size) {
  return (size + sizeof(size_t) + kGrain - 1) / kGrain;
}

static no_inline void* allocate_large(size_t size) {
  char* memory = size < SIZE_MAX - kGrain ? malloc(kGrain + size) : NULL;
  if (!memory) {
    fputs("JavaScript has run out of memory. Deploy it with a larger --memory-mib.\n", stderr);
    __builtin_trap();
  }
  *capacity_of(memory + kGrain) = size;
  return memory + kGrain;
}

static no_inline void* allocate_fresh(size_t grains) {
  const size_t span = grains * kGrain;
  if (slab_left < span) {
    slab = allocate_large(kSlabSize);
    slab_left = kSlabSize;
  }
  void* block = slab;
  slab += span;
  slab_left -= span;
  *capacity_of(block) = span - sizeof(size_t);
  return block;
}

// QuickJS collects all cycles when `malloc_size` has grown by half.
REPLACES(js_malloc_rt) void* js_malloc_rt(JSRuntime* runtime, size_t size) {
  void* block;
  if (!is_small(size)) {
    block = allocate_large(size);
  } else if ((block = free_blocks[grains_for(size)])) {
    free_blocks[grains_for(size)] = *(void**)block;
  } else {
    block = allocate_fresh(grains_for(size));
  }
  runtime->malloc_state.malloc_size += *capacity_of(block);
  return block;
}

REPLACES(js_free_rt) void js_free_rt(JSRuntime* runtime, void* block) {
  if (!block) return;
  const size_t capacity = *capacity_of(block);
  runtime->malloc_state.malloc_size -= capacity;
  if (!is_small(capacity)) return free((char*)block - kGrain);
  *(void**)block = free_blocks[grains_for(capacity)];
  free_blocks[grains_for(capacity)] = block;
}

REPLACES(js_malloc_usable_size_rt)
size_t js_malloc_usable_size_rt(JSRuntime* runtime, const void* block) {
  return block ? *capacity_of(block) : 0;
}

REPLACES(js_realloc_rt) void* js_realloc_rt(JSRuntime* runtime, void* block, size_t size) {
  const size_t capacity = js_malloc_usable_size_rt(runtime, block);
  if (size <= capacity && size > capacity / 2) return block;
  void* moved = size ? js_malloc_rt(runtime, size) : NULL;
  if (block && moved) memcpy(moved, block, size < capacity ? size : capacity);
  js_free_rt(runtime, block);
  return moved;
}
