// A running replica's cold pages: a cache in front of a ColdTree.
//
// What it holds differs between replicas, and no guest can tell: see files::ColdBlocks for what a
// page costs. A checkpoint is taken as PagedMemory's is, by freeze() and then thaw().
//
// A guest cannot be stopped in the middle of a call. So a page that cannot be read is given as
// zeros, and sets fault(). All that the replica has done since that was last seen empty is void.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "guest/cold/cold_tree.h"

namespace tercet::cold {

class ColdPages {
 public:
  // So many of the first are read at once, and stay in memory. To read them later never fails.
  static constexpr uint32_t kPinnedPages = 4096;

  // What some pages held. Those on the disk stay there, and take about 50 bytes of memory each.
  struct Remembered {
    absl::btree_map<uint32_t, std::shared_ptr<PageBytes>> cached;
    absl::btree_map<uint32_t, PageRef> stored;
    std::shared_ptr<PageFile::Claim> claim;
  };

  explicit ColdPages(const SharedVersion& base);

  const std::optional<Error>& fault() const { return fault_; }

  // Each is good until the next trim() or freeze(), or the next write() of that page.
  ByteView read(uint32_t page);
  char* write(uint32_t page);
  // For a page that is not worth caching.
  PageBytes read_once(uint32_t page);
  void replace(uint32_t page, const PageBytes& content);
  // Has the disk begin to read it.
  void prefetch(uint32_t page);

  // Unless it is remembered already.
  void remember(uint32_t page, Remembered& into);
  // Trims as it goes.
  void put_back(const Remembered& remembered, const std::function<void(uint32_t, ByteView)>& put);

  // Goes towards the cache's limit, by a few pages for each that has come in since the last call.
  void trim();

  // Only after the last one has been thawed.
  void freeze();
  // Writes up to `budget` pages, and takes that many off it. True if version() is then the frozen
  // one, or there is a fault.
  bool thaw(size_t& budget);
  // Both at once.
  const SharedVersion& commit();
  // Commits, and gives the numbers of all that are not zeros, in order.
  std::vector<uint32_t> list_pages();
  const SharedVersion& version() const { return tree_.version(); }

  // As PagedMemory's.
  bool scrub(double fraction);
  size_t size_in_memory() const { return frames_.size() * kPageSize; }

 private:
  struct Frame {
    uint32_t page = 0;
    bool is_changed = false;  // Since it was read or frozen.
    bool is_referenced = false;
    std::optional<uint64_t> checksum;  // While the tree has the same.
    std::shared_ptr<PageBytes> bytes;  // `frozen_` may share them.
  };

  Frame& frame_of(uint32_t page);
  void write_back(uint32_t page, const PageBytes& bytes);
  void evict_one();
  template <class T>
  bool succeeds(const Result<T>& result);

  ColdTree tree_;
  std::vector<Frame> frames_;
  absl::flat_hash_map<uint32_t, uint32_t> places_;  // In `frames_`, by page.
  size_t pinned_frames_ = 0;
  size_t new_frames_ = 0;  // Since the last trim().
  size_t clock_hand_ = 0;
  size_t scrub_cursor_ = 0;

  bool is_frozen_ = false;
  std::vector<std::pair<uint32_t, std::shared_ptr<PageBytes>>> frozen_;  // The lowest last.
  std::optional<Error> fault_;
};

}  // namespace tercet::cold
