// The cache lines that a piece of work is expected to touch, so that they can be fetched together.
//
// A replica that has slept for a tick finds nothing of its own in the processor's caches. Left to
// itself it would miss hundreds of times, one after another. Asked for all the lines at once, the
// processor overlaps those waits. This is only advice: an address that has become wrong is
// harmless.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace tercet::memory {

// Asks for the line at `address`, which need not be valid.
inline void prefetch(const void* address) {
  // With the strongest hint, also for code: with a weaker one most of the gain was lost.
  __builtin_prefetch(address, 0, 3);
  // GCC takes a function that only prefetches for one without effect, and drops calls to it.
  asm volatile("");
}

class WorkingSet {
 public:
  static constexpr size_t kLineSize = 64;
  // More would take longer to fetch than a short request saves, and crowd the cache.
  static constexpr size_t kMaxLines = 1024;

  class Builder {
   public:
    // What is added after the first kMaxLines is left out.
    void add(const void* start, size_t size);
    template <class T>
    void add_object(const T& object) {
      add(&object, sizeof object);
    }
    // Of a long vector, only the beginning.
    template <class T>
    void add_items(const std::vector<T>& items) {
      const auto bytes = std::as_bytes(std::span(items));
      add(bytes.data(), std::min(bytes.size(), kMaxItemBytes));
    }

    WorkingSet build() &&;

   private:
    static constexpr size_t kMaxItemBytes = 512;

    std::vector<const char*> lines_;
  };

  size_t lines() const { return lines_.size(); }
  // The start of the list itself, which is as cold as what it names.
  void prefetch_list() const {
    constexpr size_t kPerLine = kLineSize / sizeof(char*), kMost = 16 * kPerLine;
    for (size_t at = 0; at < std::min(lines_.size(), kMost); at += kPerLine) {
      memory::prefetch(static_cast<const void*>(&lines_[at]));
    }
  }
  void prefetch() const {
    for (const char* line : lines_) memory::prefetch(line);
  }

 private:
  std::vector<const char*> lines_;
};

// What a replica uses when it is woken.
struct GuestLines {
  WorkingSet::Builder intake;  // To take a batch in.
  WorkingSet::Builder data;    // To run the guest.
  WorkingSet::Builder code;    // Likewise, but the same for all replicas of one module.
};

}  // namespace tercet::memory
