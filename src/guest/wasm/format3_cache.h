// The two levels of the CacheModel of a program that was started in format 3 or earlier: 32 KiB
// and 512 KiB, both direct-mapped and indexed by hashes.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

namespace tercet::wasm {

struct Format3Cache {
  static constexpr int kFirstLevelBits = 9;
  static constexpr int kSecondLevelBits = 13;
  static constexpr uint32_t kSecondLevelHit = 4;  // In instructions.

  // Fibonacci hashing.
  static uint32_t scatter(uint32_t number, int bits) { return number * 0x9e3779b1U >> (32 - bits); }

  // Returns the line that was in its place.
  uint32_t put_in_first_level(uint32_t line) {
    return std::exchange(first_level[scatter(line, kFirstLevelBits)], line);
  }
  // True if it was there already.
  bool put_in_second_level(uint32_t line) {
    const uint32_t high = line >> kSecondLevelBits;
    const uint32_t index = (line ^ scatter(high, kSecondLevelBits)) % second_level.size();
    return std::exchange(second_level[index], high + 1) == high + 1;
  }

  std::array<uint32_t, 1 << kFirstLevelBits> first_level{};
  // Of each line, one more than the bits above its index. Zero is empty.
  std::array<uint16_t, 1 << kSecondLevelBits> second_level{};
};

}  // namespace tercet::wasm
