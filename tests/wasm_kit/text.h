// Lets tests write modules in WebAssembly's text format.
#pragma once

#include <string_view>

#include "common/base/bytes.h"

namespace wabt {
struct Module;
}

namespace tercet::wasm::kit {

// Does not validate. Stops the process if the text does not parse.
Bytes assemble(std::string_view text);

Bytes to_binary(const wabt::Module& module);

}  // namespace tercet::wasm::kit
