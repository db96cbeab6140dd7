// A host as a process, with real sockets, clocks and threads.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::host {

struct HostProcessOptions : node::NodeOptions {
  std::string data_dir;
  uint32_t slots = 12;
  // These two budgets keep placement from giving a host more than it can hold or run: a guest that
  // counted for 2 MiB could once take 300. They are off, at zero, because they count the worst
  // case, which would leave a small machine nearly empty. Set both wherever tenants are not
  // trusted. What they gain in service was not measured. See journal/what-a-replica-takes.md.
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  std::optional<uint32_t> disk_mib;  // For cold pages. By default, all of its file system.
  uint32_t threads = 0;
  uint32_t transfer_mib = 200;
  // Does without seccomp and Landlock. It gains a host where they cannot be had, or under a tool
  // that they break; no gain in speed was measured. It is off because an intruder on a host then
  // has all its user's rights. Turn it on only if the host refuses to start confined. See
  // journal/confining-a-host.md.
  bool unconfined = false;
  // Runs guests as machine code. Go and JavaScript then take a half to a third of the time. It
  // is off because a mistake in a compiler is a likelier way out of a guest than one in an
  // interpreter, and the host must then be allowed to start a process. Turn it on where guests in
  // those languages need thousands of requests a second. See journal/machine-code.md.
  bool machine_code = false;
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_host(const HostProcessOptions& options);

}  // namespace tercet::host
