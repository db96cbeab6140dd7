// From a tenant's bytes to a Definition, by way of wabt's reader and validator.
#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "wasm/definition.h"

namespace tercet::wasm {

Result<Definition> decode_module(ByteView binary);

}  // namespace tercet::wasm
