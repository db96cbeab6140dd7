#include "wasm/fusion.h"

namespace tercet::wasm {

void fuse(std::span<Cell>, std::span<const uint32_t>) {}

}  // namespace tercet::wasm
