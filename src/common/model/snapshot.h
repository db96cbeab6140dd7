// A replica's state as it travels between memory, disk and other hosts.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/hash.h"
#include "common/base/ids.h"

namespace tercet {

constexpr size_t kPageSize = 4096;

inline bool is_zero_page(const void* content) {
  static constexpr char kZeros[kPageSize] = {};
  return std::memcmp(content, kZeros, kPageSize) == 0;
}

// Names one page of one of the replica's memories. Only the replica knows which.
using PageId = uint32_t;

// Some pages of a state, and perhaps its core. Applying deltas in order, each page and core
// replacing any earlier one, gives the whole state; a page that none names is all zeros.
struct Delta {
  Bytes core;  // All that is not paged: stack, clock, queues. Empty if this delta has none.
  std::vector<PageId> pages;
  Bytes data;  // kPageSize bytes for each of `pages`.

  TERCET_FIELDS(core, pages, data)
};

inline size_t size_of(std::span<const Delta> deltas) {
  size_t size = 0;
  for (const Delta& delta : deltas) size += delta.core.size() + delta.data.size();
  return size;
}

// The state that every replica has just before entry `index` of the log, at that entry's anchor.
// The default is the state of a guest that has not started, which needs no snapshot.
struct Checkpoint {
  Index index = 1;
  Epoch epoch;  // Of that entry.
  Digest hash;
  Digest mac;  // A gateway's proof that two replicas gave this hash. Zero until they have.

  bool is_genesis() const { return index == 1; }
  // Whether the two name the same state.
  bool operator==(const Checkpoint& other) const {
    return index == other.index && epoch == other.epoch && hash == other.hash;
  }
  TERCET_FIELDS(index, epoch, hash, mac)
};

}  // namespace tercet
