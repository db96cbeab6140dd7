// Keys in the order of their bytes, and their values: a B+ tree in the store's pages.
//
// A node is a page of sorted cells, each a key and a value. A leaf's value is the tenant's, or
// names the chain of pages that holds it. A branch's value is the number of a child, which has the
// keys from that cell's up to the next cell's. The key of a branch's first cell is not looked at.
// So that no deleted key stays in a branch, that one is left empty, and any other is kept a prefix
// of its child's first key.
//
// A node that overflows is split in two. One that shrinks to under half of its page is merged
// with a neighbour if both fit with room to spare, and one that is empty is freed.
// docs/formats.md has the bytes. Errors are left in the pages, for the caller to check.
#pragma once

#include <absl/container/inlined_vector.h>
#include <optional>

#include <span>
#include <vector>

#include "guest/files/store_pages.h"

namespace tercet::files {

class StoreTree {
 public:
  static constexpr size_t kMaxKey = 512;
  static constexpr size_t kMaxValue = 1 << 20;

  // `pages` must outlive it. `root` is one of their two.
  StoreTree(StorePages& pages, PageId& root, bool merges_nodes)
      : pages_(pages), root_(root), merges_nodes_(merges_nodes) {}

  std::optional<Bytes> get(ByteView key);
  // The first key that is not before `from`. The view is good until the next change.
  std::optional<ByteView> seek(ByteView from);
  // Gives `visit` the keys from `from` to the end of its leaf, for as long as it returns true. A
  // value that has pages of its own is left out.
  using Visit = std::function<bool(ByteView key, std::optional<ByteView> value)>;
  void visit_leaf(ByteView from, const Visit& visit);
  // The leaf that has this key's place, without reading it. Zero if the tree has no branch.
  PageId leaf_for(ByteView key);
  // With no value, it deletes the key. Both must be within the limits.
  void set(ByteView key, std::optional<ByteView> value);

 private:
  struct Cell {
    ByteView key;
    ByteView value;
  };
  struct NodeHeader {
    uint16_t height;  // A leaf's is 0.
    uint16_t count;   // Of its cells.
  };
  // A node on the way from the root to a key.
  struct Step {
    PageId page;
    ByteView bytes;
    NodeHeader header;
    size_t at;  // In a branch, the cell that was followed. In a leaf, where the key is or belongs.
  };
  // Empty if there is no tree, or after an error.
  using Descent = absl::InlinedVector<Step, 6>;

  Descent descend(ByteView key, uint16_t to_height = 0);
  Cell cell_of(const Step& node, size_t index);
  std::vector<Cell> cells_of(const Step& node);
  std::optional<ByteView> value_in(const Step& leaf, ByteView key);
  bool edit_in_place(const Descent& descent, bool removes, std::optional<Cell> added);
  void rewrite(Descent descent, std::vector<Cell> cells, bool has_shrunk);
  bool merge(const Descent& ancestors, const Step& node, const std::vector<Cell>& cells,
             size_t neighbour_at);
  void erase_from_branches(ByteView deleted);
  void write_node(PageId page, uint16_t height, std::span<const Cell> cells);

  StorePages& pages_;
  PageId& root_;
  const bool merges_nodes_;
};

}  // namespace tercet::files
