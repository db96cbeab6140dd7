#include "platform/etcd/range_cursor.h"

#include <algorithm>

namespace tercet::etcd {
namespace {

// A narrow range costs more requests, which a short listing would not make up for.
constexpr size_t kPagesOfWholeRange = 16;

}  // namespace

bool RangeCursor::advance(const RangePage& page) {
  if (page.more && !page.items.empty()) {
    const std::string &first = page.items.front().key, &last = page.items.back().key;
    first_key_ = last + '\0';
    next_cut_ = 1;
    const size_t common = std::ranges::mismatch(first, last).in1 - first.begin();
    if (++full_pages_ >= kPagesOfWholeRange && common > prefix_.size())
      scope_ = last.substr(0, common);
    return true;
  }
  if (page.more) return true;
  first_key_ = end_of_prefix(scope_);
  if (first_key_ == end_of_prefix(prefix_)) return false;
  do {
    scope_.resize(scope_.size() - std::min(next_cut_, scope_.size() - prefix_.size()));
    next_cut_ *= 2;
  } while (end_of_prefix(scope_) == first_key_);
  return true;
}

}  // namespace tercet::etcd
