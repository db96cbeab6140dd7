// Seccomp filters for processes that handle tenants' code. A filter holds for all threads, and
// cannot be lifted. A call that it does not allow fails with ENOSYS, as on an older kernel, so that
// a library which tries something new falls back to what it did before.
#pragma once

#include "common/base/result.h"

namespace tercet::sandbox {

enum class Needs {
  // Memory, and the descriptors that are open already.
  kComputing,
  // Also threads, files, and sockets of the internet. It may signal only itself.
  kServing,
  // Also child processes, which are bound by the same filter.
  kServingWithChildren,
  // Also what run_child() needs, and sealed files in memory, from which it can map code.
  kServingWithCompiler,
};

Result<> restrict_system_calls(Needs needs);

}  // namespace tercet::sandbox
