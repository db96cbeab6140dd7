#include "guest/memory/working_set.h"

#include <absl/container/flat_hash_set.h>

#include "common/model/snapshot.h"

namespace tercet::memory {

void WorkingSet::Builder::add(const void* start, size_t size) {
  if (size == 0) return;
  const size_t before = reinterpret_cast<uintptr_t>(start) % kLineSize;
  const char* first = static_cast<const char*>(start) - before;
  for (size_t at = 0; at < before + size; at += kLineSize) lines_.push_back(first + at);
}

WorkingSet WorkingSet::Builder::build() && {
  absl::flat_hash_set<const void*> seen;
  absl::flat_hash_set<uintptr_t> pages;
  std::vector<const char*> leaders, others;
  for (const char* line : lines_) {
    if (seen.size() == kMaxLines) break;
    if (!seen.insert(line).second) continue;
    const bool leads = pages.insert(reinterpret_cast<uintptr_t>(line) / kPageSize).second;
    (leads ? leaders : others).push_back(line);
  }
  // One line of each page comes first, so that the slow walks of the page tables overlap too.
  WorkingSet set;
  set.lines_.reserve(seen.size());
  for (const auto& part : {leaders, others})
    set.lines_.insert(set.lines_.end(), part.begin(), part.end());
  return set;
}

}  // namespace tercet::memory
