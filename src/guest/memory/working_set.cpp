#include "guest/memory/working_set.h"

#include <absl/container/flat_hash_set.h>

namespace tercet::memory {

void WorkingSet::Builder::add(const void* start, size_t size) {
  if (size == 0) return;
  const size_t before = reinterpret_cast<uintptr_t>(start) % kLineSize;
  const char* first = static_cast<const char*>(start) - before;
  for (size_t at = 0; at < before + size; at += kLineSize) lines_.push_back(first + at);
}

WorkingSet WorkingSet::Builder::build() && {
  WorkingSet set;
  absl::flat_hash_set<const void*> seen;
  for (const char* line : lines_) {
    if (set.lines_.size() == kMaxLines) break;
    if (seen.insert(line).second) set.lines_.push_back(line);
  }
  set.lines_.shrink_to_fit();
  return set;
}

}  // namespace tercet::memory
