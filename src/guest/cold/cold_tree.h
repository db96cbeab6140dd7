// Reads one version of a guest's cold pages, and makes later ones of it. It keeps the upper nodes
// in memory, which are 1 in 16,000 of the pages, and some of the lowest.
//
// Calls block, and one thread at a time may use it. A call that fails has changed no page.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "guest/cold/page_file.h"

namespace tercet::cold {

class ColdTree {
 public:
  // The default is enough to go through the pages in order.
  explicit ColdTree(SharedVersion base, size_t most_nodes = 64);

  PageFile& file() const { return *version_->file; }
  // As of the last flush() that was complete.
  const SharedVersion& version() const { return version_; }

  // A node's is out of date from a change beneath it until the next flush().
  Result<PageRef> find(TreePosition at);
  // The first from `page` on that is not zeros, or else kMaxPages. Requires: all is flushed.
  Result<uint32_t> next_page(uint32_t page);
  // The indexes of those that are not zeros. Requires: all is flushed.
  Result<std::vector<uint32_t>> regions();

  Result<> read(uint32_t page, PageBytes& into);
  // `hash` is that of `content`.
  Result<> write(uint32_t page, ByteView content, const PageHash& hash);
  // Makes zeros of all beneath, without reading it.
  Result<> clear(TreePosition at);

  // Writes up to `budget` nodes, and takes that many off it. True if that makes a new version().
  Result<bool> flush(size_t& budget);
  Result<> flush();

 private:
  // Good until the next call.
  Result<TreeNode*> node_at(TreePosition at);
  Result<> link(TreePosition at, const PageRef& ref);
  Result<> write_out(TreePosition at);

  SharedVersion version_;
  std::shared_ptr<PageFile::Claim> claim_;
  size_t most_nodes_;
  uint64_t mended_nodes_;
  PageRef root_;
  std::map<TreePosition, TreeNode> nodes_;  // With each, all above it.
  std::deque<uint32_t> lowest_;             // Those of level 1, oldest first.
  std::set<TreePosition> changed_;
};

}  // namespace tercet::cold
