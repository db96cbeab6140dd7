// The hash tree over a guest's cold pages: those that need not be in memory.
//
// The pages are the leaves, and each node has 128 children. A node's hash is that of its children's
// hashes, and all that is zeros has the zero hash. So the root's hash follows from the content
// alone. It is part of the replica's state, and whoever has it can check any page from any source.
//
// Where a page lies is each host's own affair. A node lists its children's slots in the host's
// PageFile too, and those are not hashed.
#pragma once

#include <array>
#include <cstdint>

#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/model/snapshot.h"

namespace tercet::cold {

constexpr uint32_t kFanOutBits = 7;
constexpr uint32_t kFanOut = 1 << kFanOutBits;
constexpr uint8_t kRootLevel = 4;
constexpr uint32_t kMaxPages = 1 << kFanOutBits * kRootLevel;

// Long jobs on a tree go by regions: the 64 MiB beneath a node of this level.
constexpr uint8_t kRegionLevel = 2;
constexpr uint32_t kRegionPages = 1 << kFanOutBits * kRegionLevel;

using PageBytes = std::array<char, kPageSize>;

// The first 192 bits of a SHA-256.
struct PageHash {
  uint64_t low = 0;
  uint64_t middle = 0;
  uint64_t high = 0;

  // Of a page, or of TreeNode::hashed_part().
  static PageHash of(ByteView content);
  bool is_zero() const { return *this == PageHash{}; }

  auto operator<=>(const PageHash&) const = default;
  TERCET_FIELDS(low, middle, high)
};

struct TreePosition {
  uint8_t level = 0;  // A page's is 0.
  uint32_t index = 0;

  bool is_valid() const { return level <= kRootLevel && index < kMaxPages >> kFanOutBits * level; }
  TreePosition parent() const { return {static_cast<uint8_t>(level + 1), index / kFanOut}; }
  TreePosition child(uint32_t place) const {
    return {static_cast<uint8_t>(level - 1), index * kFanOut + place};
  }
  uint32_t place() const { return index % kFanOut; }

  auto operator<=>(const TreePosition&) const = default;
  TERCET_FIELDS(level, index)
};
constexpr TreePosition kRootPosition{kRootLevel, 0};

// A page or a node, as one host asks another for it.
struct PageName {
  TreePosition at;
  PageHash hash;

  TERCET_FIELDS(at, hash)
};

// The same, as one host's file holds it. Zeros have no slot.
struct PageRef {
  PageHash hash;
  uint32_t slot = 0;

  auto operator<=>(const PageRef&) const = default;
  TERCET_FIELDS(hash, slot)
};

struct TreeNode {
  std::array<PageHash, kFanOut> hashes{};
  std::array<uint32_t, kFanOut> slots{};

  PageRef child(uint32_t place) const { return {hashes[place], slots[place]}; }
  ByteView hashed_part() const { return {reinterpret_cast<const char*>(&hashes), sizeof hashes}; }
};

}  // namespace tercet::cold
