// A running cluster as a command sees it. Calls block, and any thread may make them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/api/backup_file.h"
#include "cluster/api/credentials.h"
#include "cluster/api/history.h"
#include "cluster/api/rebuild.h"
#include "cluster/api/requests.h"
#include "cluster/api/status.h"
#include "cluster/api/usage.h"
#include "common/base/result.h"
#include "common/model/quota.h"
#include "tools/client/messenger.h"

namespace tercet::client {

// cluster.json. It holds a token, so it is a secret.
struct ClusterFile {
  std::vector<std::string> controllers;  // Their admin URLs. Any one that answers will do.
  std::string token;                     // The operator's, or a tenant's.
  std::string authority;                 // The PEM certificate that signs the nodes', if any.
  std::string record_dir;       // Where a local cluster's nodes keep ID.record, even when dead.
  std::string credentials_dir;  // The operator's folder, which `tercet credentials` made.

  Result<> write(const std::filesystem::path& path) const;

  TERCET_FIELDS(controllers, token, authority, record_dir, credentials_dir)
};

enum class Readiness { kSilent, kAlive, kReady };

class Cluster {
 public:
  static Result<Cluster> open(const std::filesystem::path& cluster_file);
  static Result<Cluster> open(ClusterFile file);

  const ClusterFile& file() const { return file_; }
  // Trusts the cluster's authority. Null if it has none.
  std::shared_ptr<net::Tls> tls() const { return messenger_.tls(); }

  // A tenant is told only of its own guests, and only their TenantGuestStatus.
  Result<api::ClusterView> status() const;
  Result<api::GuestView> guest(const std::string& name) const;

  // Returns once the guest serves.
  Result<api::GuestView> deploy(const api::DeployRequest& deployment, ByteView wasm) const;
  // Returns once the new program has taken over. An empty `wasm` keeps the module.
  Result<api::GuestView> upgrade(const std::string& name, api::UpgradeRequest upgrade,
                                 ByteView wasm) const;
  Result<> stop(const std::string& name) const;
  Result<> stop_protected(const std::string& name) const;
  // Returns a BackupFile, printed.
  Result<Bytes> back_up(const std::string& name) const;
  // A deployment with the backup's settings, which starts from its state.
  Result<api::GuestView> restore(const api::BackupFile& backup) const;
  // Its newest voted output to stdout and stderr, oldest first.
  Result<std::vector<api::LogEntry>> logs(const std::string& name) const;
  Result<> set_caller_token(const std::string& name, const api::CallerTokenRequest& request) const;
  Result<> end_former_caller_token(const std::string& name) const;
  // All that the caller may read, oldest first.
  Result<std::vector<api::ActionView>> history() const;

  // The rest is for the operator.

  // The leading controller's admin URL.
  Result<std::string> leader_for_operator() const;
  Result<api::DeadlineTrialsView> deadline_trials(const std::string& name) const;
  Result<api::GuestView> move(const std::string& name, const std::string& gateway) const;
  Result<> force_recovery(const std::string& name) const;
  Result<> set_draining(const std::string& host, bool draining) const;
  Result<> forget(const std::string& node) const;
  Result<> discard_kept(const std::string& guest_id) const;
  Result<api::RebuildView> rebuild(const api::RebuildRequest& request) const;
  // Any earlier token of that tenant stops working, but with `overlap` not the newest.
  Result<std::string> issue_token(const std::string& tenant, bool overlap = false) const;
  Result<> end_former_token(const std::string& tenant) const;
  Result<> revoke_token(const std::string& tenant) const;
  Result<> set_quota(const std::string& tenant, const Quota& changes) const;
  Result<std::vector<api::QuotaLineView>> quota(const std::string& tenant) const;
  Result<api::UsageView> usage(const std::string& name) const;
  Result<> revoke(const std::string& node) const;
  Result<std::vector<std::string>> revoked() const;
  Result<std::vector<api::EtcdCredentialsView>> etcd_credentials() const;
  Result<> note_rotation(const api::RotationNote& note) const;

  // These ask nodes directly. Take them from status().

  std::vector<Readiness> health(const std::vector<api::NodeView>& nodes) const;
  std::vector<Result<api::CredentialsView>> credentials(
      const std::vector<api::NodeView>& nodes) const;
  Result<> inject(const api::NodeView& node, const api::FaultRequest& fault) const;

  // Of every process that answers, etcd's members included. They are asked side by side.
  Result<std::vector<api::NodeCounters>> counters(const api::ClusterView& nodes) const;

  // For every host and gateway that is up. Switching on discards their earlier traces. A node that
  // restarts goes on recording.
  Result<> set_recording(bool on, api::Sample sample = {}) const;
  // Copies a host's or gateway's trace, as it stands, to the file `into`.
  Result<> download_record(const api::NodeView& node, const std::filesystem::path& into) const;

 private:
  Cluster(ClusterFile file, Messenger messenger)
      : file_(std::move(file)), messenger_(std::move(messenger)) {}

  Result<std::string> find_leader(Conversation& conversation) const;
  Result<Bytes> ask_leader(const std::string& method, const std::string& path,
                           const Bytes& body = {}, std::optional<Duration> timeout = {}) const;

  ClusterFile file_;
  Messenger messenger_;
};

}  // namespace tercet::client
