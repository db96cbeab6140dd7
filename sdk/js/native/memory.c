// The engine's memory, and how much of --memory-mib it has yet to take.
#include <malloc.h>
#include <stdio.h>

#include "runtime.h"

extern char __heap_base;  // The linker puts it after the stack and the module's data.

static size_t taken_by_engine, largest_event;

static size_t size_of_block(const void* block) { return malloc_usable_size((void*)block); }

// Running out of memory is a trap, so that Tercet takes the request back. An exception would leave
// it half done.
static void* take_or_trap(void* block) {
  taken_by_engine += size_of_block(block);
  if (block) return block;
  fputs("JavaScript has run out of memory. Deploy it with a larger --memory-mib.\n", stderr);
  __builtin_trap();
}

#define UNUSED __attribute__((unused))
static void* allocate(UNUSED void* user, size_t size) { return take_or_trap(malloc(size)); }
static void* allocate_zeros(UNUSED void* user, size_t count, size_t size) {
  return take_or_trap(calloc(count, size));
}
static void* reallocate(UNUSED void* user, void* block, size_t size) {
  taken_by_engine -= size_of_block(block);
  return take_or_trap(realloc(block, size));
}
static void deallocate(UNUSED void* user, void* block) {
  taken_by_engine -= size_of_block(block);
  free(block);
}

const JSMallocFunctions kAllocator = {.js_calloc = allocate_zeros,
                                      .js_malloc = allocate,
                                      .js_free = deallocate,
                                      .js_realloc = reallocate,
                                      .js_malloc_usable_size = size_of_block};

void note_event_size(JSRuntime* runtime, size_t size) {
  if (size <= largest_event) return;
  largest_event = size;
  advance_whole_collection(runtime);
}

uint64_t memory_limit(void) { return (uint64_t)tercet_memory_mib() << 20; }

uint64_t free_memory(void) {
  // tercet_next() keeps a buffer of up to twice the largest event.
  const uint64_t taken = (uintptr_t)&__heap_base + (uint64_t)taken_by_engine + 2 * largest_event;
  const uint64_t limit = memory_limit();
  return limit > taken ? limit - taken : 0;
}
