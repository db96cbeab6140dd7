// From a tenant's bytes to a Definition, by way of wabt for all but the code of its functions.
#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "guest/wasm/definition.h"

namespace tercet::wasm {

Result<Definition> decode_module(ByteView binary);

}  // namespace tercet::wasm
