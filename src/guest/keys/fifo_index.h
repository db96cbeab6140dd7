// Finds the items of a first-in, first-out queue by their hashes, in 8 bytes for each.
//
// Items are numbered as they come, so those that are still in the queue have a window of numbers.
// Nothing is ever erased: a slot whose number has left the window is free. A bucket is one cache
// line, so finding an item and adding one each take one miss as a rule, at an address that can be
// fetched ahead. A slot holds only eight bits of the hash, so the caller must compare the items
// themselves.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>

#include "guest/memory/working_set.h"

namespace tercet::replica {

class FifoIndex {
 public:
  static constexpr size_t kBytesPerItem = 8;

  struct Window {
    uint64_t begin = 0;
    uint64_t end = 0;

    size_t size() const { return end - begin; }
  };

  // One with no capacity takes no memory, and may not be used.
  FifoIndex() = default;
  explicit FifoIndex(size_t capacity);

  size_t capacity() const { return capacity_; }
  // Has the kernel supply a further share of its memory, ahead of its use. It must still be empty.
  void bring_in(double share);

  // Shows `is_it` the numbers of the items that may have this hash, until it accepts one.
  template <class Predicate>
  bool find(uint64_t hash, Window window, Predicate is_it) const {
    size_t at = home_of(hash);
    for (size_t left = bucket_count_; left > 0; --left, at = after(at)) {
      if (slot_of(buckets_[at], hash, window, is_it)) return true;
      if (!number_in(buckets_[at].passed, window)) break;
    }
    return false;
  }

  // `number` must be the highest so far, and `window` must hold it and be within the capacity.
  // An item that `is_equal` may be replaced. Otherwise copies of one item could fill every bucket.
  template <class Predicate>
  void insert(uint64_t hash, uint64_t number, Window window, Predicate is_equal) {
    if (!has_huge_pages_ && window.size() >= kItemsForHugePages) ask_for_huge_pages();
    for (size_t at = home_of(hash);; at = after(at)) {
      Bucket& bucket = buckets_[at];
      if (!number_in(bucket.marks.back(), window)) {
        return bucket.push(kSlots - 1, tag_of(hash), mark_of(number));
      }
      if (const auto slot = slot_of(bucket, hash, window, is_equal)) {
        return bucket.push(*slot, tag_of(hash), mark_of(number));
      }
      bucket.passed = mark_of(number);
    }
  }

  // Buckets are two thirds full, so a search often goes on to the next.
  void prefetch(uint64_t hash) const {
    memory::prefetch(&buckets_[home_of(hash)]);
    memory::prefetch(&buckets_[after(home_of(hash))]);
  }

 private:
  static constexpr size_t kSlots = 12;
  // Every access is to a random page, so huge pages save much. But with those from the start, the
  // first few items would pay for clearing the whole index, in one long stall. This many have
  // brought its pages in, and the kernel then joins those in the background.
  static constexpr size_t kItemsForHugePages = 100'000;

  // The low 31 bits of a number, under a bit that tells it from an empty slot. A mark that has lain
  // for 2^31 items seems to be in the window again, which costs only a wasted look.
  using Mark = uint32_t;
  static constexpr Mark kUsed = Mark{1} << 31;

  // The newest item is first, so a bucket is full if its last slot is in use.
  struct Bucket {
    std::array<uint8_t, kSlots> tags;
    Mark passed;  // The newest item that found it full, and went on to the next.
    std::array<Mark, kSlots> marks;

    // Puts an item first, in place of the one in `slot`.
    void push(size_t slot, uint8_t tag, Mark mark) {
      std::memmove(&tags[1], tags.data(), slot * sizeof tag);
      std::memmove(&marks[1], marks.data(), slot * sizeof mark);
      tags[0] = tag;
      marks[0] = mark;
    }
  };
  struct Unmap {
    size_t size;
    void operator()(Bucket* buckets) const;
  };

  static uint8_t tag_of(uint64_t hash) { return static_cast<uint8_t>(hash); }
  static Mark mark_of(uint64_t number) { return static_cast<Mark>(number) | kUsed; }
  static std::optional<uint64_t> number_in(Mark mark, Window window) {
    const uint64_t place = (mark - window.begin) % kUsed;
    return mark != 0 && place < window.size() ? std::optional(window.begin + place) : std::nullopt;
  }
  template <class Predicate>
  static std::optional<size_t> slot_of(const Bucket& bucket, uint64_t hash, Window window,
                                       Predicate& is_it) {
    // One test, with no branch for each slot, settles most searches.
    uint8_t matches = 0;
    for (const uint8_t tag : bucket.tags) matches |= tag == tag_of(hash) ? 1 : 0;
    for (size_t slot = 0; matches != 0 && slot < kSlots; ++slot) {
      if (bucket.tags[slot] != tag_of(hash)) continue;
      if (const auto number = number_in(bucket.marks[slot], window); number && is_it(*number)) {
        return slot;
      }
    }
    return std::nullopt;
  }
  size_t home_of(uint64_t hash) const { return (hash >> 32) * bucket_count_ >> 32; }
  size_t after(size_t at) const { return at + 1 == bucket_count_ ? 0 : at + 1; }
  void ask_for_huge_pages();

  bool has_huge_pages_ = false;
  size_t brought_in_ = 0;  // Buckets.
  size_t capacity_ = 0;
  size_t bucket_count_ = 0;
  std::unique_ptr<Bucket[], Unmap> buckets_;
};

}  // namespace tercet::replica
