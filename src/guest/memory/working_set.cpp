#include "guest/memory/working_set.h"

#include <absl/container/flat_hash_set.h>

// The linker defines these for a section whose name is an identifier.
extern "C" const char request_path_start[] asm("__start_tercet_request_path");
extern "C" const char request_path_end[] asm("__stop_tercet_request_path");

namespace tercet::memory {
namespace {

// With the strongest hint, also for code: with a weaker one most of the gain was lost.
void prefetch_line(uintptr_t line) {
  __builtin_prefetch(reinterpret_cast<const void*>(line), 0, 3);
}

}  // namespace

void WorkingSet::Builder::add(const void* start, size_t size) {
  if (size == 0) return;
  const auto first = reinterpret_cast<uintptr_t>(start);
  for (uintptr_t line = first / kLineSize * kLineSize; line < first + size; line += kLineSize) {
    lines_.push_back(line);
  }
}

WorkingSet WorkingSet::Builder::build() && {
  WorkingSet set;
  absl::flat_hash_set<uintptr_t> seen;
  for (const uintptr_t line : lines_) {
    if (set.lines_.size() == kMaxLines) break;
    if (seen.insert(line).second) set.lines_.push_back(line);
  }
  set.lines_.shrink_to_fit();
  return set;
}

TERCET_REQUEST_PATH void WorkingSet::prefetch() const {
  for (const uintptr_t line : lines_) prefetch_line(line);
}

TERCET_REQUEST_PATH void prefetch_request_path() {
  const auto end = reinterpret_cast<uintptr_t>(request_path_end);
  for (auto line = reinterpret_cast<uintptr_t>(request_path_start); line < end;
       line += WorkingSet::kLineSize) {
    prefetch_line(line);
  }
}

}  // namespace tercet::memory
