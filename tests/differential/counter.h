// A second opinion on the instruction count: the module is rewritten to count for itself.
#pragma once

#include "common/base/bytes.h"

namespace tercet::wasm::differential {

// The same module, with an exported global "count" that follows docs/instruction-clock.md one
// instruction at a time. It does not count the bytes of bulk operations.
Bytes with_counter(ByteView binary);

}  // namespace tercet::wasm::differential
