// A running cluster as a command sees it. Calls block, and any thread may make them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "api/requests.h"
#include "api/status.h"
#include "base/result.h"

namespace tercet::client {

// cluster.json. It holds a token, so it is a secret.
struct ClusterFile {
  std::vector<std::string> controllers;  // Their admin URLs. Any one that answers will do.
  std::string token;                     // The operator's, or a tenant's.
  std::string authority;                 // The PEM certificate that signs the nodes', if any.

  TERCET_FIELDS(controllers, token, authority)
};

class Cluster {
 public:
  static Result<Cluster> open(const std::filesystem::path& cluster_file);
  explicit Cluster(ClusterFile file) : file_(std::move(file)) {}

  const ClusterFile& file() const { return file_; }

  // A tenant is told only of its own guests, and only their TenantGuestStatus.
  Result<api::Status> status() const;
  Result<api::GuestStatus> guest(const std::string& name) const;

  // Returns once the guest serves.
  Result<api::GuestStatus> deploy(const api::Deployment& deployment, ByteView wasm) const;
  Result<> stop(const std::string& name) const;

  // The rest is for the operator. Nodes come from status(), and are asked directly.

  Result<> inject(const api::NodeStatus& node, const api::Fault& fault) const;

  // Of every process that answers, etcd's members included. They are asked side by side.
  Result<std::vector<api::NodeCounters>> counters() const;

  // Switching on discards the node's earlier record. A node that restarts goes on recording.
  Result<> set_recording(const api::NodeStatus& node, bool on) const;
  // For every host and gateway that is up.
  Result<> set_recording(bool on) const;
  // Copies a host's or gateway's record, as it stands, to the file `into`.
  Result<> download_record(const api::NodeStatus& node, const std::filesystem::path& into) const;

 private:
  ClusterFile file_;
};

}  // namespace tercet::client
