// Turns a translated module into x86-64 that counts, stops and is saved just as the interpreter's
// steps are. docs/instruction-clock.md says how.
#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "guest/wasm/module.h"

namespace tercet::wasm::compiler {

constexpr size_t kMaxImageSize = size_t{1} << 30;

// The error names what this processor lacks.
Result<> check_processor();

// Makes an image, which is only data so far. It needs no system call but those for memory.
Result<Bytes> compile(const Module& module);

// Maps the image as code that can never be written. All the module's instances run it from their
// next safe point on, and it is unmapped with the module. Any thread may call this, once.
// Requires: compile() made `image` of the same file, in this build of Tercet.
Result<> install(const Module& module, ByteView image);

}  // namespace tercet::wasm::compiler
