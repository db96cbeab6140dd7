// A module with its hash, as it is sent and stored. Only etcd, up to format 3, has it compressed.
#pragma once

#include <optional>
#include <string>

#include "common/base/bytes.h"

namespace tercet::cluster {

struct PackedModule {
  std::string hash;    // The SHA-256 of the file, in hex.
  SharedBytes stored;  // A Zstandard frame, or else the file itself.
};

// All three take too long for a loop.
PackedModule hash_module(SharedBytes file);
// Compresses it too. A backup's state, which may be far larger than any module, is
// stored as it is.
PackedModule pack_module(SharedBytes file);
// Empty unless it has the hash that it should.
std::optional<SharedBytes> unpack_module(const PackedModule& packed);

}  // namespace tercet::cluster
