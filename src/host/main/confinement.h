// A host runs tenants' code. Should one of them break out of the interpreter, it finds a process
// that can reach the host's own folders and the network, and little else of the machine.
#pragma once

#include "host/main/host_process.h"

namespace tercet::host {

struct Confinement {
  bool of_system_calls = false;
  bool of_files = false;
};

// Call it before the process has a second thread, and once its data folder exists.
Result<Confinement> confine(const HostProcessOptions& options);

}  // namespace tercet::host
