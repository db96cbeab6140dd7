// A second checksum of each slot of a snapshot file, under a secret that never leaves this process.
//
// The problem: anybody can compute the checksums of the index, for seats compare them. So a guest,
// or a client that chooses what it stores, can make two versions of a page with the same one. The
// later version would then pass for the stored one when that has rotted. So would the rot itself,
// in a page that was made for it.
//
// These are in memory alone. A page has one from when it is written, or from when its whole
// snapshot is found to have the agreed hash.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/bytes.h"

namespace tercet::storage {

class SecretChecksums {
 public:
  void note(uint32_t slot, ByteView content);
  // All that `other` knows.
  void note(const SecretChecksums& other);
  bool knows(uint32_t slot) const { return slot < by_slot_.size() && by_slot_[slot] != 0; }
  bool rules_out(uint32_t slot, ByteView content) const;

 private:
  void set(uint32_t slot, uint64_t checksum);

  std::vector<uint64_t> by_slot_;  // Zero where there is none.
};

}  // namespace tercet::storage
