#include "protocol/archive/quorum.h"

#include <algorithm>

namespace tercet::archive {

bool SetView::knows(const SetView& other) const {
  return std::ranges::count(starts, other.starts.front()) > 0;
}

std::vector<size_t> find_majority(std::span<const SetView* const> views) {
  const auto counts = [&](size_t place) { return views[place] && views[place]->counts(); };
  for (size_t first = 0; first < views.size(); ++first) {
    if (!counts(first)) continue;
    std::vector<size_t> group{first};
    uint32_t size = views[first]->size;
    for (size_t next = first + 1; next < views.size(); ++next) {
      const auto agrees = [&](size_t member) {
        return views[member]->knows(*views[next]) && views[next]->knows(*views[member]);
      };
      if (!counts(next) || !std::ranges::all_of(group, agrees)) continue;
      group.push_back(next);
      size = std::max(size, views[next]->size);
    }
    if (group.size() >= archive_quorum(size)) return group;
  }
  return {};
}

void Promise::merge(const Promise& other) {
  if (is_before(other)) {
    *this = other;
  } else if (!other.is_before(*this) && other.claimant != claimant) {
    claimant = 0;
  }
}

}  // namespace tercet::archive
