// A module with its hash, as it is sent and stored.
#pragma once

#include <string>

#include "common/base/bytes.h"

namespace tercet::cluster {

struct PackedModule {
  std::string hash;  // The SHA-256 of the file, in hex.
  SharedBytes stored;
};

// It takes too long for a loop.
PackedModule hash_module(SharedBytes file);

}  // namespace tercet::cluster
