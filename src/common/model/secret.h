// Keys that a guest's replicas and its gateway share, and that its tenant never sees.
#pragma once

#include <array>

#include "common/base/bytes.h"
#include "common/spec/spec.h"

namespace tercet {

using Secret = std::array<unsigned char, 32>;

// A libsodium key from a guest's seed. The guest sees its random stream, so each use has a key of
// its own. Also readies libsodium.
Secret derive_secret(ByteView seed, ByteView purpose);

// What a new guest's keys are hashed under. A backup holds it, and a restored guest keeps it.
Bytes first_key_seed(const GuestSpec& spec);

}  // namespace tercet
