#include "guest/memory/page_tree.h"

#include <algorithm>
#include <utility>

namespace tercet::memory {

PageTree::Leaf PageTree::leaf_of(const void* content) {
  Leaf leaf{};
  if (is_zero_page(content)) return leaf;
  stream_.add({static_cast<const char*>(content), kPageSize});
  std::ranges::copy(stream_.finish(), leaf.begin());
  return leaf;
}

Bytes PageTree::root(std::span<const Leaf> leaves) {
  for (const uint64_t group : std::exchange(changed_, {})) {
    auto own = leaves.subspan(group * kPagesPerGroup);
    own = own.first(std::min(own.size(), kPagesPerGroup));
    // How far a memory has ever reached differs between replicas.
    while (!own.empty() && own.back() == Leaf{}) own = own.first(own.size() - 1);
    groups_.erase(group);
    if (own.empty()) continue;
    stream_.add({own.front().data(), own.size_bytes()});
    groups_[group] = stream_.finish();
  }
  for (const auto& [group, hash] : groups_) {
    stream_.add({reinterpret_cast<const char*>(&group), sizeof group});
    stream_.add(hash);
  }
  return stream_.finish();
}

}  // namespace tercet::memory
