// A controller as a process, with real sockets, clocks and threads.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/requests.h"
#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::controller {

struct ControllerProcessOptions : node::NodeOptions {
  // A new etcd then takes commands before any archiver has joined. It is off because nothing could
  // tell that etcd from a lost one, whose guests' names it would give out again. Turn it on for a
  // cluster that is only measured. See journal/one-register.md.
  bool no_archive = false;
  // These let tenants have their guests call partners, and take host names. Both are empty by
  // default: a call to a host's port would time that host, and a name could be another's. List the
  // partners and the domains that tenants need. There is no gain to measure. See
  // journal/what-a-tenant-may-ask.md.
  std::vector<std::string> tenant_calls;
  std::vector<std::string> tenant_domains;
  api::Pacing pacing;
  // Where it answers roll calls. If empty, on a free port at the address of `listen`.
  Address bystander;
  bool no_bystander = false;
  // With this, a stall of that disk is no slip. It is off because a tenant that slows the disk
  // can then signal to every guest, with no meter. Turn it on if tenants trust each other. See
  // journal/bystanders.md.
  std::string shared_disk;
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_controller(const ControllerProcessOptions& options);

}  // namespace tercet::controller
