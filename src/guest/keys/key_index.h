// Finds the record of a key by the key's name.
//
// A lookup nearly always misses the cache, so the index is built to make that one miss, at an
// address that can be fetched ahead: a slot is eight bytes, and probing is linear. A slot holds
// only a part of the name, so the caller must compare the whole of it with the record's.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "common/base/hash.h"
#include "guest/memory/working_set.h"

namespace tercet::replica {

class KeyIndex {
 public:
  // Where a record is. It means nothing to the index.
  using Place = uint32_t;

  // At most, since a part doubles when it is half full, and the old one is freed after that.
  static constexpr size_t kBytesPerKey = 40;

  explicit KeyIndex(size_t expected_keys);

  // The first place that was inserted under a name like this one, and that `is_it` accepts.
  template <class Predicate>
  std::optional<Place> find(const Digest& name, Predicate is_it) const {
    const Part& part = part_of(name);
    const uint32_t tag = tag_of(name);
    for (uint32_t at = tag & part.mask; part.slots[at].tag != 0; at = (at + 1) & part.mask) {
      if (part.slots[at].tag == tag && is_it(part.slots[at].place)) return part.slots[at].place;
    }
    return std::nullopt;
  }
  void insert(const Digest& name, Place place);
  // Does nothing if that place is not there.
  void erase(const Digest& name, Place place);

  void prefetch(const Digest& name) const {
    const Part& part = part_of(name);
    memory::prefetch(&part.slots[tag_of(name) & part.mask]);
  }

 private:
  struct Slot {
    uint32_t tag = 0;  // Zero if it is empty. Its low bits are where probing for it begins.
    Place place = 0;
  };
  struct Part {
    std::unique_ptr<Slot[]> slots;
    uint32_t mask = 0;
    uint32_t used = 0;

    void put(Slot slot);
    void resize(size_t size);
  };

  // Each part grows by itself, so that no request waits for the whole index to be rehashed.
  static constexpr size_t kParts = 32;

  // The caller gives keyed hashes, so nobody can crowd one part or one run of slots.
  static uint32_t tag_of(const Digest& name) { return static_cast<uint32_t>(name.low) | 1U << 31; }
  const Part& part_of(const Digest& name) const { return parts_[name.high % kParts]; }
  Part& part_of(const Digest& name) { return parts_[name.high % kParts]; }

  std::array<Part, kParts> parts_;
};

}  // namespace tercet::replica
