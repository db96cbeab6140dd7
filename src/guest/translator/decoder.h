// From a tenant's bytes to a Module, by way of wabt for all but the code of its functions.
#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "guest/wasm/module.h"

namespace tercet::wasm {

// The error says what is malformed, or which limit of guest/binary/limits.h is exceeded.
Result<Module> load_module(ByteView binary);

}  // namespace tercet::wasm
