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
  Format least_format = kOldestLabel;  // That a cluster must have for all of its imports.
  // To import one of these is to say that the host need not infer what it tells.
  bool imports_ready = false;
  bool imports_saved = false;
  bool imports_check_input = false;
  bool imports_store_commit = false;
  bool imports_mark_transaction = false;
};

}  // namespace tercet::guest
