#include "guest/cold/cold_tree.h"

#include <utility>

#include "common/base/check.h"

namespace tercet::cold {

ColdTree::ColdTree(SharedVersion base, size_t most_nodes)
    : version_(std::move(base)),
      claim_(file().make_claim()),
      most_nodes_(most_nodes),
      mended_nodes_(claim_->mended_nodes),
      root_(version_->root) {
  TERCET_CHECK(most_nodes > 0);
}

Result<TreeNode*> ColdTree::node_at(TreePosition at) {
  if (const auto found = nodes_.find(at); found != nodes_.end()) return &found->second;
  if (at.level == 1 && lowest_.size() >= most_nodes_) {
    const TreePosition oldest{1, lowest_.front()};
    if (changed_.contains(oldest)) TERCET_TRY(write_out(oldest));
    nodes_.erase(oldest);
    lowest_.pop_front();
  }
  const Result<PageRef> ref = find(at);
  TERCET_TRY(ref);
  TreeNode node;
  TERCET_TRY(file().read_node(at, *ref, node));
  if (at.level == 1) lowest_.push_back(at.index);
  return &nodes_.emplace(at, node).first->second;
}

Result<PageRef> ColdTree::find(TreePosition at) {
  TERCET_CHECK(at.is_valid());
  if (at == kRootPosition) return root_;
  return node_at(at.parent()).map([&](const TreeNode* node) { return node->child(at.place()); });
}

Result<uint32_t> ColdTree::next_page(uint32_t page) {
  for (uint8_t level = kRootLevel; page < kMaxPages;) {
    const uint32_t shift = kFanOutBits * level;
    const Result<PageRef> ref = find({level, page >> shift});
    TERCET_TRY(ref);
    if (ref->hash.is_zero()) {
      page = ((page >> shift) + 1) << shift;
      level = kRootLevel;
    } else if (level-- == 0) {
      break;
    }
  }
  return page;
}

Result<std::vector<uint32_t>> ColdTree::regions() {
  std::vector<uint32_t> all;
  for (Result<uint32_t> page = next_page(0);; page = next_page((all.back() + 1) * kRegionPages)) {
    TERCET_TRY(page);
    if (*page == kMaxPages) return all;
    all.push_back(*page / kRegionPages);
  }
}

Result<> ColdTree::link(TreePosition at, const PageRef& ref) {
  if (at == kRootPosition) {
    root_ = ref;
    return {};
  }
  return node_at(at.parent()).map([&](TreeNode* node) {
    node->hashes[at.place()] = ref.hash;
    node->slots[at.place()] = ref.slot;
    changed_.insert(at.parent());
  });
}

Result<> ColdTree::read(uint32_t page, PageBytes& into) {
  return find({0, page}).and_then(
      [&](const PageRef& ref) { return file().read_page(page, ref, into); });
}

Result<> ColdTree::write(uint32_t page, ByteView content, const PageHash& hash) {
  const Result<PageRef> old = find({0, page});
  TERCET_TRY(old);
  if (old->hash == hash) return {};
  const Result<uint32_t> slot = hash.is_zero() ? 0 : file().write_page(*claim_, content);
  TERCET_TRY(slot);
  return link({0, page}, {hash, *slot});
}

Result<> ColdTree::clear(TreePosition at) {
  TERCET_TRY(link(at, {}));
  if (at.level == 0) return {};
  const auto is_beneath = [&](TreePosition other) {
    return other.level <= at.level &&
           other.index >> kFanOutBits * (at.level - other.level) == at.index;
  };
  std::erase_if(nodes_, [&](const auto& item) { return is_beneath(item.first); });
  std::erase_if(changed_, is_beneath);
  std::erase_if(lowest_, [&](uint32_t index) { return is_beneath({1, index}); });
  return {};
}

Result<> ColdTree::write_out(TreePosition at) {
  const TreeNode& node = nodes_.at(at);
  const PageHash hash = PageHash::of(node.hashed_part());
  const Result<uint32_t> slot = hash.is_zero() ? 0 : file().write_node(*claim_, node);
  TERCET_TRY(slot);
  changed_.erase(at);
  return link(at, {hash, *slot});
}

Result<bool> ColdTree::flush(size_t& budget) {
  if (const uint64_t mended = file().mended_nodes();
      std::exchange(mended_nodes_, mended) != mended) {
    for (const auto& [at, node] : nodes_) changed_.insert(at);
  }
  // The lowest come first.
  for (; !changed_.empty() && budget > 0; --budget) TERCET_TRY(write_out(*changed_.begin()));
  if (!changed_.empty()) return false;
  version_ = file().publish(*claim_, root_, mended_nodes_);
  return true;
}

Result<> ColdTree::flush() {
  size_t all = SIZE_MAX;
  return flush(all).map([](bool) {});
}

}  // namespace tercet::cold
