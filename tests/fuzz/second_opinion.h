// We read and validate the code of functions ourselves. wabt, which can too, is the check on that.
#pragma once

#include "guest/wasm/module.h"

namespace tercet::fuzz {

// Fails if we took a module that wabt refuses, or found fault with code that wabt takes.
Result<> compare_with_wabt(ByteView binary, const Result<wasm::Module>& ours);

}  // namespace tercet::fuzz
