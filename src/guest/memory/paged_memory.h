// A flat run of bytes whose hash and snapshots cost what changed, not what it holds.
//
// It starts as zeros, and takes real memory only for pages that are written. Writers
// announce the first write to each page, and only those pages are hashed again. The hash is the sum
// of the pages' digests, so it depends on the content alone: not on the size, nor on when it was
// taken. So does the strong hash, which is cryptographic: see PageTree.
//
// Taking it need not hold up the writer. freeze() fixes the moment, and each changed page is then
// read by thaw(). One that is written before that is first set aside, and not hashed on the spot:
// 2,000 such writes would cost one request 5 ms, and put its guest behind its clock.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/check.h"
#include "common/base/result.h"
#include "common/model/page_sum.h"
#include "common/model/snapshot.h"
#include "guest/cold/cold_pages.h"
#include "guest/memory/page_hasher.h"
#include "guest/memory/page_tree.h"

namespace tercet::memory {

class PagedMemory {
 public:
  // Set in a page's state if it may be written without a call of write().
  static constexpr uint8_t kWritten = 1;

  // A watcher knows cold pages by their numbers from this on. No delta has them.
  static constexpr PageId kFirstColdPage = 1 << 30;
  static bool is_cold(PageId id) { return id - kFirstColdPage < cold::kMaxPages; }

  // Is shown each page just before the first write to it.
  class Watcher {
   public:
    virtual void before_first_write(PageId page, ByteView content) = 0;

   protected:
    ~Watcher() = default;
  };

  // Reserves address space for `capacity` bytes, rounded up to pages; size() starts at zero. In
  // deltas its pages are named from `first_page` on, so that several memories can share one.
  // `span` is the most that its capacity may become, if that is more.
  static Result<std::unique_ptr<PagedMemory>> reserve(size_t capacity, PageId first_page,
                                                      const PageHasher& hasher, size_t span = 0);
  PagedMemory(const PagedMemory&) = delete;
  PagedMemory& operator=(const PagedMemory&) = delete;
  ~PagedMemory();

  size_t capacity() const { return capacity_; }
  size_t size() const { return size_; }
  // All from here on is zeros. It differs between replicas.
  size_t extent() const { return extent_; }
  // Makes size() at least `size`, which must be within capacity(). It costs nothing.
  void grow_to(size_t size);

  // It may move the memory, so whoever has its addresses must not use them again.
  Result<> set_capacity(size_t capacity);
  // Likewise. It reserves a power of two, so that an index can be masked in place of a comparison.
  // One more page follows, which is always zeros.
  Result<> reserve_for_masking();
  size_t index_mask() const { return std::bit_floor(reserved_) - 1; }
  // Makes size() zero, and leaves the content as it is.
  void forget_size() { size_ = 0; }
  bool owns(PageId id) const { return is_cold(id) ? owns_cold_pages_ : is_in_span(id); }

  bool contains(uint64_t offset, uint64_t length) const {
    return length <= size_ && offset <= size_ - length;
  }
  // The range must be contained. So that no write is missed, ask again after each freeze().
  char* write(size_t offset, size_t length) {
    TERCET_CHECK(contains(offset, length));
    if (offset % kPageSize + length > kPageSize || !(states_[offset / kPageSize] & kWritten))
      open_pages(offset, length);
    return data_ + offset;
  }
  void write(size_t offset, ByteView bytes) {
    char* place = write(offset, bytes.size());
    if (!bytes.empty()) std::memmove(place, bytes.data(), bytes.size());
  }
  ByteView read(size_t offset, size_t length) const {
    TERCET_CHECK(contains(offset, length));
    return {data_ + offset, length};
  }

  // It changes whenever pages may have lost kWritten.
  uint64_t closings() const { return closings_; }
  // For the interpreter, which checks bounds itself. The states are one byte a page.
  char* unchecked_data() { return data_; }
  const uint8_t* page_states() const { return states_; }

  // One memory of a replica owns its cold pages, so that they are undone with it. Without a `base`
  // they begin as zeros, and all stay in memory.
  void own_cold_pages(cold::SharedVersion base);
  // If not, all are zeros. It differs between replicas.
  bool has_cold_pages() const { return cold_ != nullptr; }
  cold::ColdPages& cold();
  // As ColdPages::write(), but the watcher is told.
  char* write_cold(uint32_t page);

  // From now on, in place of any other. Null for none.
  void set_watcher(Watcher* watcher);
  // The watcher has seen this page, before a restore.
  Result<> note_watched(PageId id);
  // Writes a whole page, whatever size() is. Empty `content` stands for zeros.
  Result<> put_page(PageId id, ByteView content);
  // Makes zeros of these whole pages, and frees them. Only with no watcher.
  void discard(size_t offset, size_t end = SIZE_MAX);

