// ../mends.mjs puts this into QuickJS's source, ahead of js_trigger_gc().
//
// The problem: QuickJS next walks all its objects once its memory has grown by half since the last
// such collection. After a peak of 110 MiB that is at 165, beyond a --memory-mib of 128. So it
// would never collect again, and a program that keeps nothing would die of its garbage.
//
// Here the next collection is due before a quarter of the free memory has gone, and comes nearer as
// the memory in use falls.

uint64_t memory_limit(void);
uint64_t free_memory(void);

static size_t size_when_planned;

// It never puts the next collection off.
void advance_whole_collection(JSRuntime* runtime) {
  const uint64_t size = runtime->malloc_state.malloc_size, limit = memory_limit();
  // The two lower bounds keep a small heap, and one that is nearly full, from being walked all the
  // time.
  const uint64_t usual = max_int64(size / 2, limit / 16);
  const uint64_t safe = max_int64(free_memory() / 4, max_int64(limit / 256, 256 << 10));
  runtime->malloc_gc_threshold =
      min_int64(runtime->malloc_gc_threshold, size + min_int64(usual, safe));
  size_when_planned = size;
}

// With 32 bits, QuickJS's own sum could also overflow.
static void plan_whole_collection(JSRuntime* runtime) {
  const uint64_t size = runtime->malloc_state.malloc_size;
  runtime->malloc_gc_threshold = min_int64(size + size / 2, SIZE_MAX);
  advance_whole_collection(runtime);
}

static void follow_falling_size(JSRuntime* runtime) {
  enum { kNoticedFall = 1 << 20 };
  if (runtime->malloc_state.malloc_size + kNoticedFall < size_when_planned)
    advance_whole_collection(runtime);
}
