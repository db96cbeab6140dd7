// A first pass over a tenant's file, before wabt builds a tree of it.
//
// That tree takes a hundred bytes or more for each instruction and is destroyed recursively, so the
// limits on size and nesting are checked here, where reading takes no memory. The code that builds
// the tree also assumes that blocks are balanced and that constant expressions have none, and wabt
// overlooks some instructions of extensions that are turned off. All that is checked here too.
#pragma once

#include <wabt/binary-reader.h>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::wasm {

// WebAssembly 2.0 without SIMD.
wabt::ReadBinaryOptions reading_options();

// The file without its custom sections, which mean nothing to us, but which wabt would interpret.
Result<Bytes> screen(ByteView binary);

}  // namespace tercet::wasm
