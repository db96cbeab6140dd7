// A first pass over a tenant's file, before wabt builds a tree of all but its code.
//
// That tree takes some hundred bytes for each declaration, so they are counted here, where reading
// takes no memory. The code that builds the tree also assumes that constant expressions have no
// blocks, and wabt overlooks some instructions of extensions that are turned off. That is checked
// here too.
#pragma once

#include <wabt/binary-reader.h>

#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::wasm {

// WebAssembly 2.0 without SIMD.
wabt::ReadBinaryOptions reading_options();

struct ScreenedModule {
  // The file with a stub for each function's code, and without its custom sections, which mean
  // nothing to us, but which wabt would interpret.
  Bytes outline;
  std::vector<ByteView> functions;  // The code of those that are not imported, within the file.
  bool counts_data_segments = false;
};

Result<ScreenedModule> screen(ByteView binary);

}  // namespace tercet::wasm
