// Keys that all of a guest's replicas share, and that its tenant never sees.
#pragma once

#include <array>

#include "common/base/bytes.h"

namespace tercet::guest {

using Secret = std::array<unsigned char, 32>;

// A libsodium key from a guest's seed. The guest sees its random stream, so each use has a key of
// its own. Also readies libsodium.
Secret derive_secret(ByteView seed, ByteView purpose);

}  // namespace tercet::guest
