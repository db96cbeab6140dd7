// Ties a snapshot on disk to the bytes that were hashed for its checkpoint.
//
// The problem: a page is copied and hashed, waits in memory for the agreement, and is only then
// given the checksum under which it is stored. A bit that flipped meanwhile would be in a snapshot
// whose checksums all hold, and which no restore accepts. Such snapshots could gather unseen on all
// three seats. So the replica adds up its pages' checksums just before it hashes them, and the file
// takes the snapshot only if its index comes to the same sum.
#pragma once

#include <cstdint>

#include "common/base/hash.h"
#include "common/model/snapshot.h"

namespace tercet {

using PageSum = uint64_t;

// What a page with this checksum adds. A page of the state that is all zeros adds nothing.
inline PageSum term_of_page(uint64_t place, uint64_t page_checksum) {
  return checksum({reinterpret_cast<const char*>(&place), sizeof place}, page_checksum);
}

inline PageSum term_of_core_page(uint64_t core_size, PageId at, uint64_t page_checksum) {
  return term_of_page(core_size << 32 | at, page_checksum);
}

// The core is stored in pages too, of which the last is filled up with zeros.
inline PageSum sum_of_core(ByteView core) {
  PageSum sum = 0;
  Bytes page;
  for (PageId at = 0; at * kPageSize < core.size(); ++at) {
    page.assign(core.substr(at * kPageSize, kPageSize)).resize(kPageSize);
    sum += term_of_core_page(core.size(), at, checksum(page));
  }
  return sum;
}

}  // namespace tercet
