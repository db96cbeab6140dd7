// One guest's cold pages on one disk: a row of slots, each with a page or a node of tree_node.h.
//
// A slot is never changed. A page that changes goes to a free slot, and so do the nodes above it.
// So the file holds many versions of the tree, which share what they have in common: the stored
// snapshot's, later ones that await their agreement, and any that another host is still copying. To
// take a snapshot is to note a root.
//
// Nothing on the disk says which slots are free. collect() finds those that no version reaches. It
// reads only the nodes, and is due when an eighth of the tree has been written anew. That is one
// read for every sixteen writes, whatever the size.
//
// Invariants:
//
//   1. No slot is written while a TreeVersion or a Claim reaches it, except by put_back().
//   2. Nothing is read without being checked against its hash.
//
// Any thread may call. Those calls that take no I/O say so.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/base/result.h"
#include "common/runtime/disk.h"
#include "guest/cold/tree_node.h"

namespace tercet::cold {

class PageFile;

// While this lives, the file keeps all that the root reaches.
struct TreeVersion {
  std::shared_ptr<PageFile> file;
  PageRef root;
};
using SharedVersion = std::shared_ptr<const TreeVersion>;

// Null stands for no pages.
inline PageRef root_of(const SharedVersion& version) { return version ? version->root : PageRef{}; }

// In pages. No guest can observe them.
struct CacheLimits {
  size_t pages = 36 << 10;
  size_t nodes = 10 << 10;
  size_t least_garbage = 16 << 10;  // That is worth a collection.
};

class PageFile : public std::enable_shared_from_this<PageFile> {
 public:
  // It is first called when a page is read or written, so a guest with no cold pages has no file.
  using Open = std::function<Result<std::unique_ptr<File>>()>;

  // What a ColdTree holds beyond its last version.
  struct Claim {
    std::vector<uint32_t> slots;
    uint64_t mended_nodes = 0;  // As of the nodes that it has in memory.
  };

  // In bytes.
  struct Usage {
    uint64_t used = 0;     // By slots that no collection has found free.
    uint64_t written = 0;  // Since the file was opened.
    bool is_collecting = false;
  };

  struct Damage {
    TreePosition at;
    PageRef ref;
  };

  // No slot before `first_slot` is ever written.
  explicit PageFile(Open open, CacheLimits limits = {}, uint32_t first_slot = 0)
      : open_(std::move(open)), limits_(limits), first_slot_(first_slot) {}

  // These five take no I/O.
  const CacheLimits& limits() const { return limits_; }
  // Requires: another version has this root, or nothing has been written or collected yet.
  SharedVersion pin(const PageRef& root = {});
  // Before any I/O: size() was this when a version was stored. A file that has been cut short must
  // not give out again the slots that it has lost.
  void expect_size(uint64_t size) { is_used_.resize(std::max(is_used_.size(), size / kPageSize)); }
  // Newest first.
  std::vector<SharedVersion> versions();
  // Once a write or a sync has failed, all later ones do.
  Result<> health();

  // A failure of these two is listed in damage().
  Result<> read_page(uint32_t page, const PageRef& ref, PageBytes& into);
  Result<> read_node(TreePosition at, const PageRef& ref, TreeNode& into);
  void prefetch(const PageRef& ref);

  // For ColdTree.
  std::shared_ptr<Claim> make_claim();
  // Requires: a version or another claim has that slot.
  void add_to(Claim& claim, uint32_t slot);
  Result<uint32_t> write_page(Claim& claim, ByteView content);
  Result<uint32_t> write_node(Claim& claim, const TreeNode& node);
  SharedVersion publish(Claim& claim, const PageRef& root, uint64_t mended_nodes);
  // A node that is put back has other slots for its children. The old ones are kept until every
  // tree that may have the old node in memory has written that out, or has gone.
  uint64_t mended_nodes();

  // Makes all versions durable.
  Result<> sync();
  // All later reads and writes fail.
  void close();

  // These three take no I/O. If the last is true, collect() must follow.
  Usage usage();
  void make_collection_due();
  bool begin_collection_if_due();
  // It frees nothing if it cannot read a node.
  void collect();

  // An opening of its own, for File::reread(). If something has deleted or replaced the file, that
  // is first written again from the opening that is in use.
  Result<std::unique_ptr<File>> open_for_scrubbing();
  // Reads the disk itself. If the page cache alone has a sound copy, that is written again.
  // False if any suspect is left damaged.
  bool scrub(File& own, std::vector<Damage> suspects);
  // These three take no I/O.
  std::vector<Damage> damage();
  uint64_t damage_found();
  uint64_t size();
  // `sound` has the same hash, and is durable with all that it reaches.
  Result<> put_back(const Damage& damage, const PageRef& sound);

 private:
  Result<std::shared_ptr<File>> opened();
  Result<> read_slot(TreePosition at, const PageRef& ref, PageBytes& into);
  void note_damage(TreePosition at, const PageRef& ref);
  Result<> rewrite(const Damage& damage, const PageBytes& content);
  void push_in_slices(File& file);
  Result<> note_outcome(const Result<>& written);
  Result<> mark(TreePosition at, const PageRef& ref, std::vector<bool>& reached);

  const Open open_;
  const CacheLimits limits_;
  const uint32_t first_slot_;

  // They are taken in this order. The last is never held during I/O.
  std::mutex sync_mutex_;
  std::mutex write_mutex_;
  std::mutex mutex_;

  std::shared_ptr<File> file_;
  bool is_closed_ = false;
  Result<> health_;
  bool has_unsynced_writes_ = false;
  std::vector<uint32_t> unpushed_;  // Slots.

  std::vector<std::weak_ptr<const TreeVersion>> versions_;
  std::vector<std::weak_ptr<Claim>> claims_;
  std::vector<bool> is_used_;  // By slot.
  uint32_t next_slot_ = 0;     // All before it are used.
  size_t free_slots_ = 0;
  uint64_t slots_written_ = 0;

  bool is_collecting_ = false;
  std::vector<uint32_t> taken_while_collecting_;
  uint64_t mended_before_collection_ = 0;
  size_t writes_until_collection_ = 0;

  std::map<uint32_t, Damage> damage_;  // By slot.
  uint64_t damage_found_ = 0;
  uint64_t mended_nodes_ = 0;
};

}  // namespace tercet::cold