  // Only while no page is frozen. With `copying`, the pages that differ from their last copies are
  // copied too. Returns how many pages those are, at most.
  size_t freeze(bool copying);
  // Reads up to `budget` frozen pages, and takes that many off it. True if that leaves none.
  bool thaw(size_t& budget);
  // Moves out the copies that have been made so far.
  void take_copies(std::vector<Delta>& into);
  // All three at once: appends the copies to `delta`.
  void commit(Delta& delta);
  // As of the last apply(), or of the last freeze() once all is thawed.
  Bytes strong_hash() { return tree_.root({leaves_, page_count()}); }
  PageSum sum() const { return sum_; }

  // Takes those of the delta's pages that are this memory's, as if committed, growing to hold them.
  // Returns how many they were, or an error if the delta is malformed.
  Result<size_t> apply(const Delta& delta);

  // Appends this page, which it owns, as it is now. One whose last copy `is_lost` is also copied
  // again at the next freeze that copies.
  void read_page(PageId id, bool is_lost, Delta& present);

  // Rereads the next `fraction` of the pages, round and round, skipping written and frozen ones.
  // False if one no longer matches its digest.
  bool scrub(double fraction);

  // Fault injection: flips one bit within size(), chosen by `entropy`, without marking its page.
  // The guest may overwrite it unread, so a freeze that finds the page written flips the bit beside
  // it.
  void corrupt(uint64_t entropy);

 private:
  static constexpr uint8_t kFrozen = 2;    // Its digest is yet to be taken.
  static constexpr uint8_t kDiffers = 4;   // From its last copy.
  static constexpr uint8_t kChanged = 8;   // Perhaps, since it was last frozen.
  static constexpr uint8_t kWatched = 16;  // The watcher has seen it.

  struct Cold {
    cold::ColdPages pages;
    absl::flat_hash_set<uint32_t> watched;
  };

  PagedMemory(char* mapping, size_t capacity, size_t span, PageId first_page,
              const PageHasher& hasher);

  bool is_in_span(PageId id) const { return id - first_page_ < span_ / kPageSize; }
  size_t page_count() const { return (extent_ + kPageSize - 1) / kPageSize; }
  void place_at(char* mapping, size_t reserved);
  Result<> enlarge(size_t reserved);
  // Makes room for a page that it owns, and gives its place.
  Result<size_t> reach(PageId id);
  void open_pages(size_t offset, size_t length);
  [[gnu::noinline]] void open_page(size_t page);
  void thaw_page(size_t page);
  void set_aside(size_t page);
  void thaw_what_was_set_aside();
  // Records `content` as what the page held when it was frozen, and copies it if that is due.
  void take_in(size_t page, const char* content);
  void copy_page(size_t page, const char* content, std::vector<Delta>& into) const;
  void populate(std::span<const PageId> pages);
  Digest digest_of(size_t page, const void* content) const;
  // False if the page is as it was last recorded.
  bool record(size_t page, const char* content);
  bool was_zeros(size_t page) const { return leaves_[page] == PageTree::Leaf{}; }
  void flip(uint64_t bit) { data_[bit / 8] ^= static_cast<char>(1 << bit % 8); }
  bool scrub_pages(size_t first, size_t count) const;

  // One mapping holds all five, so that they too are paid for only where touched.
  char* data_;
  Digest* digests_;
  PageSum* terms_;
  PageTree::Leaf* leaves_;
  uint8_t* states_;

  size_t capacity_;
  size_t size_ = 0;
  uint64_t closings_ = 0;
  size_t extent_ = 0;  // The largest size that it has had.
  size_t reserved_;    // The largest capacity.
  size_t span_;
  Watcher* watcher_ = nullptr;
  std::unique_ptr<Cold> cold_;  // Null until one is used.
  PageId first_page_;
  PageHasher hasher_;
  PageSum sum_ = 0;
  PageTree tree_;
  size_t frozen_ = 0;       // How many pages are,
  size_t thaw_cursor_ = 0;  // none of them before this one.
  bool copying_ = false;
  std::vector<Delta> aside_;  // Frozen pages that have been written since, as they were.
  std::vector<Delta> copies_;
  size_t scrub_cursor_ = 0;
  std::optional<uint64_t> injected_bit_;

  bool owns_cold_pages_ = false;
  cold::SharedVersion cold_base_;  // Until then.
};

}  // namespace tercet::memory
