// A flat run of bytes whose hash and snapshots cost what changed, not what it holds.
//
// It starts as zeros, never moves, and takes real memory only for pages that are written. Writers
// mark pages dirty; commit() rehashes just those. The hash is the sum of the pages' digests, so it
// depends on the content alone: not on the size, nor on when commits were made.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "common/base/check.h"
#include "common/base/result.h"
#include "common/model/snapshot.h"
#include "guest/memory/page_hasher.h"

namespace tercet::memory {

class PagedMemory {
 public:
  // Reserves address space for `capacity` bytes, rounded up to pages; size() starts at zero. In
  // deltas its pages are named from `first_page` on, so that several memories can share one.
  static Result<std::unique_ptr<PagedMemory>> reserve(size_t capacity, PageId first_page,
                                                      const PageHasher& hasher);
  PagedMemory(const PagedMemory&) = delete;
  PagedMemory& operator=(const PagedMemory&) = delete;
  ~PagedMemory();

  size_t capacity() const { return capacity_; }
  size_t size() const { return size_; }
  // Makes size() at least `size`, which must be within capacity(). It costs nothing.
  void grow_to(size_t size);

  bool contains(uint64_t offset, uint64_t length) const {
    return length <= size_ && offset <= size_ - length;
  }
  // The range must be contained. So that no write is missed, ask again after each commit().
  char* write(size_t offset, size_t length);
  void write(size_t offset, ByteView bytes);
  ByteView read(size_t offset, size_t length) const {
    TERCET_CHECK(contains(offset, length));
    return {data_ + offset, length};
  }

  // For the interpreter, which checks bounds and marks pages itself: one byte a page, 1 if dirty.
  char* unchecked_data() { return data_; }
  uint8_t* dirty_map() { return dirty_; }

  size_t dirty_pages() const;
  // Appends to `delta` the pages that differ from the last commit, and returns the new hash().
  Digest commit(Delta& delta);
  // The same for at most `most_pages` dirty pages. True if that leaves none.
  bool commit_some(Delta& delta, size_t most_pages);
  // As of the last commit() or apply().
  Digest hash() const { return hash_; }

  // Takes those of the delta's pages that are this memory's, as if committed, growing to hold them.
  // Returns how many they were, or an error if the delta is malformed.
  Result<size_t> apply(const Delta& delta);

  // Rereads the next `fraction` of the pages, round and round, skipping dirty ones.
  // False if one no longer matches its digest.
  bool scrub(double fraction);

  // Fault injection: flips one bit within size(), chosen by `entropy`, without marking its page.
  // The guest may overwrite it unread, so the next commit of that page flips the bit beside it too.
  void corrupt(uint64_t entropy);

 private:
  PagedMemory(char* mapping, size_t capacity, PageId first_page, const PageHasher& hasher);

  size_t page_count() const { return (size_ + kPageSize - 1) / kPageSize; }
  bool owns(PageId id) const { return id - first_page_ < capacity_ / kPageSize; }
  void populate(std::span<const PageId> pages);
  Digest digest_of(size_t page, const void* content) const;
  void record(size_t page, const Digest& digest);
  void flip(uint64_t bit) { data_[bit / 8] ^= static_cast<char>(1 << bit % 8); }
  bool scrub_pages(size_t first, size_t count) const;

  // One mapping holds all three, so that they too are paid for only where touched.
  char* data_;
  Digest* digests_;
  uint8_t* dirty_;

  size_t capacity_;
  size_t size_ = 0;
  PageId first_page_;
  PageHasher hasher_;
  Digest hash_;
  size_t scrub_cursor_ = 0;
  std::optional<uint64_t> injected_bit_;
};

}  // namespace tercet::memory
