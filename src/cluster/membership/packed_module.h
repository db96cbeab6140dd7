// The form in which a module is kept in etcd. Code shrinks to about a quarter, and so do its share
// of etcd and the time that it takes to write and to fetch.
#pragma once

#include <optional>
#include <string>

#include "common/base/bytes.h"

namespace tercet::cluster {

struct PackedModule {
  std::string hash;    // The SHA-256 of the file, in hex.
  SharedBytes stored;  // A Zstandard frame, or else the file itself.
};

// Both take too long for a loop. A backup's state, which may be far larger than any module, is
// stored as it is.
PackedModule pack_module(SharedBytes file);
// Empty unless it has the hash that it should.
std::optional<SharedBytes> unpack_module(const PackedModule& packed);

}  // namespace tercet::cluster
