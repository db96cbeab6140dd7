// Says of 19 in 20 absent keys that a page of ColdKeys lacks them, so that the page need not be
// read, decrypted and hashed. It is a Bloom filter with all of a key's bits in one word.
//
// It is a cache that each host fills as it reads or writes the page, and no guest can observe it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "guest/memory/working_set.h"

namespace tercet::replica {

class PageFilter {
 public:
  // For a page that has not been seen, and which may hold any key.
  PageFilter() { words_.fill(UINT64_MAX); }
  explicit PageFilter(std::span<const uint64_t> keys) : words_{} {
    for (const uint64_t key : keys) words_[word_of(key)] |= bits_of(key);
  }

  bool may_hold(uint64_t key) const { return (~words_[word_of(key)] & bits_of(key)) == 0; }
  void prefetch(uint64_t key) const { memory::prefetch(&words_[word_of(key)]); }

 private:
  static constexpr size_t kWords = 32;

  // Keys are hashes, and those of one page differ little in their high half.
  static size_t word_of(uint64_t key) { return (key >> 24) % kWords; }
  static uint64_t bits_of(uint64_t key) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 24; shift += 6) bits |= uint64_t{1} << (key >> shift) % 64;
    return bits;
  }

  std::array<uint64_t, kWords> words_;
};

}  // namespace tercet::replica
