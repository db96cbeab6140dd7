// Tries a tenant's module in a child process, before any node parses it.
//
// The child does all that a host will do with the module, with far less stack than a host has and
// with limits on memory and time. So a module that would crash or exhaust a host ends only the
// child.
#pragma once

#include "common/base/bytes.h"
#include "common/spec/spec.h"
#include "controller/state/requests.h"

namespace tercet::controller {

// The program's main() must pass this command on to run_module_check().
constexpr const char* kModuleCheckCommand = "check-module";

struct CheckedModule {
  uint64_t program_size = 0;           // See GuestSpec.
  Bytes key_seed;                      // Of `origin`.
  Format least_format = kOldestLabel;  // That a cluster must have to load it.

  TERCET_FIELDS(program_size, key_seed, least_format)
};

// Blocks until the child has ended. Refuses with kNotYet if the module was not to blame.
// For a restore it starts from `origin`, the state that the backup holds.
Outcome<CheckedModule> check_module(ByteView wasm, const GuestSpec& spec, ByteView origin = {});

// The child's side.
[[noreturn]] void run_module_check();

}  // namespace tercet::controller
