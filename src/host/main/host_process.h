// A host as a process, with real sockets, clocks and threads.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::host {

struct HostProcessOptions : node::NodeOptions {
  std::string data_dir;
  uint32_t slots = 12;
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  uint32_t threads = 0;
  uint32_t transfer_mib = 200;
  bool unconfined = false;
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_host(const HostProcessOptions& options);

}  // namespace tercet::host
