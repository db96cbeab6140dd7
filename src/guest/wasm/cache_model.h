// A model of a processor's caches, by which a guest is charged for poor locality. It sees only the
// addresses that the guest uses and is saved with the guest, so all replicas charge alike.
//
// There are two direct-mapped levels. The first is small, and is all that the common case looks
// at. Both are indexed by hashes, or arrays that lie a power of two apart would evict each other.
#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/base/fields.h"
#include "guest/binary/costs.h"
#include "guest/memory/working_set.h"

namespace tercet::wasm {

class CacheModel {
 public:
  static constexpr uint64_t kLineSize = 64;
  // Translated code shares the caches. Its addresses lie above all of memory's.
  static constexpr uint64_t kCodeBase = uint64_t{1} << 32;

  // A run of misses on neighbouring lines, which a processor learns to fetch ahead.
  struct Stream {
    uint32_t line = 0;
    uint32_t length = 0;

    bool operator==(const Stream&) const = default;
    TERCET_FIELDS(line, length)
  };

  // Each list lacks the empty entries at its end.
  struct Saved {
    std::vector<uint32_t> first_level;
    std::vector<uint16_t> second_level;
    std::vector<Stream> streams;
    std::vector<uint8_t> touched_pages;

    TERCET_FIELDS(first_level, second_level, streams, touched_pages)
  };

  static uint64_t of_code(uint64_t offset) {
    return kCodeBase + offset / costs::kCodeLineSize * kLineSize;
  }

  // If so, access() would cost nothing and change nothing.
  bool hits(uint64_t address) const {
    const auto line = static_cast<uint32_t>(address / kLineSize);
    return first_level_[scatter(line, kFirstLevelBits)] == line;
  }
  // Returns the cost in instructions. Afterwards the address hits.
  uint32_t access(uint64_t address) {
    const auto line = static_cast<uint32_t>(address / kLineSize);
    uint32_t& entry = first_level_[scatter(line, kFirstLevelBits)];
    if ((entry & ~kUnseen) == line) {
      entry = line;
      return 0;
    }
    return promote(address) ? costs::kSecondLevelHit : fetch(address);
  }
  // For a range that is paid for by its size as well: its ends, and a line of each page between.
  uint64_t access(uint64_t address, uint64_t size);

  // Finds out which lines are used from now on. Their first uses take the slow path, at no charge.
  void begin_watch();
  // Returns those of them that the first level still has.
  std::vector<uint32_t> end_watch();
  void add_to(memory::WorkingSet::Builder& set) const;

  Saved save() const;
  // False if it does not fit. Any that does is harmless.
  bool restore(const Saved& saved);

 private:
  static constexpr int kFirstLevelBits = 9;    // 32 KiB.
  static constexpr int kSecondLevelBits = 13;  // 512 KiB.
  // Marks an entry of the first level that a watch has not seen used. No line has this bit.
  static constexpr uint32_t kUnseen = 1U << 31;

  // Fibonacci hashing.
  static uint32_t scatter(uint32_t number, int bits) { return number * 0x9e3779b1U >> (32 - bits); }

  // Puts the line in both levels. True if the second had it already.
  bool promote(uint64_t address) {
    const auto line = static_cast<uint32_t>(address / kLineSize);
    first_level_[scatter(line, kFirstLevelBits)] = line;
    const uint32_t high = line >> kSecondLevelBits;
    const uint32_t index = (line ^ scatter(high, kSecondLevelBits)) % second_level_.size();
    return std::exchange(second_level_[index], high + 1) == high + 1;
  }
  uint32_t fetch(uint64_t address);
  uint32_t follow_stream(uint32_t line);
  bool is_first_touch(uint64_t address);

  std::array<uint32_t, 1 << kFirstLevelBits> first_level_{};
  std::array<Stream, 8> streams_{};  // The most recent comes first.
  // Of each line, one more than the bits above its index. Zero is empty.
  std::array<uint16_t, 1 << kSecondLevelBits> second_level_{};
  std::vector<uint8_t> touched_pages_;  // A bit for each.
};

}  // namespace tercet::wasm
