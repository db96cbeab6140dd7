// Real tenants share no module, so a run in which all guests have one would flatter the cluster.
#pragma once

#include "common/base/bytes.h"

namespace tercet::bench {

// Adds a custom section of `kib`, unless that is 0. It is different each time, and compresses to a
// quarter as code does.
Bytes padded_module(Bytes wasm, uint32_t kib);

}  // namespace tercet::bench
