// A module with its imports bound to the host's functions.
#pragma once

#include <vector>

#include "common/base/result.h"
#include "guest/process/host_functions.h"
#include "guest/wasm/module.h"

namespace tercet::guest {

struct Executable {
  // The error names what is malformed, missing or of the wrong type.
  static Result<Executable> load(ByteView binary);

  wasm::Module module;
  std::vector<const HostFunction*> imports;  // By function index.
  uint32_t main = 0;
};

}  // namespace tercet::guest
