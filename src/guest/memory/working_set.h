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
#include <vector>

// Marks a function that every request goes through. Such functions are laid out together.
#define TERCET_REQUEST_PATH [[gnu::section("tercet_request_path")]]

namespace tercet::memory {

class WorkingSet {
 public:
  static constexpr size_t kLineSize = 64;
  // More would take longer to fetch than a short request saves, and crowd the cache.
  static constexpr size_t kMaxLines = 1024;

  class Builder {
   public:
    // What is added first is fetched first. What is beyond kMaxLines is left out.
    void add(const void* start, size_t size);
    template <class T>
    void add_object(const T& object) {
      add(&object, sizeof object);
    }
    // Of a long vector, only the beginning.
    template <class T>
    void add_items(const std::vector<T>& items) {
      add(items.data(), std::min(items.size() * sizeof(T), kMaxItemBytes));
    }

    WorkingSet build() &&;

   private:
    static constexpr size_t kMaxItemBytes = 512;

    std::vector<uintptr_t> lines_;
  };

  size_t lines() const { return lines_.size(); }
  void prefetch() const;

 private:
  std::vector<uintptr_t> lines_;
};

// What a guest uses, in two parts: the replicas of one module have the same code.
struct GuestLines {
  WorkingSet::Builder code;
  WorkingSet::Builder data;
};

// Fetches the functions that are marked TERCET_REQUEST_PATH.
void prefetch_request_path();

}  // namespace tercet::memory
