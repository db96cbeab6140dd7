// The cryptographic hash of a memory: SHA-256 of each page, of each group of 256 pages, and of the
// groups. Only the groups that have changed are hashed again.
//
// PageHasher is ten times as fast, but every seat knows its secret, and with that a collision needs
// no search. Nor may the pages' hashes be added up, since other pages can be found with that sum.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>

#include "common/base/sha256_stream.h"
#include "common/model/snapshot.h"

namespace tercet::memory {

class PageTree {
 public:
  // All zeros for a page of zeros, so that unused pages count for nothing.
  using Leaf = std::array<char, 32>;

  // Of kPageSize bytes.
  Leaf leaf_of(const void* content);
  void note_change(size_t page) { changed_.insert(page / kPagesPerGroup); }
  // Any page beyond `leaves` is zeros.
  Bytes root(std::span<const Leaf> leaves);

 private:
  static constexpr size_t kPagesPerGroup = 256;

  Sha256Stream stream_;
  std::map<uint64_t, Bytes> groups_;  // Of those that are not all zeros.
  std::set<uint64_t> changed_;
};

}  // namespace tercet::memory
