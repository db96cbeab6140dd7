// Random programs in the shapes that Go's compiler writes, which the translator treats specially
// and binaryen never makes: gotos through a table, guards, and pointers of 64 bits.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace tercet::wasm::differential {

// Like binaryen's, it rations its own loops, and its export hangLimitInitializer renews the ration.
Bytes program_shaped_like_gos(uint64_t seed);

}  // namespace tercet::wasm::differential
