#include "guest/cold/tree_copy.h"

#include <cstring>

#include "common/base/check.h"

namespace tercet::cold {
namespace {

// The log shares the disk, and must not find much in the way of its own syncs.
constexpr size_t kPagesPerSync = 1024;

}  // namespace

TreeCopy::TreeCopy(const SharedVersion& base, std::span<const PageName> targets) : tree_(base) {
  for (const PageFile::Damage& damage : base->file->damage()) {
    for (TreePosition at = damage.at; at.level <= kRootLevel; at = at.parent()) damaged_.insert(at);
  }
  for (const PageName& target : targets) {
    TERCET_CHECK(!target.hash.is_zero());
    want_unless_here(target, tree_.find(target.at).value_or(PageRef{}));
  }
}

void TreeCopy::want_unless_here(const PageName& name, const PageRef& own) {
  if (own.hash != name.hash || damaged_.contains(name.at)) wanted_.push_back(name);
}

std::vector<PageName> TreeCopy::take_wanted(size_t most) {
  const size_t count = std::min(most, wanted_.size());
  std::vector<PageName> names(wanted_.rbegin(), wanted_.rbegin() + count);
  wanted_.resize(wanted_.size() - count);
  return names;
}

Result<> TreeCopy::add(const PageName& name, ByteView answer) {
  if (answer.empty()) return {};
  const size_t size = name.at.level == 0 ? kPageSize : sizeof TreeNode::hashes;
  if (answer.size() != size || PageHash::of(answer) != name.hash)
    return fail("a page does not have its hash");
  if (name.at.level > 0) return add_node(name.at, answer);
  TERCET_TRY(tree_.clear(name.at));
  TERCET_TRY(tree_.write(name.at.index, answer, name.hash));
  return ++unsynced_ % kPagesPerSync == 0 ? finish().map([](const auto&) {}) : Result<>();
}

// Nothing beneath `at` has been changed yet, so the tree's own hashes there are up to date.
Result<> TreeCopy::add_node(TreePosition at, ByteView hashes) {
  TreeNode node;
  std::memcpy(static_cast<void*>(&node.hashes), hashes.data(), sizeof node.hashes);
  if (!tree_.find(at.child(0))) TERCET_TRY(tree_.clear(at));
  for (uint32_t place = kFanOut; place-- > 0;) {
    const PageName child{at.child(place), node.hashes[place]};
    const Result<PageRef> own = tree_.find(child.at);
    TERCET_TRY(own);
    if (!child.hash.is_zero()) {
      want_unless_here(child, *own);
    } else if (!own->hash.is_zero()) {
      TERCET_TRY(tree_.clear(child.at));
    }
  }
  return {};
}

Result<SharedVersion> TreeCopy::finish() {
  TERCET_TRY(tree_.flush());
  TERCET_TRY(tree_.file().sync());
  return tree_.version();
}

TreeSource::TreeSource(const std::vector<SharedVersion>& versions) {
  std::set<PageRef> roots;
  for (const SharedVersion& version : versions) {
    if (roots.insert(version->root).second) trees_.emplace_back(version);
  }
}

std::optional<PageRef> TreeSource::find(const PageName& name) {
  if (!name.at.is_valid() || name.hash.is_zero()) return std::nullopt;
  for (ColdTree& tree : trees_) {
    if (const auto ref = tree.find(name.at); ref && ref->hash == name.hash) return *ref;
  }
  return std::nullopt;
}

std::vector<Bytes> TreeSource::answer(std::span<const PageName> names) {
  std::vector<Bytes> answers(names.size());
  if (trees_.empty()) return answers;
  PageFile& file = trees_.front().file();
  std::vector<std::optional<PageRef>> refs;
  for (const PageName& name : names) {
    if (refs.emplace_back(find(name))) file.prefetch(*refs.back());
  }
  PageBytes page;
  TreeNode node;
  for (size_t i = 0; i < names.size(); ++i) {
    if (!refs[i]) continue;
    if (names[i].at.level > 0) {
      if (file.read_node(names[i].at, *refs[i], node)) answers[i] = node.hashed_part();
    } else if (file.read_page(names[i].at.index, *refs[i], page)) {
      answers[i].assign(page.data(), page.size());
    }
  }
  return answers;
}

Result<SharedVersion> copy_tree(const SharedVersion& from, const SharedVersion& base,
                                uint64_t most_pages) {
  const PageName root{kRootPosition, from->root.hash};
  if (root.hash.is_zero()) return base->file->pin();
  TreeCopy copy(base, {&root, 1});
  TreeSource source({from});
  for (auto names = copy.take_wanted(kFanOut); !names.empty(); names = copy.take_wanted(kFanOut)) {
    if (names.size() > most_pages) return fail("it has too many pages");
    most_pages -= names.size();
    const std::vector<Bytes> answers = source.answer(names);
    for (size_t i = 0; i < names.size(); ++i) {
      if (answers[i].empty()) return fail("one of its pages is damaged");
      TERCET_TRY(copy.add(names[i], answers[i]));
    }
  }
  return copy.finish();
}

}  // namespace tercet::cold
