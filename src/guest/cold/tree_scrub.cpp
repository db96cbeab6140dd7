#include "guest/cold/tree_scrub.h"
#include "guest/cold/cold_tree.h"

#include <tuple>

namespace tercet::cold {
namespace {

struct ScrubWalk {
  PageFile& file;
  const uint32_t first_page;
  const uint32_t end_page;
  size_t left;
  ScrubbedPages scrubbed;
  std::vector<PageFile::Damage> suspects;

  // False once it has stopped.
  bool visit(TreePosition at, const PageRef& ref) {
    const uint32_t shift = kFanOutBits * at.level;
    if (ref.hash.is_zero() || at.index < first_page >> shift) return true;
    if (left == 0 || at.index << shift >= end_page) {
      scrubbed.next_page = at.index << shift;
      return false;
    }
    // An earlier step has checked the others.
    if (at.index << shift >= first_page) suspects.push_back({at, ref});
    TreeNode node;
    if (at.level == 0 || !file.read_node(at, ref, node)) {
      --left;
      return true;
    }
    for (uint32_t place = 0; place < kFanOut; ++place) {
      if (!visit(at.child(place), node.child(place))) return false;
    }
    return true;
  }
};

}  // namespace

ScrubbedPages scrub_pages(const TreeVersion& version, uint32_t first_page, size_t most,
                          uint32_t end_page) {
  PageFile& file = *version.file;
  const uint64_t found_before = file.damage_found();
  // A lack of descriptors passes, and health() keeps any other failure.
  const auto own = file.open_for_scrubbing();
  if (!own) return {};
  ScrubWalk walk{file, first_page, end_page, most};
  walk.visit(kRootPosition, version.root);
  walk.scrubbed.bytes = walk.suspects.size() * kPageSize;
  walk.scrubbed.are_sound = file.scrub(**own, std::move(walk.suspects));
  if (file.damage_found() != found_before) walk.scrubbed.are_sound &= file.sync().has_value();
  return walk.scrubbed;
}

Result<> read_all_pages(const SharedVersion& version) {
  ColdTree tree(version);
  PageBytes content;
  for (Result<uint32_t> first = tree.next_page(0);;) {
    TERCET_TRY(first);
    if (*first == kMaxPages) return {};
    const uint32_t end = (*first / kFanOut + 1) * kFanOut;
    for (uint32_t page = *first; page < end; ++page)
      tree.file().prefetch(tree.find({0, page}).value_or(PageRef{}));
    for (uint32_t page = *first; page < end; ++page) TERCET_TRY(tree.read(page, content));
    first = tree.next_page(end);
  }
}

void mend_from(const SharedVersion& sound) {
  ColdTree tree(sound);
  for (const PageFile::Damage& damage : sound->file->damage()) {
    if (const auto ref = tree.find(damage.at); ref && ref->hash == damage.ref.hash)
      std::ignore = sound->file->put_back(damage, *ref);
  }
  std::ignore = sound->file->sync();
}

}  // namespace tercet::cold
